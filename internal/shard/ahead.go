package shard

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Most of a commit's cost is checks that need nothing of the repo but its key. So if the repo's queue is busy, they are made before the
// commit's turn in it, on any core. Otherwise one core would cap a repo at 5,000 commits a second,
// and working off an inbox would take nearly as long as filling it. The key is a guess, which the queue tests.

// runFrames live commits are checked one after another, which takes about a millisecond. They share
// one task, and the signatures' code and tables stay in the core's cache.
const runFrames = 16

// checkHints is what those who queue a repo's commits may know of it.
type checkHints struct {
	key verify.Key // empty unless its commits are being checked
	rev atp.Rev    // commits up to it are repeats
}

func (r *repo) look() checkHints {
	if !r.Loaded() && !r.Fetching || r.Deferring() || r.awaitsLookup() {
		return checkHints{}
	}
	return checkHints{r.Key, r.Rev}
}

// hintsFor reads no disk.
func (l *Leader) hintsFor(did string) checkHints {
	l.mu.Lock()
	if r := l.repos[did]; r != nil && r.hints.key != "" {
		defer l.mu.Unlock()
		return r.hints
	}
	l.mu.Unlock()
	var r repo
	if r.State, _ = l.states.Get(did); !r.Loaded() {
		return checkHints{}
	}
	return r.look()
}

// liveEvent is a frame of the stream on its way through its checks. Whoever comes first makes them.
type liveEvent struct {
	*verify.Event
	arrived time.Time
	once    sync.Once
	checked time.Time
}

func (l *Leader) check(ev *liveEvent, hints func() checkHints) {
	ev.once.Do(func() {
		times, began := &l.env.Stats.Stages, time.Now()
		if ev.Kind == verify.KindCommit {
			if key := hints().keyFor(ev.Event); key != "" {
				ev.Prepare(key)
			}
		}
		ev.checked = time.Now()
		times.Observe(stages.Dispatch, began.Sub(ev.arrived), 1)
		times.Observe(stages.Verify, ev.checked.Sub(began), 1)
	})
}

// runs has the events of a batch that join busy queues checked ahead.
type runs struct {
	l     *Leader
	next  []*liveEvent
	waits []func()
}

func (r *runs) add(ev *liveEvent) {
	if r.next = append(r.next, ev); len(r.next) == runFrames {
		r.start()
	}
}

func (r *runs) start() {
	l, events := r.l, r.next
	r.next, r.waits = nil, append(r.waits, l.env.Pool.Start(sched.Commits, events[0].arrived, func() {
		for _, ev := range events {
			l.check(ev, func() checkHints { return l.hintsFor(ev.DID) })
		}
	}))
}

// finish waits for the checks, so that a backlog stays in the ring. The few that make no run are left to their queues.
func (r *runs) finish() {
	if len(r.next) > runFrames/4 {
		r.start()
	}
	for _, wait := range r.waits {
		wait()
	}
}

// keyFor returns the key to check ev with, or none if the checks would be wasted.
func (o checkHints) keyFor(ev *verify.Event) verify.Key {
	if ev.Rev <= o.rev {
		return ""
	}
	return o.key
}

// awaitsLookup reports whether commits go to the inbox unchecked until a lookup has answered.
func (r *repo) awaitsLookup() bool { return r.Distrusted > r.Answered }

// checkAhead starts preparing an event of the inbox, which is older than any in the stream. Call wait before using the outcome.
func (r *repo) checkAhead(ev *verify.Event) (wait func()) {
	key, pool := r.Key, &r.l.env.Pool
	if key == "" || ev.Kind != verify.KindCommit {
		return func() {}
	}
	prepared := *ev // A repo that comes to skip the checks reads ev without waiting.
	var done func()
	if r.catchUp.late > 0 {
		r.catchUp.late--
		r.worker.StepAside()
		done = pool.Start(sched.Chores, time.Time{}, func() { prepared.Prepare(key) })
	} else {
		check := sync.OnceFunc(func() { prepared.Prepare(key) }) // Whoever comes first does the work.
		pool.Go(sched.Commits, time.Time{}, func(*sched.Worker) { check() })
		done = check
	}
	return func() {
		done()
		*ev = prepared
	}
}
