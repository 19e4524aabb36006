package replica

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// unflushed gives the nodes so much room that only what they ask for is flushed, and no log is trimmed.
// Each table that a flush writes waits for beforeTable.
func (net *network) unflushed(beforeTable func()) {
	net.configure = func(c *Config) { c.LogBytes = DefaultLogBytes }
	net.options = func() *pebble.Options {
		return &pebble.Options{
			FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 16 << 20, CacheSize: 1 << 20,
			EventListener: &pebble.EventListener{TableCreated: func(pebble.TableCreateInfo) { beforeTable() }},
		}
	}
}

// beforeLogSync returns a disk on which each sync of the log waits for fn.
func beforeLogSync(fs vfs.FS, fn func()) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			fn()
		}
		return nil
	}))
}

// gate holds up those who pass it while it is shut.
type gate struct{ shut atomic.Bool }

func (g *gate) pass() {
	for g.shut.Load() {
		time.Sleep(testTick)
	}
}

// founded runs test in virtual time on two machines, of which the first has founded group 0 alone and written x.
func founded(t *testing.T, prepare func(*network), test func(t *testing.T, net *network, a, b *machine)) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		net.unflushed(func() {})
		if prepare != nil {
			prepare(net)
		}
		machines := net.add(2)
		found(t, 1, machines[0])
		net.set(0, "x", []byte("old"))
		test(t, net, machines[0], machines[1])
	})
}

func addLearner(m *machine) func(context.Context, *node) error {
	return func(ctx context.Context, n *node) error { return n.AddLearner(ctx, 0, m.up().ID()) }
}

func (net *network) addVoter(m *machine) {
	net.onLeader(0, addLearner(m))
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.Promote(ctx, 0, m.up().ID(), 0) })
}

// moveOnlyCopy leaves the old replica to be dropped.
func (net *network) moveOnlyCopy(from, to *machine) {
	net.addVoter(to)
	net.onLeader(0, transferTo(to))
	net.leader(0, to)
	net.onLeader(0, func(ctx context.Context, n *node) error { return n.Remove(ctx, 0, from.up().ID()) })
}

func TestAHalfDroppedCopyDoesNotLead(t *testing.T) {
	var flushes gate
	founded(t, func(net *network) { net.unflushed(flushes.pass) }, func(t *testing.T, net *network, a, b *machine) {
		require.NoError(t, a.up().db.Flush())
		net.moveOnlyCopy(a, b)
		net.set(0, "x", []byte("new"), b)
		flushes.shut.Store(true)
		go func(n *node) { _ = n.Drop(0) }(a.up())
		time.Sleep(4 * testTick)
		crash(killed, a, b)
		flushes.shut.Store(false)
		a.start()
		neverAnswers(t, a)
		b.start()
		b.shows(0, "x", "new")
	})
}

// The log that it is sent begins with the time when it was the only voter.
func TestACopyThatReturnsToItsFounderDoesNotLead(t *testing.T) {
	var entries gate
	var batches atomic.Int32
	founded(t, func(net *network) {
		net.sending = func(_ *machine, _ Lane, batch []byte) {
			if entries.shut.Load() && len(batch) > 100<<10 && batches.Add(1) > 1 {
				entries.pass()
			}
		}
	}, func(t *testing.T, net *network, a, b *machine) {
		for i := range 30 {
			net.set(0, fmt.Sprint("bulk", i), make([]byte, 100<<10))
		}
		net.moveOnlyCopy(a, b)
		require.NoError(t, a.up().Drop(0))
		net.set(0, "x", []byte("new"), b)
		entries.shut.Store(true)
		net.onLeader(0, addLearner(a))
		time.Sleep(20 * testTick)
		crash(killed, a, b)
		entries.shut.Store(false)
		a.start()
		neverAnswers(t, a)
		b.start()
		a.shows(0, "x", "new")
	})
}

// Format 2 sent a returning copy the whole log, and left the mark of the drop until the next flush.
func TestAWholeLogBesideTheMarkOfADropIsReplayed(t *testing.T) {
	founded(t, nil, func(t *testing.T, net *network, a, b *machine) {
		net.moveOnlyCopy(a, b)
		net.set(0, "x", []byte("new"), b)
		n := b.up()
		n.wipe(0, applied{Condition: dropped, Members: members{Since: foundingIndex, Voters: []uint64{a.up().ID()}}})
		require.NoError(t, n.db.Flush())
		crash(killed, a, b)
		b.start()
		b.shows(0, "x", "new")
	})
}

func TestAChangeOfMembersOutlastsAPowerCut(t *testing.T) {
	founded(t, nil, func(_ *testing.T, net *network, a, b *machine) {
		net.moveOnlyCopy(a, b)
		crash(powerLoss, a, b)
		b.start()
		b.shows(0, "x", "old")
	})
}

