package engine

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestAnOverloadedNodeServesItsLogWhileQueriesWait(t *testing.T) {
	network := small(65, 20)
	network.Traffic = traffic(50, 3*time.Minute)
	var slow atomic.Bool
	var changes, late atomic.Int64
	w := newWorld(t, network, quiet, func(c *Config) {
		c.Apps[0].App = app.Func(func(ctx context.Context, c *app.Change, b *app.Batch) error {
			if slow.Load() && changes.Add(1)%10 == 0 {
				time.Sleep(time.Second)
				late.Add(1)
			}
			return ledger(ctx, c, b)
		})
	})
	w.converge()
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	defer slow.Store(false)
	slow.Store(true)
	running.Go(func() { _ = w.net.Play(ctx) })

	// Queries that never end take all the turns that there can be.
	reader := w.node.Reader("ledger")
	for range 16*runtime.GOMAXPROCS(0) + 1 {
		running.Go(func() {
			for ctx.Err() == nil {
				_, _, _ = reader.Best(ctx, query.Range{Limit: 1}, 1, func(dst []byte, _ query.IndexEntry) []byte { <-ctx.Done(); return dst })
			}
		})
	}
	queryWaits := func() error {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := reader.Scan(brief, query.Range{Limit: 1}); err == nil || brief.Err() == nil || late.Load() == 0 {
			return errors.Join(errors.New("the node is not overloaded"), err)
		}
		return nil
	}
	for range 2 { // Turns that are held for so long are added to at first.
		w.eventually(queryWaits)
	}
	bounded, stop := context.WithTimeout(ctx, time.Minute)
	defer stop()
	_, err := w.node.ReadChanges(bounded, 0, changelog.Request{MaxBytes: 1 << 10})
	require.NoError(t, err)
	w.eventually(queryWaits)
}

func TestANodeThatLeadsNothingLimitsBulkWorkWhileCommitsFlow(t *testing.T) {
	network := small(66, 8)
	network.Traffic = traffic(50, 3*time.Minute)
	w := newWorld(t, network, quiet, func(c *Config) { c.Shards = 1 })
	nodes := w.trio()
	w.converge()
	ctx, cancel := context.WithCancel(t.Context())
	var playing sync.WaitGroup
	defer playing.Wait()
	defer cancel()
	playing.Go(func() { _ = w.net.Play(ctx) })
	for _, node := range nodes {
		w.eventually(func() error {
			if node.node.env.Sched.State().Share == 0 {
				return errors.New("bulk work may take all cores")
			}
			return nil
		})
	}
}
