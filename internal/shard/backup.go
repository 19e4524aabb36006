package shard

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// erasurePoll spaces the looks at a change log that is being erased.
const erasurePoll = 50 * time.Millisecond

// AwaitErasure returns once the repos that have been purged are gone from the apps' logs, and from the change log if
// every consumer has acked the purge. A shard that stands still for lack of an app is left as it is.
func (l *Leader) AwaitErasure(ctx context.Context) error {
	if l.apps.Missing() != nil {
		return nil
	} else if err := l.apps.EraseLogs(); err != nil {
		return err
	}
	var acked uint64
	l.log.Locked(func(h *store.Header) { acked, _ = l.consumers.Acked(h.Changes) })
	for {
		if due, err := l.view.Erasures(acked, 1); len(due) == 0 || err != nil {
			return err
		} else if !syncx.Sleep(ctx, erasurePoll) {
			return ctx.Err()
		}
	}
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
