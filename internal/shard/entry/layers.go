package entry

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// Restack takes over the shard's layers of app rows. No change may come before.
func (l *Log) Restack(db *pebble.DB) error {
	if err := (store.View{Shard: l.Shard, Reader: db}).DrainOldStages(l.CommitWrites); err != nil {
		return err
	}
	w := l.Shard.NewWrites()
	stack, err := layers.Restack(db, w, actor.At(time.Now()))
	l.Locked(func(*store.Header) { l.stack = stack })
	if err != nil || w.Rows() == 0 {
		return err
	}
	_, err = l.Write(w)
	return err
}

// Stack is for reading. It is written through an [Entry].
func (l *Log) Stack() *layers.Stack { return l.stack }

// CloseStaleLayer keeps a quiet shard's deletions from waiting in the open layer for good.
func (l *Log) CloseStaleLayer() {
	now, stale := actor.At(time.Now()), false
	l.Locked(func(*store.Header) { stale = l.stack.Stale(now) })
	if stale {
		_, _ = l.Submit(func(e *Entry) { e.Stack.CloseIfStale(e.Writes, now) })
	}
}
