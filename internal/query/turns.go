package query

import (
	linked "container/list"
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// A read looks for a free turn to share its shards with after helpAfter, and goes to the back of the queue after turnLasts.
	helpAfter, turnLasts = 500 * time.Microsecond, 20 * time.Millisecond
	// One that cannot, since it is within one shard, holds others up for overdueAfter at most.
	overdueAfter = 5 * turnLasts
	// While reads wait, turns are added or taken back every lookEvery, up to mostWidening times their usual number.
	lookEvery, mostWidening = 5 * time.Millisecond, 16
)

// turns lets a few reads at a time use the cores. The others sleep in order of arrival, and not in the scheduler's
// queues, where commits would wait behind them and all would end together, too late for their clients.
type turns struct {
	size       int
	coresInUse func() int

	mu      sync.Mutex
	held    int
	extra   int         // turns that make up for those whose holders wait for the disk
	overdue int         // turns that have lasted so long that they no longer count
	queue   linked.List // of *waiter, by rank
	dealtAt time.Time
	looking bool
	total   time.Duration // of all turns that have ended
	admission
}

// waiter is a read that wants a turn.
type waiter struct {
	request *request // nil unless it is a client's
	rank    time.Time
	dealt   chan error
}

func newTurns() *turns {
	cores := runtime.GOMAXPROCS(0)
	return &turns{size: max(1, cores*3/4), coresInUse: coresInUse}
}

// coresInUse counts the goroutines, beside the caller, that have a core or want one.
func coresInUse() int {
	counts := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(counts)
	return int(counts[0].Value.Uint64()+counts[1].Value.Uint64()) - 1
}

func (t *turns) limitLocked() int {
	return min(t.size+t.extra+t.overdue, mostWidening*t.size)
}

// take waits for a turn, and returns its start for give. A read that has yielded one goes to the back of the queue.
func (t *turns) take(ctx context.Context, yielded bool) (began time.Time, err error) {
	r := requestOf(ctx)
	t.mu.Lock()
	if t.takeFreeLocked() {
		t.beginLocked(r)
		t.mu.Unlock()
		return time.Now(), nil
	}
	w := &waiter{r, time.Now(), make(chan error, 1)}
	if t.queue.Len() == 0 {
		t.queuedAt, t.dealtAt = w.rank, w.rank
	}
	if !t.looking {
		t.looking = true
		time.AfterFunc(lookEvery, t.look)
	}
	if !yielded {
		w.rank = r.rankAt(w.rank)
	}
	place := t.queueLocked(w)
	t.mu.Unlock()
	select {
	case err := <-w.dealt:
		if err == nil {
			began = time.Now()
		}
		return began, err
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queue.Remove(place); len(w.dealt) > 0 && <-w.dealt == nil {
		t.held--
		t.dealLocked()
	}
	return began, ctx.Err()
}

func (t *turns) queueLocked(w *waiter) *linked.Element {
	for e := t.queue.Back(); e != nil; e = e.Prev() {
		if !e.Value.(*waiter).rank.After(w.rank) {
			return t.queue.InsertAfter(w, e)
		}
	}
	return t.queue.PushFront(w)
}

func (t *turns) takeFreeLocked() bool {
	if t.queue.Len() > 0 || t.held >= t.limitLocked() {
		return false
	}
	t.held++
	return true
}

// takeSpare takes a turn only while half are free, since a helper costs some CPU.
func (t *turns) takeSpare(helpers int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return 2*(t.held-helpers) <= t.size && t.takeFreeLocked()
}

func (t *turns) give(began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	took := time.Since(began)
	if took > overdueAfter {
		t.overdue = max(t.overdue-1, 0)
	}
	t.total += took
	t.spent += min(took, overdueAfter)
	t.held--
	t.dealLocked()
}

// TimeInTurns returns how long this node has worked on costly reads, its own and its peers'.
func (q *Service) TimeInTurns() time.Duration {
	q.turns.mu.Lock()
	defer q.turns.mu.Unlock()
	return q.turns.total
}

func (t *turns) dealLocked() {
	for t.queue.Len() > 0 && t.held < t.limitLocked() {
		w := t.queue.Remove(t.queue.Front()).(*waiter)
		if t.dropsLocked(w) {
			w.dealt <- ErrOverloaded
			continue
		}
		t.beginLocked(w.request)
		t.held, t.dealtAt = t.held+1, time.Now()
		w.dealt <- nil
	}
}

func (t *turns) wanted() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.queue.Len() > 0
}

func (t *turns) look() {
	idle := t.coresInUse() < (t.size+1)/2
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.queue.Len() == 0:
		t.extra, t.looking = 0, false
		return
	case time.Since(t.dealtAt) > overdueAfter:
		t.overdue = t.held
	case idle:
		t.extra = min(t.extra+1, t.held)
	default:
		t.extra = t.extra * 3 / 4
	}
	t.dealLocked()
	time.AfterFunc(lookEvery, t.look)
}