func TestALearnerWithEntriesThatNoVoterWroteStopsNobody(t *testing.T) {
	var syncs gate
	founded(t, nil, func(t *testing.T, net *network, a, b *machine) {
		a.stop()
		configure := net.configure
		net.configure = func(c *Config) { configure(c); c.FS = beforeLogSync(c.FS, syncs.pass) }
		a.start()
		net.configure = configure
		net.onLeader(0, addLearner(b))
		b.shows(0, "x", "old")
		syncs.shut.Store(true)
		_, l := net.leader(0)
		l.Propose(setting(0, "x", []byte("unacknowledged")), nil)
		time.Sleep(4 * testTick)
		crash(powerLoss, a)
		syncs.shut.Store(false)
		_, _, learners := b.up().log.Group(0).State()
		a.start(b.up().ID())
		require.False(t, a.up().log.Group(0).Has(learners)) // It may have begun a new term already.
		net.set(0, "x", []byte("new"))
		b.shows(0, "x", "new")
	})
}

func TestALearnerExposesTheOnlyVotersOldDisk(t *testing.T) {
	for _, learner := range []string{"running", "restarted", "hollow"} {
		t.Run(learner, func(t *testing.T) {
			founded(t, nil, func(t *testing.T, net *network, a, b *machine) {
				net.onLeader(0, addLearner(b))
				b.shows(0, "x", "old")
				old := a.disk(killed)
				net.set(0, "x", []byte("newer"))
				net.set(0, "x", []byte("new"))
				b.shows(0, "x", "new")
				if learner == "hollow" {
					net.isolate(b)
					require.NoError(t, b.up().Discard(t.Context(), 0))
				}
				crash(killed, a)
				net.heal()
				if learner == "restarted" {
					crash(killed, b)
					b.start()
				}
				a.fs = old
				a.start(b.up().ID())
				neverAnswers(t, a)
			})
		})
	}
}

// Its leader can commit nothing without it, and so cannot find out by itself what is committed.
func TestAHollowVoterIsRebuiltByALeaderThatKnewOfFewerCommits(t *testing.T) {
	t.Run("after a restart", func(t *testing.T) {
		founded(t, nil, func(t *testing.T, net *network, a, b *machine) {
			net.addVoter(b)
			net.set(0, "x", []byte("new"))
			b.shows(0, "x", "new")
			net.isolate(b)
			require.NoError(t, b.up().Discard(t.Context(), 0))
			crash(killed, a)
			net.heal()
			a.start(b.up().ID())
			b.shows(0, "x", "new")
		})
	})
	t.Run("after a failover", func(t *testing.T) {
		var deaf atomic.Pointer[machine]
		founded(t, func(net *network) {
			net.sending = func(to *machine, _ Lane, batch []byte) {
				if to == deaf.Load() && strings.Contains(string(batch), "the last write") {
					net.sever(net.all()[0], to)
				}
			}
		}, func(t *testing.T, net *network, a, b *machine) {
			c := net.add(1)[0]
			net.addVoter(b)
			net.addVoter(c)
			deaf.Store(c)
			net.set(0, "x", []byte("the last write"))
			b.shows(0, "x", "the last write")
			net.isolate(b)
			require.NoError(t, b.up().Discard(t.Context(), 0))
			crash(killed, a)
			net.heal()
			b.shows(0, "x", "the last write")
		})
	})
}

func TestAnOnlyVoterRefusesAStoreOlderThanItsLog(t *testing.T) {
	net := newNetwork(t)
	m := net.add(1)[0]
	found(t, 1, m)
	net.set(0, "x", []byte("old"))
	m.stop()
	old := m.disk(killed)
	m.start()
	net.eventually("the log is trimmed", func() bool {
		net.set(0, "bulk", make([]byte, 100<<10))
		_, base, _ := m.up().log.Group(0).State()
		return base.Index > 10
	})
	m.stop()
	require.NoError(t, m.fs.RemoveAll("/node/data"))
	_, err := vfs.Clone(old, m.fs, "/node/data", "/node/data")
	require.NoError(t, err)
	n, err := m.open()
	m.node.Store(n)
	require.ErrorContains(t, err, "the data store is older than the Raft log")
}

func TestALateOrderDoesNotDropACopyThatHasReturned(t *testing.T) {
	founded(t, nil, func(t *testing.T, net *network, a, b *machine) {
		net.moveOnlyCopy(a, b)
		removed := b.status(0)
		drop := func() error { return a.up().DropRemoved(t.Context(), 0, removed.Term, removed.Commit) }
		require.NoError(t, drop())
		require.Empty(t, a.up().Statuses())
		net.moveOnlyCopy(b, a)
		require.ErrorIs(t, drop(), ErrInUse)
		a.shows(0, "x", "old")
	})
}
