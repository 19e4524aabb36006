package feed

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	ackEvery = time.Second
	// After ackBytes of log, a save is due at the next ackTick. Backfill waits on
	// the saved backlog, so a fast consumer must not seem a whole second behind.
	ackBytes   = 4 << 20
	ackTick    = 100 * time.Millisecond
	ackTimeout = 5 * time.Second
	// lastAckTimeout outlasts a failover. A stopping node waits for it, also when its peers are gone.
	lastAckTimeout = 2 * time.Second
)

// Acker saves a consumer's acknowledgements. Each save is a replicated write to
// every shard, so they are gathered and saved once a second, or sooner in a backfill. Losing one is
// harmless to a consumer that keeps its own cursor, and a repeat to any other.
type Acker struct {
	log  Log
	name string
	stop context.CancelFunc
	done sync.WaitGroup

	// These are owned by the saving goroutine.
	saved   Cursor
	savedAt time.Time

	mu    sync.Mutex
	acked Cursor
}

// NewAcker starts saving for one consumer. Close it.
func NewAcker(log Log, name string) *Acker {
	ctx, stop := context.WithCancel(context.Background())
	a := &Acker{log: log, name: name, stop: stop, saved: make(Cursor, log.Shards()), acked: make(Cursor, log.Shards())}
	a.done.Go(func() {
		tick := time.NewTicker(ackTick)
		defer tick.Stop()
		for {
			select {
			case <-tick.C:
				a.save(ctx, ackTimeout, time.Since(a.savedAt) >= ackEvery)
			case <-ctx.Done():
				a.save(context.Background(), lastAckTimeout, true)
				return
			}
		}
	})
	return a
}

// Ack notes that everything up to c is done with. No position moves back.
func (a *Acker) Ack(c Cursor) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for shard, position := range c {
		a.acked[shard] = max(a.acked[shard], position)
	}
}

// save leaves a failure to the next tick.
func (a *Acker) save(ctx context.Context, timeout time.Duration, due bool) {
	a.mu.Lock()
	acked := slices.Clone(a.acked)
	a.mu.Unlock()
	var unsaved uint64
	for shard, position := range acked {
		unsaved += position - a.saved[shard]
	}
	if unsaved == 0 || !due && unsaved < ackBytes {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if a.log.AckLog(ctx, a.name, acked) == nil {
		a.saved, a.savedAt = acked, time.Now()
	}
}

// Close saves what is left.
func (a *Acker) Close() {
	a.stop()
	a.done.Wait()
}
