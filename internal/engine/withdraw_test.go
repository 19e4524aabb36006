package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/sim"
)

// activeLedger is the ledger as an app that wants only active accounts. It calls before, if set, ahead of each change.
func activeLedger(version int, before func(context.Context, *app.Change) error) app.Config {
	return app.Config{Name: "active", Version: version, ActiveOnly: true, App: app.Func(func(ctx context.Context, c *app.Change, b *app.Batch) error {
		if before != nil {
			if err := before(ctx, c); err != nil {
				return err
			}
		}
		if c.Kind == app.Withdraw {
			c.Kind = app.Purge
		}
		return ledger(ctx, c, b)
	})}
}

// awaitCounts waits until activeLedger counts just the records of active accounts in the collections that keep picks.
func (w *world) awaitCounts(keep func(collection string) bool) {
	w.t.Helper()
	want := map[string]int64{"broken": 0}
	for _, repo := range w.repos() {
		state := repo.State()
		for path := range truth(w.t, repo, atp.Rev(state.Rev)) {
			collection, _ := atp.SplitPath(path)
			if want[collection] += 0; state.Status == sim.StatusActive && keep(collection) {
				want[collection]++
			}
		}
	}
	w.eventually(func() error {
		for _, key := range slices.Sorted(maps.Keys(want)) {
			if sums, err := w.node.Reader("active").Sum(w.t.Context(), [][]byte{[]byte(key)}); err != nil || sums[0] != want[key] {
				return fmt.Errorf("%s is %d, not %d: %w", key, sums, want[key], err)
			}
		}
		return nil
	})
}

func everything(string) bool { return true }

func (w *world) setStatus(kind string, repos ...sim.Repo) {
	w.t.Helper()
	for _, repo := range repos {
		require.NoError(w.t, w.net.Inject(sim.Fault{Kind: kind, Repo: strconv.Itoa(repo.Index)}))
	}
	w.converge(repos...)
}

func TestAnActiveOnlyAppLosesHiddenAccountsAndGetsThemBack(t *testing.T) {
	network := small(61, 12)
	network.Repos.BigRecords = 3000 // Its rows take several log entries.
	var stallOn atomic.Uint32
	stalled := make(chan string, 16)
	stall := func(ctx context.Context, c *app.Change) error {
		if uint32(c.Kind) != stallOn.Load() {
			return nil
		}
		stalled <- c.DID
		<-ctx.Done()
		return ctx.Err()
	}
	w := newWorld(t, network, func(c *Config) { c.Apps = append(c.Apps, activeLedger(1, stall)) })
	w.converge()
	big, others := w.net.Repo(0), w.repos()[1:8]
	restartDuring := func(kind app.Kind, fault string) {
		stallOn.Store(uint32(kind))
		w.setStatus(fault, big) // Reads do not wait for the app.
		require.Equal(t, big.DID(), <-stalled)
		stallOn.Store(0)
		w.start()
		w.awaitCounts(everything)
	}
	restartDuring(app.Withdraw, "takedown")
	restartDuring(app.Snapshot, "activate")

	w.setStatus("deactivate", others...)
	w.awaitCounts(everything)
	w.audit() // The other app still has them.

	w.start(func(c *Config) { c.Apps[1] = activeLedger(2, nil) })
	w.awaitCounts(everything)
	w.setStatus("delete", others[0])
	w.setStatus("activate", others[1:]...)
	w.awaitCounts(everything)
	w.audit()

	require.NoError(t, w.node.Close())
	flipped := w.cfg
	flipped.Apps = slices.Clone(flipped.Apps)
	flipped.Apps[1].ActiveOnly = false
	_, err := Start(t.Context(), flipped)
	require.ErrorContains(t, err, "raise its Version")
}

func TestAPreviousVersionServesUntilTheNextIsComplete(t *testing.T) {
	first := app.Config{Name: "active", Version: 1, App: app.Func(ledger)}
	w := newWorld(t, small(62, 8), func(c *Config) { c.Apps = []app.Config{first} })
	w.converge()
	release := make(chan struct{})
	next := activeLedger(2, func(ctx context.Context, _ *app.Change) error {
		select {
		case <-release:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	next.Previous = &first
	awaitVersions := func(answering int, held ...int) {
		w.eventually(func() error {
			all, err := w.node.Apps(t.Context())
			var have []int
			for _, v := range all {
				have = append(have, v.Version)
			}
			if version, _ := w.node.Reader("active").Version(t.Context()); version != answering || !slices.Equal(have, held) {
				return fmt.Errorf("version %d of %v answers: %w", version, have, err)
			}
			return nil
		})
	}
	w.start(func(c *Config) { c.Apps = []app.Config{next} })
	awaitVersions(1, 1, 2)
	w.awaitCounts(everything)
	close(release)
	awaitVersions(2, 2)

	w.start(func(c *Config) { c.Dir = t.TempDir() })
	w.converge()
	all, err := w.node.Apps(t.Context())
	require.NoError(t, err)
	require.Len(t, all, 1, "a new mirror has only the newest")
}
