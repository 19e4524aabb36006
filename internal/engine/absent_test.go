package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

// unlead leaves a shard of a lone node without a leader, until SetCanLead.
func (w *world) unlead(s int) {
	replicas := w.node.cluster.Replicas()
	w.eventually(w.node.Ready)
	replicas.SetCanLead(false)
	w.eventually(func() error {
		if lead := replicas.Lead(uint16(s)); lead != nil {
			lead.Resign()
		}
		if replicas.Leader(uint16(s)) != 0 {
			return errors.New("still led")
		}
		return nil
	})
}

func (w *world) reposOutside(shards ...int) []sim.Repo {
	return slices.DeleteFunc(w.repos(), func(r sim.Repo) bool { return slices.Contains(shards, w.node.cluster.ShardOf(r.DID())) })
}

func (w *world) commitTo(repos ...sim.Repo) {
	for _, r := range repos {
		require.NoError(w.t, w.net.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(r.Index), Count: 1}))
	}
}

// awaitHeader waits until a shard's stored header is as wanted.
func (w *world) awaitHeader(s int, want func(store.Header) bool) {
	w.t.Helper()
	w.eventually(func() error {
		h, err := w.node.local(s).Header()
		if err == nil && !want(h) {
			err = fmt.Errorf("shard %d has %+v", s, h)
		}
		return err
	})
}

func TestALossStopsNoShardWhileAnotherHasNoLeader(t *testing.T) {
	w := newWorld(t, small(2, 40))
	w.converge()
	w.commitTo(w.repos()...)
	w.converge()
	w.awaitHeader(1, func(h store.Header) bool { return h.Cursors[w.node.env.Sources[0].Origin] > 1 })
	w.unlead(0)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "seq-gap", Count: 20000}))
	for range 2 {
		w.commitTo(w.reposOutside(0)...)
		w.converge(w.reposOutside(0)...)
	}
	w.awaitHeader(1, func(h store.Header) bool { return h.SweepOwed != 0 })

	// Shards that are elected again meanwhile take the debt over, and wait for nobody either.
	replicas := w.node.cluster.Replicas()
	replicas.Lead(1).Resign()
	replicas.Lead(2).Resign()
	replicas.SetCanLead(true)
	w.commitTo(w.repos()...)
	w.converge()
	for s := range w.node.Shards() {
		w.awaitHeader(s, func(h store.Header) bool { return h.SweepOwed == 0 })
	}
	w.audit()
}

// Shard 0 is the one whose leader reads the directory's export.
func TestListingsAndTheExportGoOnWithoutALeaderlessShard(t *testing.T) {
	network := small(5, 40)
	network.Directory.Handles = true
	w := newWorld(t, network, func(c *Config) { c.Chosen = true })
	w.start(func(c *Config) {
		// A server gets no request while the owner of its budget has no leader, so that is left to other shards.
		c.Dir, c.Chosen = t.TempDir(), false
		ownedByShard0 := func(url string) bool { return xxhash.Sum64String(url)%uint64(c.Shards) == 0 }
		for ownedByShard0(w.net.DirectoryURL()) || slices.ContainsFunc(w.net.Hosts(), func(h *sim.Host) bool { return ownedByShard0(h.URL) }) {
			c.Shards++
		}
	})
	w.converge()
	for s := range w.node.Shards() {
		w.awaitHeader(s, func(h store.Header) bool { return h.DirectoryRead && h.Directory != "" })
	}
	oldHandles := map[string]string{}
	for _, r := range w.repos() {
		info, err := w.node.Repo(t.Context(), r.DID())
		require.NoError(t, err)
		oldHandles[r.DID()] = info.Handle
	}
	w.unlead(0)
	for _, r := range w.repos() {
		require.NoError(t, w.net.Inject(sim.Fault{Kind: "change-handle", Repo: strconv.Itoa(r.Index), Silent: true}))
	}
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "create", Count: 40, Silent: true}))
	caughtUp := func(repos []sim.Repo) {
		w.converge(repos...)
		for _, r := range repos {
			w.eventually(func() error {
				info, err := w.node.Repo(t.Context(), r.DID())
				if err == nil && info.Handle == oldHandles[r.DID()] {
					err = fmt.Errorf("the handle is still %q", info.Handle)
				}
				return err
			})
		}
	}
	caughtUp(w.reposOutside(0))
	w.node.cluster.Replicas().SetCanLead(true)
	caughtUp(w.repos())
	w.audit()
}

func TestANodeWhoseShardStandsStillIsNotReady(t *testing.T) {
	var hang atomic.Bool
	freed := make(chan struct{})
	w := newWorld(t, small(3, 4), func(c *Config) {
		c.Apps = []app.Config{{Name: "hangs", Version: 1, App: app.Func(func(ctx context.Context, _ *app.Change, _ *app.Batch) error {
			if hang.Load() {
				select {
				case <-freed:
				case <-ctx.Done():
				}
			}
			return nil
		})}}
	})
	w.converge()
	// The wait is skipped by ageing what the node has noted.
	readyLater := func() error {
		w.node.stalls.mu.Lock()
		for s, old := range w.node.stalls.waiting {
			w.node.stalls.waiting[s] = stall{old.event, old.since.Add(-stalledAfter)}
		}
		w.node.stalls.mu.Unlock()
		return w.node.Ready()
	}
	hang.Store(true)
	w.commitTo(w.net.Repo(0))
	w.eventually(func() error {
		if err := readyLater(); !errors.Is(err, cluster.ErrLeaderless) {
			return fmt.Errorf("ready: %w", err)
		}
		return nil
	})
	require.ErrorContains(t, w.node.Ready(), fmt.Sprint(w.node.cluster.ShardOf(w.net.Repo(0).DID())))
	close(freed)
	w.converge()
	w.eventually(readyLater)
}

func TestAShardThatMovesIsNotStalled(t *testing.T) {
	var w stalls
	now := time.Now()
	for range 3 {
		w.note(map[int]time.Time{1: now.Add(-time.Hour), 2: {}}, now)
		now = now.Add(stalledAfter * 2 / 3)
	}
	require.ErrorContains(t, w.err(now), "[2] have stood still")
}
