package jetstream

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/store"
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

// beginning is where a connection begins, by the shards' own positions. This node's clock may be ahead of their leaders'.
type beginning struct {
	// Everything up to cursor has been sent, and so has everything before the position unsent.
	cursor feed.Cursor
	unsent uint64
	// lostUntil is the position up to which the handshake owns up to missing events.
	lostUntil uint64
	// loss is the position of the last loss of writes, or 0.
	loss uint64
	// doubtedUntil follows a loss of writes. A cursor before it may come from those, if their leader's clock was ahead.
	doubtedUntil uint64
	// reached is a position that no sound cursor has passed.
	reached uint64
	// began is when the mirror did, and young says that it has lost nothing since.
	began uint64
	young bool
}

// begin is for a client that resumes at a position, or else wants all that is logged from now on.
func (h *Handler) begin(ctx context.Context, from uint64, resumes bool) beginning {
	logs := h.readings.next(ctx, from, h.logsAt)
	b := beginning{cursor: make(feed.Cursor, len(logs)), unsent: from, young: true, reached: math.MaxUint64}
	for shard, log := range logs {
		if log.Head == 0 {
			continue
		}
		b.cursor[shard].Log, b.unsent, b.loss = log.Head, min(b.unsent, log.Head+1), max(b.loss, changelog.LastLoss(&log))
		if b.reached = min(b.reached, log.Head+uint64(clocksApart.Microseconds())); resumes {
			if loss := changelog.LastLoss(&log); loss != 0 {
				b.doubtedUntil = max(b.doubtedUntil, loss+uint64(clocksApart.Microseconds()))
			}
			whole := max(log.Start, log.Began, changelog.LastLoss(&log), log.Unsure)
			b.cursor[shard].Log = max(log.Start, log.Began, min(log.Head, max(from, 1)-1))
			b.lostUntil, b.began, b.young = max(b.lostUntil, whole), max(b.began, log.Began), b.young && whole == log.Began
		}
	}
	return b
}

// logsAt returns the shards' logs, with the idle ones advanced if they have not come to a position's second. That of a silent shard is zero.
func (h *Handler) logsAt(ctx context.Context, position uint64) []store.ChangeLog {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logs := make([]store.ChangeLog, h.Node.Shards())
	var asking sync.WaitGroup
	for shard := range logs {
		asking.Go(func() {
			_ = h.Node.AdvanceLog(ctx, shard, changelog.TimeOf(wholeSeconds(position))) // A failure only holds time_us back.
			if tail, err := h.Node.TailChanges(ctx, shard, 0, 0); err == nil {
				logs[shard] = tail.Log
				time.AfterFunc(clampPatience, cancel) // Any shard knows when the mirror began, or was restored.
			}
		})
	}
	asking.Wait()
	return logs
}
