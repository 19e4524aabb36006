package shard

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// erasurePoll spaces the looks at a change log that is being erased.
const erasurePoll = 50 * time.Millisecond

// Acked returns the position up to which every consumer has acked the change log.
func (l *Leader) Acked() (position uint64) {
	l.log.Locked(func(h *store.Header) { position, _ = l.consumers.Acked(h.Changes) })
	return position
}

// AwaitErasure returns once the purged repos are gone from the apps' logs, and from the change log if their purge
// is at or before a position and acked, or an erasure. A shard that stands still for lack of an app is left as it is.
// The acks have stood at that position since a time, if that is not zero.
func (l *Leader) AwaitErasure(ctx context.Context, upTo uint64, since time.Time) error {
	if l.apps.Missing() != nil {
		return nil
	} else if err := l.clearErased(ctx); err != nil {
		return err
	} else if err := l.apps.EraseLogs(); err != nil {
		return err
	}
	for {
		if upTo = min(upTo, l.Acked()); !since.IsZero() && time.Since(since) >= l.env.Limits.Grace {
			l.acked.graced.Store(max(upTo, l.acked.graced.Load()))
		}
		if due, err := l.view.Erasures(upTo, 1); len(due) == 0 || err != nil {
			return err
		} else if !syncx.Sleep(ctx, erasurePoll) {
			return ctx.Err()
		}
	}
}

// CommitLayers puts what fn writes through the log, in order with the changes to the layers of app rows.
func (l *Leader) CommitLayers(ctx context.Context, fn func(*layers.Stack, *store.Writes)) error {
	if l.apps.Missing() == nil {
		if err := l.Present(); err != nil {
			return err
		}
	}
	return l.log.Commit(ctx, func(e *entry.Entry) { fn(e.Stack, e.Writes) })
}
