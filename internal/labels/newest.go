package labels

import (
	"cmp"
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// noteNewestSent follows a send that has reached all its shards.
func (r *reading) noteNewestSent() {
	if isClosed(r.progress.caughtUp) {
		r.newestSeq = max(r.newestSeq, r.at.Seq)
	}
	if r.newestSeq != 0 && !r.missed {
		r.newestSent.Store(r.newestSeq)
	}
}

// newestCursor is where any follower left off, so that no new label is served without a retraction that came between the two.
func (r *reading) newestCursor() int64 { return cmp.Or(r.newestSent.Load(), noCursor) }

// readNewest follows the stream's end on a connection of its own, until the history has been read.
func (r *reading) readNewest(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-r.progress.caughtUp:
			cancel()
		case <-ctx.Done():
		}
	}()
	for more := true; more; more = syncx.Sleep(ctx, mostAskPause) {
		if conn, err := r.Dial(ctx, streamURL(r.host, r.newestCursor())); err == nil {
			if errors.Is(readFrames(ctx, conn, r.newest), errFutureCursor) { // The history brings whatever this misses.
				r.newestSent.Store(0)
			}
		}
	}
}
