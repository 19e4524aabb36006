package store

import (
	"context"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// DropPurged returns once the shard's layers hold no row of a repo that was purged before the call, and none of a dropped
// app, which got no purge. It reports false if they cannot be merged, for lack of room or through a failure.
func (m *Merger) DropPurged(ctx context.Context, s Shard) (dropped bool, err error) {
	waiters := syncx.LoadOrNew[atomic.Int32](&m.pressed, s)
	waiters.Add(1)
	defer waiters.Add(-1)
	failures := m.failures.Load()
	newest := actor.Time(-1) // of the layers with a purge at the start
	for first := true; ; first = false {
		var c candidate
		if err := c.read(View{s, m.DB}); err != nil {
			return false, err
		}
		left := false
		for _, l := range c.layers {
			if l.apps&purgeBit != 0 && (first || l.since <= newest) {
				left, newest = true, max(newest, l.since)
			}
			left = left || l.apps&^c.apps != 0
		}
		if !left {
			return true, nil
		} else if m.failures.Load() != failures || planOf(c.layers).bytes > m.mostRoom() {
			return false, nil
		} else if !syncx.Sleep(ctx, planEvery/10) {
			return false, ctx.Err()
		}
	}
}

// isPressed reports whether somebody waits in DropPurged.
func (m *Merger) isPressed(s Shard) bool {
	waiters, ok := m.pressed.Load(s)
	return ok && waiters.(*atomic.Int32).Load() > 0
}
