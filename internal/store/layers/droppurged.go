package layers

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// DropPurged returns once the shard's layers hold no row of a repo that was purged before the call, and none of a dropped
// app, which got no purge. It reports false if they cannot be merged, for lack of room or through a failure.
func (m *Merger) DropPurged(ctx context.Context, s store.Shard) (dropped bool, err error) {
	defer m.press(s)()
	failures := m.failures.Load()
	newest := actor.Time(-1) // of the layers with a purge at the start
	for first := true; ; first = false {
		c := candidate{planner: planner{pressed: true}}
		if err := c.read(store.View{Shard: s, Reader: m.DB}, nil); err != nil {
			return false, err
		}
		left := false
		for _, l := range c.layers {
			if l.apps&purgeBit != 0 && (first || l.since <= newest) {
				left, newest = true, max(newest, l.since)
			}
			left = left || c.hasDropped(l)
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

// layersWithDropped looks into the layers for rows of other apps than these, once there have been more apps than bits.
func (r *AppRows) layersWithDropped(apps []store.App) map[layerID]bool {
	h, err := r.view.Header()
	if r.fail(err); h.LastApp <= appBits {
		return nil
	}
	found := map[layerID]bool{}
	var rows layerCursor
	for _, l := range r.list.closed {
		rows.reset(l)
		for from := (kv.Key{1}); l.inBlocks() && rows.start(r, kv.Span{Lo: from}); {
			id := appOf(rows.rows[rows.at].Key)
			if !slices.ContainsFunc(apps, func(a store.App) bool { return a.ID == id }) {
				found[l.layerID] = true
				break
			}
			from = kv.Key{}.App(id).End()
		}
	}
	return found
}

func (m *Merger) press(s store.Shard) (end func()) {
	waiters := syncx.LoadOrNew[atomic.Int32](&m.pressed, s)
	waiters.Add(1)
	return func() { waiters.Add(-1) }
}

// isPressed reports whether somebody waits in DropPurged or DropLapsed.
func (m *Merger) isPressed(s store.Shard) bool {
	waiters, ok := m.pressed.Load(s)
	return ok && waiters.(*atomic.Int32).Load() > 0
}
