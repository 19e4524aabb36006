package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// In a large cluster a sum asks several other nodes, and those calls and their barriers cost more than the counters do.
// So a busy node sends the keys of many requests together. A batch goes after all its requests have begun, so each
// still gets every write from before it. See journal/reads-outside-the-store.md.

const (
	// batchEvery is the least time between two batches, unless one is full.
	batchEvery    = 4 * time.Millisecond
	batchKeys     = 2048
	batchKeyBytes = 1 << 20
)

// sumBatches are those that have yet to go.
type sumBatches struct {
	mu   sync.Mutex
	open *sumBatch
	went time.Time
}

type sumBatch struct {
	countRequest
	keyBytes int
	// The batch asks for the shards that this node lacked at its start. Each request reads the held ones itself.
	held, lacked []int
	timer        *time.Timer
	waiting      int
	giveUp       context.CancelFunc

	done   chan struct{}
	shares [][]int64
	err    error
}

// shares is CallAll for a sum, but its answers are in no order.
func (q *Service) shares(ctx context.Context, req countRequest) ([][]int64, error) {
	if q.holdsAll() {
		return q.calls.sum.CallAll(ctx, req)
	}
	b, from := q.joinBatch(req)
	defer q.leaveBatch(b)
	shares, err := q.calls.sum.CallSome(ctx, b.held, req)
	if err != nil {
		return nil, err
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		return nil, fmt.Errorf("the shards on other nodes did not answer: %w", ctx.Err())
	}
	for _, share := range b.shares {
		if len(share) > 0 { // Its gaps follow all the batch's sums.
			shares = append(shares, slices.Concat(share[from:][:len(req.Arg)], share[len(b.Arg):]))
		}
	}
	return shares, b.err
}

func (q *Service) holdsAll() bool {
	for s := range q.allShards {
		if !q.cluster.Holds(s) {
			return false
		}
	}
	return true
}

// joinBatch returns one that has the request's keys, and where they begin in it.
func (q *Service) joinBatch(req countRequest) (_ *sumBatch, from int) {
	all := &q.sumBatches
	all.mu.Lock()
	defer all.mu.Unlock()
	if b := all.open; b != nil && !b.takes(req) {
		b.timer.Reset(0)
		all.open = nil
	}
	if all.open == nil {
		all.open = q.newBatch(countRequest{App: req.App, gapsAsk: req.gapsAsk}, batchEvery-time.Since(all.went))
	}
	all.open.waiting++
	return all.open, all.open.add(req.Arg)
}

func (b *sumBatch) takes(req countRequest) bool {
	size := b.keyBytes
	for _, k := range req.Arg {
		size += len(k)
	}
	return b.App == req.App && b.equals(req.gapsAsk) && len(b.Arg)+len(req.Arg) <= batchKeys && size <= batchKeyBytes
}

// add copies the keys, since the batch may outlast their request. It returns where they begin.
func (b *sumBatch) add(keys [][]byte) (from int) {
	all := slices.Concat(keys...)
	from, b.keyBytes = len(b.Arg), b.keyBytes+len(all)
	for _, k := range keys {
		b.Arg, all = append(b.Arg, all[:len(k):len(k)]), all[len(k):]
	}
	return from
}

func (q *Service) newBatch(req countRequest, wait time.Duration) *sumBatch {
	ctx, cancel := context.WithCancel(context.Background()) // It is not one client's.
	b, all := &sumBatch{countRequest: req, giveUp: cancel, done: make(chan struct{})}, &q.sumBatches
	for s := range q.allShards {
		if q.cluster.Holds(s) {
			b.held = append(b.held, s)
		} else {
			b.lacked = append(b.lacked, s)
		}
	}
	b.timer = time.AfterFunc(wait, sync.OnceFunc(func() {
		all.mu.Lock()
		if all.went = time.Now(); all.open == b {
			all.open = nil
		}
		all.mu.Unlock()
		b.shares, b.err = q.calls.sum.CallSome(ctx, b.lacked, b.countRequest)
		close(b.done)
	}))
	return b
}

func (q *Service) leaveBatch(b *sumBatch) {
	all := &q.sumBatches
	all.mu.Lock()
	defer all.mu.Unlock()
	if b.waiting--; b.waiting > 0 {
		return
	} else if b.giveUp(); all.open == b {
		all.open = nil
	}
}

func (a gapsAsk) equals(b gapsAsk) bool {
	return (a.Gaps == nil) == (b.Gaps == nil) && (a.here == nil) == (b.here == nil) && (a.here == nil || *a.here == *b.here)
}
