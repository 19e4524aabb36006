package jetstream

import (
	"context"
	"sync"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// readings lets handshakes that come together share one reading of the shards' logs.
type readings struct {
	mu     sync.Mutex
	begun  uint64 // readings so far
	wanted uint64 // the highest position of those who wait for the next

	turn syncx.LongMutex
	last []store.ChangeLog
	nth  uint64 // of the last
}

// next returns a reading that began after the call. It is of no use once ctx has ended.
func (rs *readings) next(ctx context.Context, position uint64, read func(context.Context, uint64) []store.ChangeLog) []store.ChangeLog {
	rs.mu.Lock()
	before := rs.begun
	rs.wanted = max(rs.wanted, position)
	rs.mu.Unlock()

	rs.turn.Lock()
	defer rs.turn.Unlock()
	if rs.nth > before {
		return rs.last
	}
	rs.mu.Lock()
	nth := rs.begun + 1
	position, rs.begun, rs.wanted = max(position, rs.wanted), nth, 0
	rs.mu.Unlock()
	logs := read(ctx, position)
	if ctx.Err() == nil {
		rs.last, rs.nth = logs, nth
	}
	return logs
}
