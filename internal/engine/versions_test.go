package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

func unless(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func describeApps(apps []query.AppVersion) (lines []string) {
	for _, a := range apps {
		lines = append(lines, fmt.Sprintf("%s %d %s", a.Name, a.Version, map[bool]string{true: "loading", false: "complete"}[a.Loading]))
	}
	return lines
}

// awaitApps waits for these versions, and for one to be live.
func (w *world) awaitApps(live int, want ...string) {
	w.t.Helper()
	w.eventually(func() error {
		apps, err := w.node.Apps(w.t.Context())
		isLive := slices.ContainsFunc(apps, func(a query.AppVersion) bool { return a.Version == live && a.Live })
		return cmp.Or(err, unless(isLive && slices.Equal(want, describeApps(apps)), "have %+v", apps))
	})
}

func versions(apps ...app.Config) func(*Config) { return func(c *Config) { c.Apps = apps } }

func ledgerAt(version int) app.Config {
	return app.Config{Name: "ledger", Version: version, App: app.Func(ledger)}
}

// faultyLedger fails on the changes that fails picks.
func faultyLedger(version int, fails func(*app.Change) bool) app.Config {
	return app.Config{Name: "ledger", Version: version, App: app.Func(func(ctx context.Context, c *app.Change, b *app.Batch) error {
		if fails(c) {
			return errors.New("not today")
		}
		return ledger(ctx, c, b)
	})}
}

func TestGoingBackFromARolloutJustWorks(t *testing.T) {
	network := small(80, 30)
	network.Traffic = traffic(50, time.Second)
	w := newWorld(t, network, quiet, versions(ledgerAt(2), ledgerAt(4)))
	nodes := w.trio()
	w.converge()
	w.awaitApps(4, "ledger 2 complete", "ledger 4 complete")

	// One rollout is given up half built, with a new app beside it, and one after it has gone live.
	stuck := app.Func(func(ctx context.Context, _ *app.Change, _ *app.Batch) error { <-ctx.Done(); return ctx.Err() })
	nodes[1].start(versions(ledgerAt(2), ledgerAt(4), app.Config{Name: "ledger", Version: 5, App: stuck}, app.Config{Name: "new", App: stuck}))
	w.awaitApps(4, "ledger 2 complete", "ledger 4 complete", "ledger 5 loading", "new 0 loading")
	nodes[1].start(versions(ledgerAt(2), ledgerAt(4)))
	w.awaitApps(4, "ledger 2 complete", "ledger 4 complete")

	nodes[1].start(versions(ledgerAt(2), ledgerAt(4), ledgerAt(5)))
	w.awaitApps(5, "ledger 2 complete", "ledger 4 complete", "ledger 5 complete")
	nodes[1].start(versions(ledgerAt(2), ledgerAt(4)))
	require.NoError(t, w.net.Play(t.Context()))
	w.converge()
	w.awaitApps(4, "ledger 2 complete", "ledger 4 complete")
	w.audit()
}

func TestGoingBackToAVersionThatWasDroppedBuildsItAgain(t *testing.T) {
	w := newWorld(t, small(81, 20))
	w.converge()
	w.start(versions(ledgerAt(2)))
	w.awaitApps(2, "ledger 2 complete")
	w.start(versions(ledgerAt(1)))
	w.awaitApps(1, "ledger 1 complete")
	w.audit()
}

func TestAVersionThatIsNotLiveHoldsUpOnlyItself(t *testing.T) {
	network := small(82, 20)
	network.Traffic = traffic(100, time.Second)
	w := newWorld(t, network, quiet)
	w.converge()
	busiest := w.net.Active()[0].DID()
	var mended atomic.Bool
	// It fails on one repo as it is built, and on the live commits of the repos that it has.
	w.start(versions(ledgerAt(1), faultyLedger(2, func(c *app.Change) bool { return !mended.Load() && (c.DID == busiest || c.Kind == app.Commit) })))
	w.eventually(func() error {
		apps, err := w.node.Apps(t.Context())
		return cmp.Or(err, unless(len(apps) == 2 && strings.Contains(apps[1].WaitingFor, busiest+", and will be built again: not today") &&
			apps[1].Progress > 0 && apps[1].Progress < 1, "have %+v", apps))
	})
	require.NoError(t, w.net.Play(t.Context()))
	w.converge()
	w.awaitApps(1, "ledger 1 complete", "ledger 2 loading")
	w.audit()
	require.Zero(t, w.node.Stats().Parks)

	mended.Store(true)
	w.awaitApps(2, "ledger 1 complete", "ledger 2 complete")
	time.Sleep(query.ChosenFor) // Reads then go to version 2.
	w.audit()
}

func TestANewVersionFreesARepoThatTheLiveOneParked(t *testing.T) {
	w := newWorld(t, small(83, 10), quiet, versions(faultyLedger(1, func(c *app.Change) bool { return c.Kind == app.Commit })))
	w.converge()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0"}))
	w.awaitRepo(w.net.Repo(0).DID(), func(info query.RepoInfo) bool { return strings.Contains(info.Why, "not today") })
	w.start(versions(w.cfg.Apps[0], ledgerAt(2)))
	w.converge()
	w.audit()

	require.ErrorIs(t, w.node.DropApp(t.Context(), "ledger", 2), ErrInvalid)
	w.start(versions())
	require.NoError(t, w.node.DropApp(t.Context(), "ledger", 1))
	w.awaitApps(2, "ledger 2 complete")
}

func TestANewVersionIsBuiltAlthoughTheLiveOneFailsOnAReturningAccount(t *testing.T) {
	var broken atomic.Bool
	old := activeLedger(1, func(_ context.Context, c *app.Change) error {
		return unless(!broken.Load() || c.Kind != app.Snapshot, "not today")
	})
	w := newWorld(t, small(84, 4), quiet, versions(old))
	w.converge()
	ctx, did := t.Context(), w.net.Repo(0).DID()
	require.NoError(t, w.node.Hide(ctx, []string{did}))
	w.eventually(func() error { return unless(w.storedState(did).Skipped != "", "it has not been withdrawn") })
	broken.Store(true)
	require.NoError(t, w.node.Unhide(ctx, []string{did}))
	w.awaitRepo(did, func(info query.RepoInfo) bool { return info.State == query.StateParked })

	w.start(versions(old, activeLedger(2, nil)))
	w.awaitRepo(did, func(info query.RepoInfo) bool { return info.State == query.StateSynchronized })
	w.awaitCounts(func(string) bool { return true })
}

func TestAnErasureTakesThePersonFromAStoppedVersion(t *testing.T) {
	w := newWorld(t, small(85, 2), quiet, func(c *Config) { c.Shards = 1 })
	w.converge()
	person, other := w.net.Repo(0), w.net.Repo(1)
	w.start(versions(ledgerAt(1), faultyLedger(2, func(c *app.Change) bool { return c.Kind == app.Commit })))
	w.awaitApps(2, "ledger 1 complete", "ledger 2 complete")
	// After its next failure version 2 will wait for an hour. Version 3 keeps it from being live.
	w.rewrite(func(v store.View, _ *store.Header, writes *store.Writes) {
		rows, err := v.Apps()
		require.NoError(t, err)
		rows[1].Failures = 20
		writes.PutApp(rows[1])
	})
	w.start(versions(append(w.cfg.Apps, ledgerAt(3))...))
	w.awaitApps(3, "ledger 1 complete", "ledger 2 complete", "ledger 3 complete")
	before, err := w.node.local(0).Apps()
	require.NoError(t, err)
	w.commitTo(other)
	w.awaitApps(3, "ledger 1 complete", "ledger 2 loading", "ledger 3 complete")

	w.erase(person.DID())
	stopped, err := w.node.local(0).App(before[1].ID)
	require.NoError(t, err)
	require.Zero(t, stopped, "a merge keeps the counters of a version that has a row")
	apps, err := w.node.Apps(t.Context())
	require.NoError(t, err)
	require.Contains(t, apps[1].WaitingFor, "will be built again")
}

func TestANewAppIsNotLiveInAShardThatIsEmpty(t *testing.T) {
	w := newWorld(t, small(86, 12), quiet, func(c *Config) { c.Chosen, c.WholeNetwork, c.Shards = true, false, 4 })
	repos := w.repos()
	require.NoError(t, w.node.Track(t.Context(), []string{repos[0].DID()}))
	w.converge(repos[0])
	w.awaitApps(1, "ledger 1 complete")

	faulty := faultyLedger(1, func(*app.Change) bool { return true })
	faulty.Name = "new"
	w.start(versions(ledgerAt(1), faulty))
	w.awaitApps(1, "ledger 1 complete", "new 1 loading")
	for _, repo := range repos {
		require.NoError(t, w.node.Track(t.Context(), []string{repo.DID()}))
		w.awaitRepo(repo.DID(), func(info query.RepoInfo) bool { return info.Loaded || info.State == query.StateParked })
	}
	require.Zero(t, w.node.Stats().Parks)

	w.start(versions(ledgerAt(1)))
	w.awaitApps(1, "ledger 1 complete")
	w.converge()
}

func TestAPreviousVersionStaysWhileAMemberHasNoOther(t *testing.T) {
	w := newWorld(t, small(87, 8), quiet, versions(ledgerAt(1)))
	nodes := w.trio()
	w.converge()
	// No member has the other app's first version alone, so its end shows that the ledger's was due.
	named := func(version int) app.Config { c := ledgerAt(version); c.Name = "other"; return c }
	next, other := ledgerAt(2), named(2)
	next.Previous, other.Previous = new(ledgerAt(1)), new(named(1))
	nodes[1].start(versions(ledgerAt(1), named(1)))
	w.awaitApps(1, "ledger 1 complete", "other 1 complete")
	nodes[1].start(versions(next, other))
	w.awaitApps(2, "ledger 1 complete", "ledger 2 complete", "other 2 complete")
	w.audit()

	nodes[2].start(versions(next, other))
	w.start(versions(next, other))
	w.awaitApps(2, "ledger 2 complete", "other 2 complete")
}

// That node would build it again.
func TestAnAppThatAnotherNodeHasIsNotDropped(t *testing.T) {
	w := newWorld(t, small(84, 3), quiet, versions(ledgerAt(1)))
	nodes := w.trio()
	w.converge()
	nodes[1].start(versions())
	w.eventually(func() error {
		status, err := nodes[1].node.cluster.Status(t.Context())
		silent := slices.ContainsFunc(status.Nodes, func(m cluster.NodeStatus) bool { return m.Health == nil })
		return errors.Join(err, unless(!silent, "a node does not answer"))
	})
	for _, version := range []int{AllVersions, 1} {
		require.ErrorIs(t, nodes[1].node.DropApp(t.Context(), "ledger", version), ErrInvalid)
	}
}
