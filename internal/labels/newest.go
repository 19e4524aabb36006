package labels

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// newestLasts is how long a pause may be for the stream's end to be read on from where it was. A longer one would hold up new labels.
const newestLasts = 2 * time.Minute

// newestSent is the last frame from the stream's end that every shard has been given.
type newestSent struct {
	source source
	seq    int64
	at     time.Time
}

// noteNewestSent follows a send that has reached all its shards.
func (r *reading) noteNewestSent() {
	if isClosed(r.progress.caughtUp) {
		r.newestSeq = max(r.newestSeq, r.at.Seq)
	}
	if r.newestSeq != 0 {
		r.newestSent.Store(&newestSent{r.source, r.newestSeq, time.Now()})
	}
}

// newestCursor is where the last connection left off, so that no new label is served without a retraction that came between the two.
func (r *reading) newestCursor() int64 {
	if sent := r.newestSent.Load(); sent != nil && sent.source == r.source && time.Since(sent.at) < newestLasts {
		return sent.seq
	}
	return noCursor
}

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
				r.newestSent.Store(nil)
			}
		}
	}
}
