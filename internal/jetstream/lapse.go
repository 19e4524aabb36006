package jetstream

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
)

const (
	// LostHeader is in the answer to a handshake whose cursor is older than the log, than a loss of writes, or than the resync of a damaged repo.
	// Its value is the time up to which events may be missing.
	LostHeader = "Jetstream-Lost-Until"
	// clampPatience is how long a handshake waits for a shard once another has answered. One that answers later, and has lost events, ends the connection.
	clampPatience = 500 * time.Millisecond
)

// errLapsed is a close frame's reason.
var errLapsed = errors.New("CursorLapsed: the log lacks events that you had yet to get; a new connection goes on without them")

// clamp returns where each shard's log starts, the position up to which events may be missing, and whether that is only because the mirror began then.
func (h *Handler) clamp(ctx context.Context) (_ feed.Cursor, lostUntil uint64, young bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starts := make(feed.Cursor, h.Node.Shards())
	whole := make([]uint64, len(starts)) // Each shard's log has all after this.
	var lost atomic.Bool
	var asking sync.WaitGroup
	for shard := range starts {
		asking.Go(func() {
			tail, err := h.Node.TailChanges(ctx, shard, 0, 0)
			if err == nil { // Any shard knows when the mirror began, or was restored.
				time.AfterFunc(clampPatience, cancel)
			}
			starts[shard].Log, whole[shard] = max(tail.Log.Start, tail.Log.Began), max(tail.Log.Start, tail.Log.Began, changelog.LastLoss(&tail.Log), tail.Log.Unsure)
			if whole[shard] > tail.Log.Began {
				lost.Store(true)
			}
		})
	}
	asking.Wait()
	return starts, slices.Max(whole), !lost.Load()
}
