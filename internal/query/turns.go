package query

import (
	linked "container/list"
	"context"
	"errors"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// ErrOverloaded refuses a request before any work has been done for it.
var ErrOverloaded = errors.New("the node has more reads than it can answer in time; try again shortly, or on another node")

const (
	// A request is refused if it would wait longer than burstWait for its first turn. Once the
	// queue has not been empty for that long, it is no burst, and the limit is steadyWait.
	burstWait, steadyWait = 400 * time.Millisecond, 40 * time.Millisecond
	// leastQueue is how many may wait however long turns take.
	leastQueue = 32
	// A read looks for a free turn to share its shards with after helpAfter, and goes to the back of the queue after turnLasts.
	helpAfter, turnLasts = 500 * time.Microsecond, 20 * time.Millisecond
	// One that cannot, since it is within one shard, holds others up for overdueAfter at most.
	overdueAfter = 5 * turnLasts
	// While reads wait, turns are added or taken back every lookEvery, up to mostWidening times their usual number.
	lookEvery, mostWidening = 5 * time.Millisecond, 16
)

type requestKey struct{}

// ForRequest marks the reads of one request. Only its first can get [ErrOverloaded], so no work is done in vain.
func ForRequest(ctx context.Context) context.Context {
	return context.WithValue(ctx, requestKey{}, new(atomic.Bool))
}

// turns lets a few reads at a time use the cores. The others sleep in order of arrival, and not in the scheduler's
// queues, where commits would wait behind them and all would end together, too late for their clients.
type turns struct {
	// There are size turns, or only narrow while commits are late.
	size, narrow int
	commitsLate  func() bool
	coresInUse   func() int

	mu       sync.Mutex
	held     int
	extra    int         // turns that make up for those whose holders wait for the disk
	overdue  int         // turns that have lasted so long that they no longer count
	queue    linked.List // of chan struct{}
	mean     time.Duration
	queuedAt time.Time // since when the queue has not been empty
	dealtAt  time.Time
	looking  bool
}

func newTurns(commitsLate func() bool) *turns {
	cores := runtime.GOMAXPROCS(0)
	return &turns{size: max(1, cores*3/4), narrow: max(1, cores/8), commitsLate: commitsLate, coresInUse: coresInUse}
}

// coresInUse counts the goroutines, beside the caller, that have a core or want one.
func coresInUse() int {
	counts := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(counts)
	return int(counts[0].Value.Uint64()+counts[1].Value.Uint64()) - 1
}

func (t *turns) limitLocked() int {
	if t.held >= t.narrow && t.commitsLate() {
		return t.narrow
	}
	return min(t.size+t.extra+t.overdue, mostWidening*t.size)
}

// refuses is a look ahead, so that a read which would be refused reserves no memory, asks no other node and passes no barrier.
func (t *turns) refuses(ctx context.Context) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.refusesLocked(ctx)
}

func (t *turns) refusesLocked(ctx context.Context) bool {
	if t.queue.Len() < leastQueue {
		return false
	} else if admitted, _ := ctx.Value(requestKey{}).(*atomic.Bool); admitted == nil || admitted.Load() {
		return false
	}
	wait := t.mean * time.Duration(t.queue.Len()) / time.Duration(t.limitLocked())
	return wait > burstWait || wait > steadyWait && time.Since(t.queuedAt) > burstWait
}

// take waits for a turn, and returns its start for give.
func (t *turns) take(ctx context.Context) (began time.Time, err error) {
	t.mu.Lock()
	if t.refusesLocked(ctx) {
		t.mu.Unlock()
		return began, ErrOverloaded
	} else if admitted, _ := ctx.Value(requestKey{}).(*atomic.Bool); admitted != nil {
		admitted.Store(true)
	}
	if t.takeFreeLocked() {
		t.mu.Unlock()
		return time.Now(), nil
	}
	if t.queue.Len() == 0 {
		t.queuedAt, t.dealtAt = time.Now(), time.Now()
	}
	if !t.looking {
		t.looking = true
		time.AfterFunc(lookEvery, t.look)
	}
	dealt := make(chan struct{})
	place := t.queue.PushBack(dealt)
	t.mu.Unlock()
	select {
	case <-dealt:
		return time.Now(), nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-dealt:
		t.held--
		t.dealLocked()
	default:
		t.queue.Remove(place)
	}
	return began, ctx.Err()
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
	t.mean += (min(took, overdueAfter) - t.mean) / 16
	t.held--
	t.dealLocked()
}

func (t *turns) dealLocked() {
	for ; t.queue.Len() > 0 && t.held < t.limitLocked(); t.held++ {
		close(t.queue.Remove(t.queue.Front()).(chan struct{}))
		t.dealtAt = time.Now()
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
