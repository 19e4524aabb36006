package store

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// InboxBytes adds up the frames in all of a shard's inboxes. After an error it has those so far.
func (v View) InboxBytes(ctx context.Context) (bytes int64, err error) {
	err = v.ScanKeys(v.Shard.Key(kv.TagInbox), nil, func(_ []byte, it *pebble.Iterator) error {
		value := it.LazyValue()
		bytes += int64(value.Len() - 4) // See PutInbox.
		return ctx.Err()
	})
	return bytes, err
}
