package pebbledb

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
)

// ownRows say how far this node has come with its scrubs, passes and wipes. Without them it only does that work again.
var ownRows = pebble.KeyRange{Start: []byte{0xff, 0xfe}, End: []byte{0xff, 0xff}}

// InOwnRows reports whether a damaged table holds nothing else.
func InOwnRows(info pebble.DataCorruptionInfo) bool {
	return bytes.Compare(info.Bounds.Start, ownRows.Start) >= 0 && bytes.Compare(info.Bounds.End.Key, ownRows.End) < 0
}

// DropOwnRows cuts them out unread, since compactions would fail on a damaged one for ever. A pass then begins.
func (e *Eraser) DropOwnRows(ctx context.Context, db *pebble.DB) error {
	if err := db.Excise(ctx, ownRows); err != nil { // A step may be waiting for such a compaction, and has the lock.
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return saveOwn(db, erasureKey, newPass(actor.At(time.Now())))
}
