package pace

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"
)

// lateFrame is the age from which a frame's wait shows that the node is not keeping up.
const lateFrame = 30 * time.Millisecond

const (
	// Each identity that is asked for narrows the turns for readerShare, so only
	// 100,000 a second keep them narrow. readersLinger is the most that adds up.
	readerShare   = 10 * time.Microsecond
	readersLinger = 250 * time.Millisecond
)

// turns lets a few goroutines at a time check commits, oldest frame first.
//
// Checks are most of a node's work. Left to Go's scheduler, an overload puts
// thousands of them in the run queues, in front of Raft and of consumers' acks,
// and the network is polled only every 10 ms. The scheduler also shares the cores
// evenly among repos, so the busiest would bear the whole shortfall.
//
// A request is not even seen before a core is idle or that poll comes, so while
// many identities are asked for, there are fewer turns.
//
// Taking turns has a cost, so it lasts only from a late frame until nobody wants one.
type turns struct {
	wanted       atomic.Int64 // turns that are held or waited for
	wide, narrow int          // how many there are

	mu          sync.Mutex
	held        int
	waiting     waiters
	narrowUntil time.Time
}

// newTurns gives checks about their part of a commit's cost. With more, the rest of the work
// queues for a core, and so do the acks on which a busy repo's next Tap event waits.
func newTurns(cores int) *turns {
	return &turns{wide: cores - cores*3/8, narrow: max(1, cores*3/8)}
}

// FavourReaders makes a backlog leave some cores idle, for a moment that grows with the identities asked for.
func (p *Pacer) FavourReaders(identities int) {
	t, now := p.turns, time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	left := max(0, t.narrowUntil.Sub(now)) + time.Duration(identities)*readerShare
	t.narrowUntil = now.Add(min(left, readersLinger))
}

// take runs check, which must not block, when a frame that arrived at a time is due.
func (t *turns) take(arrived time.Time, check func()) {
	if t.wanted.Load() == 0 && time.Since(arrived) < lateFrame {
		check()
		return
	}
	t.wanted.Add(1)
	defer t.wanted.Add(-1)
	w := &waiter{arrived: arrived}
	w.turn.Add(1)
	t.mu.Lock()
	heap.Push(&t.waiting, w)
	t.dealLocked()
	t.mu.Unlock()
	w.turn.Wait()
	defer t.pass()
	check()
}

func (t *turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held--
	t.dealLocked()
}

// dealLocked gives out the free turns. Whoever is left waiting is behind one that will be passed.
func (t *turns) dealLocked() {
	limit := t.wide
	if time.Until(t.narrowUntil) > 0 {
		limit = t.narrow
	}
	for ; t.held < limit && len(t.waiting) > 0; t.held++ {
		heap.Pop(&t.waiting).(*waiter).turn.Done()
	}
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

// Turn runs check, which must not block, when a frame that arrived at a time is due.
func (p *Pacer) Turn(arrived time.Time, check func()) { p.turns.take(arrived, check) }

// CheckAhead offers a check to an idle core. Call wait before using its outcome.
func (p *Pacer) CheckAhead(arrived time.Time, check func()) (wait func()) {
	// Whoever comes first does the work, so a queue never waits for a helper.
	wait = sync.OnceFunc(func() { p.turns.take(arrived, check) })
	select {
	case p.checks <- wait:
	default:
	}
	return wait
}

// Check lends this goroutine to CheckAhead until done is closed.
func (p *Pacer) Check(done <-chan struct{}) {
	for {
		select {
		case check := <-p.checks:
			check()
		case <-done:
			return
		}
	}
}
