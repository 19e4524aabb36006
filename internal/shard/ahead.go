package shard

import (
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Most of a commit's cost is checks that need nothing of the repo but its key. So they are made before the
// commit's turn in the repo's queue, on any core. Otherwise one core would cap a repo at 5,000 commits a second,
// and working off an inbox would take nearly as long as filling it. The key is a guess, which the queue tests.

// runFrames live commits are checked one after another, which takes about a millisecond. They share
// one turn, and the signatures' code and tables stay in the core's cache.
const runFrames = 16

// repairHeadStart is how much earlier than others a repo gets its turns while commits wait in its
// inbox. Each step of a repair queues behind the repo's checks, so it would bear a busy node's lag many times over.
const repairHeadStart = 2 * time.Second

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
		if first == 0 {
			waits = append(waits, sync.OnceFunc(func() { l.env.Pacer.Turn(frames[0].At, check) }))
		} else {
			waits = append(waits, l.env.Pacer.CheckAhead(frames[first].At, check))
		}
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

// skipsChecks reports whether a live event will be judged without them.
func (r *repo) skipsChecks(ev *verify.Event) bool {
	return ev.Rev <= r.Rev || r.Defers(ev) || r.awaitsLookup()
}

// awaitsLookup reports whether commits go to the inbox unchecked until a lookup has answered. The lookup's
// own steps queue behind them, so they must not wait for turns.
func (r *repo) awaitsLookup() bool { return r.Distrusted > r.Answered }

func (r *repo) headStart() time.Duration {
	if r.Inbox > 0 && !r.catchUp.on {
		return repairHeadStart
	}
	return 0
}

// checkAhead starts preparing ev. Call wait before using the outcome.
func (l *Leader) checkAhead(ev *verify.Event, key verify.Key, arrived time.Time) (wait func()) {
	if key == "" || ev.Kind != verify.KindCommit {
		return func() {}
	}
	prepared := *ev // A repo that comes to skip the checks reads ev without waiting.
	done := l.env.Pacer.CheckAhead(arrived, func() { prepared.Prepare(key) })
	return func() {
		done()
		*ev = prepared
	}
}

// judge waits for a turn if the checks are still to be done.
func (r *repo) judge(ev *verify.Event, from *actor.Stored, arrived time.Time) (v actor.Verdict) {
	if from != nil || r.skipsChecks(ev) || ev.Prepared() || r.Key == "" {
		return r.Judge(r.commitWorld(), ev, from)
	}
	r.l.env.Pacer.Turn(arrived.Add(-r.headStart()), func() { v = r.Judge(r.commitWorld(), ev, from) })
	return v
}
