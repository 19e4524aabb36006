package sched

import (
	"container/heap"
	"container/list"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stepTime is how long work keeps a core that it has been given. Go would take it away only after ten times that.
	stepTime = time.Millisecond
	// A step costs what it takes, up to longestStep. A longer one has mostly waited.
	longestStep = 10 * stepTime
	// savedFloor is how much of its floor a class can save up, so that a little work never waits.
	savedFloor = 100 * time.Millisecond
	// Each step counts as so much youth, or a huge repo would keep its whole class waiting.
	// One from the floor counts for twice the time that the floor takes to earn it, if that is more.
	stepRank = 8 * stepTime
	// period is how often the limit is steered.
	period = 100 * time.Millisecond
	// targetLatency is the most that 99 goroutines in 100 should wait for a core. Bursts of work that takes no steps make
	// them wait for half of that even while most cores are idle, and a lower limit would not help them.
	targetLatency = 20 * time.Millisecond
)

// cores deals out steps while fewer goroutines are busy than a limit. It asks the runtime how many are, so work that
// blocks frees its core without a word, and whatever takes no steps, live or not, has gone first already.
//
// The limit follows the time that goroutines wait for a core. That makes up for what the count misses:
// calls into C and the kernel, and other programs on the same cores.
type cores struct {
	probe   probe
	flowing func(time.Time) bool

	sawLate atomic.Bool // a commit has waited long for the pool, since the limit was steered

	mu       sync.Mutex
	queues   [classes]queue
	waiting  int // in those
	siding   siding
	joined   uint64
	clock    float64 // the turn of the class that had the last step
	timer    *time.Timer
	wakeAt   time.Time // zero unless that is set
	dealtAt  time.Time
	unserved bool      // some were left waiting then
	idleAt   time.Time // when a core was last idle, or nobody wanted one

	count     float64
	limit     float64
	latency   time.Duration
	late      bool // one did in the period before
	steeredAt time.Time
	queued    time.Duration // since then, with work waiting for a core
	waited    float64       // that time's recent share
}

type queue struct {
	waiters waiters
	turn    float64       // rises with each step, by less the more the class weighs
	owedAt  time.Time     // from when its floor owes it a step
	spent   time.Duration // since the limit was steered
	used    float64       // in cores
}

type waiter struct {
	task  *task
	class Class
	rank  time.Time
	nth   uint64
	held  func() bool // may be nil
	dealt chan struct{}
	place int           // in its queue, or -1
	aside *list.Element // in the siding, or nil
}

func (w *waiter) isHeld() bool { return w.held != nil && w.class > Repair && w.held() }

// waiters implements heap.Interface.
type waiters []*waiter

func (q waiters) Len() int { return len(q) }

func (q waiters) Less(i, j int) bool {
	order := q[i].rank.Compare(q[j].rank)
	return order < 0 || order == 0 && q[i].nth < q[j].nth
}

func (q waiters) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *waiters) Push(w any) {
	w.(*waiter).place = len(*q)
	*q = append(*q, w.(*waiter))
}

func (q *waiters) Pop() any {
	last := len(*q) - 1
	w := (*q)[last]
	(*q)[last], *q, w.place = nil, (*q)[:last], -1
	return w
}

func newCores(p probe, flowing func(time.Time) bool) *cores {
	count := float64(p.cores())
	return &cores{count: count, probe: p, flowing: flowing, limit: max(count*3/4, leastLimit(count)), steeredAt: time.Now()}
}

// leastLimit allows for the thread that Go wakes beside the one that deals. It looks for work, and counts as busy meanwhile.
func leastLimit(count float64) float64 { return min(2, count) }

// take pays what is owed for the last step, and waits for another.
func (c *cores) take(ctx context.Context, t *task, held func() bool, owes time.Duration) error {
	w := &waiter{task: t, class: t.classNow(), rank: t.began.Add(time.Duration(t.youth.Load())), held: held, dealt: make(chan struct{}), place: -1}
	c.join(w, owes)
	select {
	case <-w.dealt:
		runtime.Gosched() // It may have a floor's step, on a core that others want.
		return nil
	default:
	}
	var hurried <-chan struct{}
	if w.class > Repair {
		hurried = t.hurried.Done()
	}
	select {
	case <-w.dealt:
		return nil
	case <-hurried:
	case <-ctx.Done():
	}
	if c.leave(w); ctx.Err() != nil {
		return ctx.Err()
	}
	return c.take(ctx, t, held, 0)
}

func (c *cores) join(w *waiter, owes time.Duration) {
	held := w.isHeld()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chargeLocked(w.class, owes)
	if c.joined, w.nth = c.joined+1, c.joined; held {
		c.siding.add(w)
	} else {
		c.queueLocked(w)
	}
	c.dealLocked()
}

func (c *cores) queueLocked(w *waiter) {
	q := &c.queues[w.class]
	heap.Push(&q.waiters, w)
	q.turn = max(q.turn, c.clock)
	c.waiting++
}

func (c *cores) leave(w *waiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.aside != nil {
		c.siding.remove(w)
	} else if w.place >= 0 {
		heap.Remove(&c.queues[w.class].waiters, w.place)
		c.waiting--
	}
}

// give pays what is owed for a step, and passes the core on.
func (c *cores) give(class Class, owes time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chargeLocked(class, owes)
	if c.waiting > 0 {
		c.dealLocked()
	}
}

