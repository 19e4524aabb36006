package sched

import (
	"container/heap"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// Lane is one of a pool's queues. While several have tasks, they share the workers' time by weight.
type Lane uint8

// The lanes.
const (
	Commits  Lane = iota // live ones, from parsing to submitting
	Delivery             // pages for consumers that follow those
	Chores               // all other steps on the repos' queues, and checks of commits that are late already
	lanes
)

var laneWeights = [lanes]time.Duration{Commits: 12, Delivery: 3, Chores: 1}

const (
	// A task should take a slice at most. On a node of one core a worker yields it once in a slice, and the pool is resized as often.
	slice = time.Millisecond
	// A worker whose task has lasted so many slices, as in an app that hangs, no longer counts.
	stuckSlices = 20
	// A lane pays for a task's time, up to longestTask. A longer one has mostly waited.
	longestTask = 100 * slice
	// A commit is late once it has been on the node for lateAfter.
	lateAfter = 100 * time.Millisecond
	// While every core is at work, so many goroutines wait for one: the worker that resizing has displaced, and one more.
	fewRunnable = 2
)

// Pool runs a node's live work on about one goroutine for each core, oldest first. Go's scheduler has no order and
// no priorities, so a backlog must wait here: in its run queues it would hold up Raft, pings and the stream's reader.
//
// Tasks may wait for the disk. So while some are queued and no goroutine lacks a core, the pool grows, and once
// several do it shrinks back. Callers bound how many tasks they have in hand. The zero value is ready, and an idle pool has no goroutine.
type Pool struct {
	// Sched, if set, is told when commits are late.
	Sched *Scheduler

	mu      sync.Mutex
	queues  [lanes]tasks
	queued  int
	added   uint64
	used    [lanes]time.Duration // each lane's time, over its weight
	turn    time.Duration        // the used of the lane that went last
	workers map[*Worker]struct{} // those that count
	size    int
	extra   int // workers beyond size
	timer   *time.Timer
	ticking bool
}

// Worker is a goroutine of a pool.
type Worker struct {
	pool   *Pool
	slices int  // that have ended during its task
	aside  bool // its task has stepped aside
}

type queuedTask struct {
	since time.Time
	nth   uint64
	lane  Lane
	run   func(*Worker)
}

// Go queues a task, behind those of its lane that have waited since the same time or longer.
func (p *Pool) Go(lane Lane, since time.Time, run func(*Worker)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.workers == nil {
		p.workers, p.size = map[*Worker]struct{}{}, poolSize()
	}
	if len(p.queues[lane]) == 0 {
		p.used[lane] = max(p.used[lane], p.turn) // An idle lane saves nothing up.
	}
	p.added, p.queued = p.added+1, p.queued+1
	heap.Push(&p.queues[lane], &queuedTask{since, p.added, lane, run})
	p.startLocked()
}

// poolSize changes with a container's quota.
func poolSize() int {
	cores := runtime.GOMAXPROCS(0)
	return cores - cores/8
}

// Start is Go for a task that somebody waits for. A worker must step aside before it calls wait.
func (p *Pool) Start(lane Lane, since time.Time, run func()) (wait func()) {
	var done sync.WaitGroup
	done.Add(1)
	p.Go(lane, since, func(*Worker) { run(); done.Done() })
	return done.Wait
}

// StepAside gives the worker's place to another, since its task is about to wait. It does nothing on nil.
func (w *Worker) StepAside() {
	if w != nil {
		w.pool.mu.Lock()
		defer w.pool.mu.Unlock()
		delete(w.pool.workers, w)
		w.aside = true
		w.pool.startLocked()
	}
}

// startLocked gives tasks to new workers while there is room.
func (p *Pool) startLocked() {
	for p.queued > 0 && len(p.workers) < p.size+p.extra {
		w := &Worker{pool: p}
		p.workers[w] = struct{}{}
		go w.work(p.takeLocked())
	}
	if p.queued > 0 && !p.ticking {
		if p.ticking = true; p.timer == nil {
			p.timer = time.AfterFunc(slice, p.resize)
		} else {
			p.timer.Reset(slice)
		}
	}
}

func (p *Pool) takeLocked() *queuedTask {
	next := lanes
	for lane := range lanes {
		if len(p.queues[lane]) > 0 && (next == lanes || p.used[lane] < p.used[next]) {
			next = lane
		}
	}
	p.queued, p.turn = p.queued-1, p.used[next]
	return heap.Pop(&p.queues[next]).(*queuedTask)
}

func (w *Worker) work(t *queuedTask) {
	syncx.GrowStack()
	began := time.Now()
	for yielded := began; t != nil; {
		if s := w.pool.Sched; s != nil && t.lane == Commits && !t.since.IsZero() && began.Sub(t.since) > lateAfter && !s.cores.sawLate.Load() {
			s.cores.sawLate.Store(true)
		}
		t.run(w)
		ended := time.Now()
		took := ended.Sub(began)
		// With more cores the pool leaves one to Raft, and a yield only puts commits behind reads that keep theirs ten times as long.
		if began = ended; ended.Sub(yielded) >= slice && runtime.GOMAXPROCS(0) == 1 {
			runtime.Gosched()
			began = time.Now()
			yielded = began
		}
		t = w.next(t.lane, took)
	}
}

// next returns nil if the worker is to end.
func (w *Worker) next(last Lane, took time.Duration) *queuedTask {
	p := w.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.aside {
		took, w.aside = min(took, slice), false
	}
	p.used[last] += min(max(took, time.Microsecond), longestTask) / laneWeights[last]
	others := len(p.workers)
	if _, counts := p.workers[w]; counts {
		others--
	}
	if p.queued == 0 {
		p.extra = max(0, p.extra-1)
	}
	if p.queued == 0 || others >= p.size+p.extra {
		delete(p.workers, w)
		return nil
	}
	p.workers[w], w.slices = struct{}{}, 0
	return p.takeLocked()
}

func (p *Pool) resize() {
	// Timers end in bunches. Workers that woke with this one yield once, and then sleep again.
	runtime.Gosched()
	runtime.Gosched()
	counts := []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/not-in-go:goroutines"},
	}
	metrics.Read(counts)
	runnable := counts[0].Value.Uint64()
	if counts[1].Value.Uint64()+counts[2].Value.Uint64() < uint64(runtime.GOMAXPROCS(0)) {
		runnable = 0 // They have just been woken, and a core is on its way.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for w := range p.workers {
		if w.slices++; w.slices >= stuckSlices {
			delete(p.workers, w)
		}
	}
	if step := 1 + p.extra/4; p.queued > 0 && runnable == 0 {
		p.extra += step
	} else if p.queued == 0 || runnable > fewRunnable {
		p.extra = max(0, p.extra-step)
	}
	p.size, p.ticking = poolSize(), false
	p.startLocked()
}

// tasks implements heap.Interface.
type tasks []*queuedTask

func (q tasks) Len() int      { return len(q) }
func (q tasks) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *tasks) Push(t any)   { *q = append(*q, t.(*queuedTask)) }

func (q tasks) Less(i, j int) bool {
	order := q[i].since.Compare(q[j].since)
	return order < 0 || order == 0 && q[i].nth < q[j].nth
}

func (q *tasks) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return t
}
