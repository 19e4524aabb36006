package shard

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// erasurePoll spaces the looks at a change log that is being erased.
const erasurePoll = 50 * time.Millisecond

// AwaitErasure returns once the repos that were purged over age ago are gone from the apps' logs, and from the change log if
// every consumer has acked the purge. A shard that stands still for lack of an app is left as it is.
func (l *Leader) AwaitErasure(ctx context.Context, age time.Duration) error {
	if l.apps.Missing() != nil {
		return nil
	} else if err := l.apps.EraseLogs(); err != nil {
		return err
	}
	var upTo uint64
	l.log.Locked(func(h *store.Header) {
		acked, _ := l.consumers.Acked(h.Changes)
		upTo = min(acked, positionAgo(h.Changes, age))
	})
	for {
		if due, err := l.view.Erasures(upTo, 1); len(due) == 0 || err != nil {
			return err
		} else if !syncx.Sleep(ctx, erasurePoll) {
			return ctx.Err()
		}
	}
}

// positionAgo returns a position that no entry older than age is past. Each purge
// has a grace, so a backup that waited for later ones too would wait in every shard.
func positionAgo(log store.ChangeLog, age time.Duration) uint64 {
	now := time.Now()
	if log.Head > changelog.PositionAt(now) {
		return log.Head // A fast clock has dated its entries.
	}
	return changelog.PositionAt(now.Add(-age))
}

// CommitLayers puts what fn writes through the log, in order with the changes to the layers of app rows.
func (l *Leader) CommitLayers(ctx context.Context, fn func(*store.Stack, *store.Writes)) error {
	if l.apps.Missing() == nil {
		if err := l.Present(false); err != nil {
			return err
		}
	}
	return l.log.Commit(ctx, func(e *entry.Entry) { fn(e.Stack, e.Writes) })
}
