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
)

func TestAnOverloadedNodeServesItsLogWhileQueriesWait(t *testing.T) {
	network := small(65, 20)
	network.Traffic = traffic(50, 3*time.Minute)
	var slow atomic.Bool
	var changes atomic.Int64
	w := newWorld(t, network, quiet, func(c *Config) {
		c.Apps[0].App = app.Func(func(context.Context, *app.Change, *app.Batch) error {
			if slow.Load() && changes.Add(1)%10 == 0 {
				time.Sleep(time.Second)
			}
			return nil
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

	// Queries that never end take their whole share.
	pacer := w.node.env.Pacer
	w.eventually(func() error {
		for range runtime.GOMAXPROCS(0) + 1 {
			brief, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
			release, err := pacer.Query(brief)
			cancel()
			if errors.Is(err, context.DeadlineExceeded) {
				return nil
			}
			require.NoError(t, err)
			t.Cleanup(release)
		}
		return errors.New("queries are not rationed")
	})
	w.eventually(func() error {
		if !pacer.Overloaded() {
			return errors.New("the node is not overloaded")
		}
		bounded, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		_, err := w.node.ReadChanges(bounded, 0, changelog.Request{MaxBytes: 1 << 10})
		require.NoError(t, err)
		return nil
	})
}
