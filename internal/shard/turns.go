package shard

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"
)

// lateFrame is the age from which a frame's wait shows that the node is not keeping up.
const lateFrame = 30 * time.Millisecond

// turns lets a few goroutines at a time check commits, oldest frame first.
//
// Checks are most of a node's work. Left to Go's scheduler, an overload puts
// thousands of them in the run queues, in front of Raft and of consumers' acks,
// and the network is polled only every 10 ms. The scheduler also shares the cores
// evenly among repos, so the busiest would bear the whole shortfall.
//
// Taking turns has a cost, so it lasts only from a late frame until nobody wants one.
type turns struct {
	wanted atomic.Int64 // turns that are held or waited for

	mu      sync.Mutex
	free    int
	waiting waiters
}

// newTurns leaves an eighth of the cores to other work, which needs more than that anyway.
func newTurns(cores int) *turns { return &turns{free: cores - (cores+4)/8} }

// take runs check, which must not block, when a frame that arrived at a time is due.
func (t *turns) take(arrived time.Time, check func()) {
	if t.wanted.Load() == 0 && time.Since(arrived) < lateFrame {
		check()
		return
	}
	t.wanted.Add(1)
	defer t.wanted.Add(-1)
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
	} else {
		w := &waiter{arrived: arrived}
		w.turn.Add(1)
		heap.Push(&t.waiting, w)
		t.mu.Unlock()
		w.turn.Wait()
	}
	defer t.pass()
	check()
}

func (t *turns) pass() {
	t.mu.Lock()
	if len(t.waiting) == 0 {
		t.free++
		t.mu.Unlock()
		return
	}
	next := heap.Pop(&t.waiting).(*waiter)
	t.mu.Unlock()
	next.turn.Done()
}

type waiter struct {
	arrived time.Time
	turn    sync.WaitGroup
}

// waiters implements heap.Interface.
type waiters []*waiter

func (w waiters) Len() int           { return len(w) }
func (w waiters) Less(i, j int) bool { return w[i].arrived.Before(w[j].arrived) }
func (w waiters) Swap(i, j int)      { w[i], w[j] = w[j], w[i] }
func (w *waiters) Push(x any)        { *w = append(*w, x.(*waiter)) }

func (w *waiters) Pop() any {
	last := (*w)[len(*w)-1]
	*w = (*w)[:len(*w)-1]
	return last
}
