package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// The original keeps one peer and the copy the other, so each would have a quorum.
func TestACopyShutsOutItsOriginal(t *testing.T) {
	t.Parallel()
	for _, peerIs := range []string{"left running", "restarted", "rolled back"} {
		t.Run("the original's peer is "+peerIs, func(t *testing.T) {
			t.Parallel()
			net := newNetwork(t)
			outdated := make(chan struct{}, 8)
			net.configure = func(cfg *Config) { cfg.OnOutdated = func() { outdated <- struct{}{} } }
			machines := net.add(3)
			original, near, far := machines[0], machines[1], machines[2]
			found(t, 1, machines...)
			net.set(0, "a", []byte("old"))
			for _, m := range machines {
				m.shows(0, "a", "old")
			}
			old := near.disk(killed)
			copied := net.addOn(original.disk(killed), "/node")
			net.isolate(original)
			copied.start()
			copied.shows(0, "a", "old")

			net.sever(near, copied)
			net.sever(copied, near)
			if peerIs != "left running" {
				crash(powerLoss, near)
				if peerIs == "rolled back" {
					near.fs = old
				} else {
					net.sever(far, near) // Only its own disk can tell it.
				}
				near.start()
			}
			net.eventually("the peer has the copy's pin", func() bool {
				return near.up().Incarnation(copied.up().ID()).Boot == copied.up().boot
			})
			net.sever(near, far)
			net.sever(far, near)
			net.mu.Lock()
			delete(net.cut, [2]*machine{original, near})
			delete(net.cut, [2]*machine{near, original})
			net.mu.Unlock()

			net.set(0, "a", []byte("new"), copied, far)
			net.eventually("the original knows that it is shut out", func() bool { return len(outdated) > 0 })
			require.True(t, original.up().roster.outdated.Load())
			net.eventually("their side has no leader", func() bool { return original.up().Lead(0) == nil && near.up().Lead(0) == nil })
			original.stop()
			net.heal()
			near.shows(0, "a", "new")
			require.Len(t, outdated, 1)
		})
	}
}

// A machine that is cloned with its memory is one run in two places. See journal/bugs/what-a-disk-cannot-know.md.
func TestACloneWithMemoryIsShutOut(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	original, near, far := machines[0], machines[1], machines[2]
	found(t, 1, machines...)
	net.set(0, "a", []byte("old"))
	near.shows(0, "a", "old")
	far.shows(0, "a", "old")
	clone := net.addOn(original.disk(killed), "/node")
	n, err := clone.open()
	require.NoError(t, err)
	n.boot = original.up().boot
	n.roster.current.Store(original.up().roster.current.Load())
	net.isolate(original)
	clone.node.Store(n)
	n.Start()
	clone.shows(0, "a", "old")

	net.heal()
	for _, pair := range [][2]*machine{{original, far}, {clone, near}, {near, far}} {
		net.sever(pair[0], pair[1])
		net.sever(pair[1], pair[0])
	}
	var acknowledged [2]atomic.Bool
	both := func() bool { return acknowledged[0].Load() && acknowledged[1].Load() }
	for deadline := time.Now().Add(patience); !both() && time.Now().Before(deadline); time.Sleep(4 * testTick) {
		for i, m := range []*machine{original, near, clone, far} {
			if l := m.up().Lead(0); l != nil {
				l.Propose(setting(0, "a", []byte{byte(i)}), func() { acknowledged[i/2].Store(true) })
			}
		}
	}
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, both(), "both sides have acknowledged a write") })
}

// A run whose clock was far ahead leaves a pin that neither an old disk nor today's clock reaches.
func TestAnOldDiskOutranksItsLaterRuns(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	machines := net.add(3)
	found(t, 1, machines...)
	net.set(0, "a", []byte("old"))
	m := machines[1]
	m.shows(0, "a", "old")
	id := m.up().ID()
	crash(killed, m)
	for _, peer := range others(machines, m) {
		peer.up().Pin(id, Incarnation{Rank: 1 << 60})
	}
	net.set(0, "a", []byte("new"))
	m.start()
	m.shows(0, "a", "new")
	require.EqualValues(t, 1<<60+1, m.up().Incarnation(id).Rank)
}

// Once it is trusted, the group can lose any other voter.
func TestATrustedReplicaVotes(t *testing.T) {
	t.Parallel()
	net, keeper, forgetter, stale := forgetful(t)
	forgetter.start()
	stale.start()
	net.eventually("it waits for the keeper alone", func() bool { return len(forgetter.status(0).WaitingFor) == 1 })
	require.False(t, forgetter.status(0).Trusted)
	keeper.start()
	net.eventually("both are trusted", func() bool { return forgetter.status(0).Trusted && stale.status(0).Trusted })
	crash(killed, keeper)
	net.set(0, "b", []byte("1"))
	stale.shows(0, "a", "new")
}

func TestPinsOutlastOneDamagedSlotAndTwoAreRefused(t *testing.T) {
	t.Parallel()
	cfg := Config{FS: memdisk.New(), Dir: "/"}
	var pf pinFile
	_, err := pf.load(cfg)
	require.NoError(t, err)
	want := map[uint64]Incarnation{1: {2, 3}}
	require.NoError(t, pf.save(cfg, newPins(want)))
	flip := func(slot int) {
		data, err := cfg.FS.(*memdisk.Disk).UnsafeGetFileDataBuffer("/" + pinFileName)
		require.NoError(t, err)
		data[slot*pinSlotBytes+pinHeader] ^= 1
	}
	flip(0)
	got, err := pf.load(cfg)
	require.NoError(t, err)
	require.Equal(t, want, got)
	flip(1)
	_, err = pf.load(cfg)
	require.ErrorContains(t, err, "is damaged")
}