// floor is in cores.
func (c *cores) floor(class Class) float64 {
	if class == Read && !c.late {
		return timelyReads * c.count
	}
	return shares[class].floor * c.count
}

// floorTime is how long a class's floor takes to earn some work.
func (c *cores) floorTime(class Class, work time.Duration) time.Duration {
	return time.Duration(float64(work) / c.floor(class))
}

func (c *cores) chargeLocked(class Class, work time.Duration) {
	q := &c.queues[class]
	q.turn += work.Seconds() / shares[class].weight
	q.owedAt = q.owedAt.Add(c.floorTime(class, work))
	q.spent += work
}

// dealLocked gives out the steps that floors owe, and then the idle cores. Its caller's own core counts as idle.
func (c *cores) dealLocked() {
	now := time.Now()
	if c.unserved {
		c.queued += now.Sub(c.dealtAt)
	}
	c.steerLocked(now)
	c.siding.look(now, c.queueLocked)
	busy := float64(c.probe.busy())
	if busy <= c.limit || now.Sub(c.dealtAt) > period {
		c.idleAt = now
	}
	for c.dealtAt = now; ; {
		class, owed := c.nextLocked(now, busy)
		if class == classes {
			break
		}
		q := &c.queues[class]
		w := heap.Pop(&q.waiters).(*waiter)
		if c.waiting--; w.isHeld() {
			c.siding.add(w)
			continue
		}
		youth := stepRank
		if owed {
			youth = max(youth, 2*c.floorTime(class, stepTime))
			if earliest := now.Add(-savedFloor); q.owedAt.Before(earliest) {
				q.owedAt = earliest
			}
		} else {
			c.clock, q.owedAt = q.turn, now // What it gets beyond its floor is no debt.
		}
		w.task.youth.Add(int64(youth))
		c.chargeLocked(class, stepTime)
		close(w.dealt)
		busy++
	}
	if c.unserved = c.waiting > 0; c.unserved {
		c.wakeLocked(now, stepTime/2) // Nothing tells of a core that other work has left.
	} else if c.siding.waiters.Len() > 0 {
		c.wakeLocked(now, lookEvery)
	}
}

func (c *cores) wakeLocked(now time.Time, within time.Duration) {
	if at := now.Add(within); c.wakeAt.IsZero() || at.Before(c.wakeAt) {
		if c.wakeAt = at; c.timer == nil {
			c.timer = time.AfterFunc(within, c.poll)
		} else {
			c.timer.Reset(within)
		}
	}
}

func (c *cores) poll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wakeAt = time.Time{}
	c.dealLocked()
}

// nextLocked returns a class that waits and is owed a step, or else the one whose turn it is, if so many may be busy.
func (c *cores) nextLocked(now time.Time, busy float64) (next Class, owed bool) {
	next = classes
	for class := range classes {
		switch q := &c.queues[class]; {
		case len(q.waiters) == 0:
		case !q.owedAt.After(now):
			return class, true
		case busy <= c.limitLocked(class, now) && (next == classes || q.turn < c.queues[next].turn):
			next = class
		}
	}
	return next, false
}

func (c *cores) limitLocked(class Class, now time.Time) float64 {
	if !c.flowing(now) {
		return 2 * c.count // No core is ever idle, and still Raft has only a short queue.
	} else if class == Read || class == Merge && !c.late {
		// Reads would be refused for a latency that their requests cause, answered or not. And all loads wait for a slow node's merges.
		return max(c.limit, c.count-1)
	}
	return c.limit
}

func (c *cores) steerLocked(now time.Time) {
	elapsed := now.Sub(c.steeredAt)
	if elapsed < period {
		return
	}
	follow := func(mean *float64, sum *time.Duration) {
		*mean += (float64(*sum)/float64(elapsed) - *mean) * min(1, float64(elapsed)/float64(4*period))
		*sum = 0
	}
	for class := range c.queues {
		follow(&c.queues[class].used, &c.queues[class].spent)
	}
	follow(&c.waited, &c.queued)
	c.steeredAt, c.count, c.late = now, float64(c.probe.cores()), c.sawLate.Swap(false)
	if c.latency = c.probe.latency(); c.latency > targetLatency {
		c.limit *= 0.9
	} else {
		c.limit += c.count / 16
	}
	// The network is polled at once only while a core is idle.
	c.limit = max(min(c.limit, c.count-1), c.count/4, leastLimit(c.count))
}

func (c *cores) state() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.steerLocked(now)
	hundredths := func(x float64) float64 { return math.Round(100*max(0, x)) / 100 }
	var used float64
	for class := range c.queues {
		used += c.queues[class].used
	}
	s := State{LateSeconds: c.latency.Round(time.Millisecond).Seconds(), Used: hundredths(used)}
	if c.flowing(now) {
		s.Share, s.Overloaded = hundredths(c.limit), c.waiting > 0 && now.Sub(c.idleAt) > time.Second
	}
	return s
}

func (c *cores) yielding() (cores float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.steerLocked(time.Now())
	for class := range classes {
		cores += max(0, c.queues[class].used-shares[class].floor*c.count)
	}
	return min(cores, c.count)
}

func (c *cores) waitingShare() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.steerLocked(time.Now())
	return min(c.waited, 1)
}
