package shard

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Most of a commit's cost is checks that need nothing of the repo but its key. So they are made before the
// commit's turn in the repo's queue, on any core. Otherwise one core would cap a repo at 5,000 commits a second,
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
	if r.Deferring() || r.awaitsLookup() {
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

// checkInRuns returns a function that waits for each frame's event, which is nil if the frame is malformed.
func (l *Leader) checkInRuns(frames []firehose.Frame) (event func(i int) (_ *verify.Event, checked time.Time)) {
	events := make([]*verify.Event, len(frames))
	var waits []func()
	ends := make([]time.Time, len(frames)/runFrames+1)
	for first := 0; first < len(frames); first += runFrames {
		check := func() {
			ends[first/runFrames] = l.checkRun(frames[first:min(first+runFrames, len(frames))], events[first:])
		}
		waits = append(waits, l.env.Pool.Start(sched.Commits, frames[first].At, check))
	}
	return func(i int) (*verify.Event, time.Time) {
		waits[i/runFrames]()
		return events[i], ends[i/runFrames]
	}
}

func (l *Leader) checkRun(frames []firehose.Frame, events []*verify.Event) (ended time.Time) {
	times, began := &l.env.Stats.Stages, time.Now()
	times.Observe(stages.Dispatch, began.Sub(frames[0].At), len(frames))
	var keys [runFrames]verify.Key
	for i, f := range frames {
		if ev, err := verify.ParseEvent(f.Data); err == nil {
			if events[i] = ev; ev.Kind == verify.KindCommit {
				keys[i] = l.hintsFor(ev.DID).keyFor(ev)
			}
		}
	}
	for i, key := range keys {
		if key != "" {
			events[i].Prepare(key)
		}
	}
	ended = time.Now()
	times.Observe(stages.Verify, ended.Sub(began), len(frames))
	return ended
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
