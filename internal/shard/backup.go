package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// CommitLayers puts what fn writes through the log, in order with the changes to the layers of app rows.
func (l *Leader) CommitLayers(ctx context.Context, fn func(*layers.Stack, *store.Writes)) error {
	if l.apps.Missing() == nil {
		if err := l.Present(); err != nil {
			return err
		}
	}
	return l.log.Commit(ctx, func(e *entry.Entry) { fn(e.Stack, e.Writes) })
}
