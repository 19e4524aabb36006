package sched

import (
	"context"
	"slices"
	"sync"
)

// budget is a semaphore whose size may change, and which the classes share by their weights. So a class
// that asks for little is next, however many others wait, and none starves. Within a class, the first goes first.
type budget struct {
	size func() int64

	mu     sync.Mutex
	used   int64
	queues [classes][]*claim
	turns  [classes]float64 // each rises with what its class is given, by less the more that weighs
	clock  float64          // the turn of the latest claim to be met
}

type claim struct {
	amount int64
	met    chan struct{}
}

// draw waits for an amount. One that exceeds the size waits until it is alone. Release may be called more than once.
func (b *budget) draw(ctx context.Context, c Class, amount int64) (release func(), err error) {
	own := &claim{amount, make(chan struct{})}
	b.change(func() { b.queues[c], b.turns[c] = append(b.queues[c], own), max(b.turns[c], b.clock) })
	release = sync.OnceFunc(func() {
		b.change(func() {
			select {
			case <-own.met:
				b.used -= amount
			default:
				b.queues[c] = slices.DeleteFunc(b.queues[c], func(other *claim) bool { return other == own })
			}
		})
	})
	select {
	case <-own.met:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// change meets the claims that fit after an edit. A claim waits only while another is out, so a release always follows.
func (b *budget) change(edit func()) {
	size := b.size()
	b.mu.Lock()
	defer b.mu.Unlock()
	for edit(); ; {
		next := classes
		for c := range classes {
			if len(b.queues[c]) > 0 && (next == classes || b.turns[c] < b.turns[next]) {
				next = c
			}
		}
		if next == classes || b.used > 0 && b.used+b.queues[next][0].amount > size {
			return
		}
		first := b.queues[next][0]
		b.queues[next][0], b.queues[next] = nil, b.queues[next][1:]
		b.used, b.clock = b.used+first.amount, b.turns[next]
		b.turns[next] += float64(first.amount) / shares[next].weight
		close(first.met)
	}
}
