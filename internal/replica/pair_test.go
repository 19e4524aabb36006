package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheSurvivorOfTwoVotersGoesOnAlone(t *testing.T) {
	demote := func(ctx context.Context, n *node, lost, _ uint64) error { return n.Demote(ctx, 0, lost) }
	promote := func(ctx context.Context, n *node, _, third uint64) error { return n.Promote(ctx, 0, third, 0) }
	for name, tt := range map[string]struct {
		unfinished func(ctx context.Context, n *node, lost, third uint64) error
		restarts   bool
		want       error
	}{
		"at rest":            {},
		"during a demotion":  {unfinished: demote},
		"during a promotion": {unfinished: promote},
		"after a restart":    {restarts: true, want: errNoSurvivor}, // Its disk may be an old copy.
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				net := newNetwork(t)
				machines := net.add(3)
				survivor, lost, third := machines[0], machines[1], machines[2]
				found(t, 1, survivor, lost)
				net.onLeader(0, addLearner(third))
				net.onLeader(0, transferTo(survivor))
				net.set(0, "a", []byte("1"))
				third.shows(0, "a", "1")
				id := lost.up().ID()
				require.ErrorIs(t, survivor.up().Survive(t.Context(), 0, id, Heir{}), errNoSurvivor, "the other voter is in reach")

				net.isolate(lost)
				if tt.unfinished != nil {
					require.Error(t, tt.unfinished(t.Context(), survivor.up(), id, third.up().ID()))
				}
				if tt.restarts {
					survivor.stop()
					survivor.start()
				}
				survivor.up().wait(4 * silentTicks)
				require.ErrorIs(t, survivor.up().Survive(t.Context(), 0, id, Heir{}), tt.want)
				if tt.want != nil {
					return
				}
				net.set(0, "b", []byte("2"), survivor, third)
				net.onLeader(0, func(ctx context.Context, n *node) error { return n.Remove(ctx, 0, id) })
				net.heal()
				crash(powerLoss, survivor)
				survivor.start()
				net.set(0, "c", []byte("3"), survivor, third)
				for name, value := range map[string]string{"a": "1", "b": "2", "c": "3"} {
					third.shows(0, name, value)
				}
				require.Nil(t, lost.up().Lead(0))
			})
		})
	}
}

// The only voter commits by itself until it has applied the change that adds a second.
func TestAVoterThatIsOnlyJustJoiningIsNoSurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(2)
		lost, joining := machines[0], machines[1]
		found(t, 1, machines...)
		net.set(0, "a", []byte("1"))
		joining.shows(0, "a", "1")
		id, g := lost.up().ID(), joining.up().group(0)
		lost.stop()
		joining.up().wait(4 * silentTicks)
		require.NoError(t, g.await(t.Context(), func() (bool, error) {
			settled := g.members
			defer func() { g.members = settled }()
			assert.True(t, g.holdsAll(id, Heir{}))
			g.members.Outgoing = []uint64{id}
			assert.False(t, g.holdsAll(id, Heir{}))
			return true, nil
		}))
	})
}

// Its partner may since have committed with the third voter alone, and then been rolled back.
func TestAVoterThatIsSlowToApplyAPromotionDoesNotHideTheNewVoter(t *testing.T) {
	synctest.Test(t, promoteBesideASlowVoter) // On the real clock, a stall could make that voter the leader.
}

func promoteBesideASlowVoter(t *testing.T) {
	net := newNetwork(t)
	machines := net.add(2)
	first, third := machines[0], machines[1]
	var stuck atomic.Bool
	net.configure = func(cfg *Config) {
		cfg.OnWrite = func(uint16, []byte) {
			if stuck.Load() {
				<-t.Context().Done()
			}
		}
	}
	slow := net.add(1)[0]
	net.configure = func(*Config) {}
	found(t, 1, first, slow)
	net.onLeader(0, addLearner(third))
	net.onLeader(0, transferTo(first))
	net.set(0, "a", []byte("old"))
	third.shows(0, "a", "old")
	old := first.disk(killed)

	slow.shows(0, "a", "old")
	stuck.Store(true)
	net.set(0, "ballast", make([]byte, applyingBytes+1), first)
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.Promote(ctx, 0, third.up().ID(), 0) })
	net.isolate(slow)
	net.set(0, "a", []byte("new"), first, third)
	crash(killed, first, third)
	net.heal()
	first.fs = old
	first.start().wait(5 * silentTicks)
	require.NotEmpty(t, first.status(0).WaitingFor)
}

// This is why Survive needs more than a partner's silence. The last restart looks like any other while the third node is away.
func TestOutlivingAPartnerThatReturnsLetsOneOldDiskLoseAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		machines := net.add(3)
		survivor, silent, third := machines[0], machines[1], machines[2]
		found(t, 1, survivor, silent)
		net.onLeader(0, addLearner(third))
		net.set(0, "a", []byte("old"))
		third.shows(0, "a", "old")
		old := survivor.disk(killed)

		net.isolate(silent)
		survivor.up().wait(4 * silentTicks)
		heir := Heir{Node: third.up().ID(), Term: third.status(0).Term, Last: third.status(0).Last}
		require.NoError(t, survivor.up().Survive(t.Context(), 0, silent.up().ID(), heir))
		net.set(0, "a", []byte("new"), survivor, third)

		crash(killed, survivor, third)
		net.heal()
		survivor.fs = old
		survivor.start()
		net.set(0, "b", []byte("1"), survivor, silent)
		survivor.shows(0, "b", "1")
		survivor.shows(0, "a", "old")
	})
}
