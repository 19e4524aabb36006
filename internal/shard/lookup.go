package shard

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/vouching"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A shard has this many lookups in flight at most.
const routineLookups, urgentLookups = 16, 128

// So many lookups wait in memory over all shards, at about 100 bytes each: one for each busy repo of the
// network, and five minutes of routine ones. The rest wait on disk until their turn.
const maxUrgentQueued, maxRoutineQueued = 1 << 20, 300 * lookupRate

// A lookup keeps one of few workers, so at first it gets little time. After a failure it gets what a slow server may need.
const lookupTimeout, slowLookupTimeout = 30 * time.Second, 10 * time.Minute

func timeoutOf(r *actor.Repo) time.Duration {
	if r.LookupFailures > 0 || r.CheckFailures > 0 || r.Strikes > 0 {
		return slowLookupTimeout
	}
	return lookupTimeout
}

// lookups are a shard's queues, one for each urgency. A newcomer's is urgent, but its repo was never loaded, and anybody can make those up.
type lookups struct{ routine, newcomer, urgent lookupQueue }

// lookupQueue is the repos that wait for a lookup, in order of arrival.
type lookupQueue struct {
	mu      sync.Mutex
	dids    []string
	queued  map[string]uint32 // with each repo's Outdated, which it forgets once it is idle
	workers int
	booked  actor.Time // the last turn that was given to a repo without a place
}

// add reports whether the DID has a place, and whether the caller must start a worker.
func (q *lookupQueue) add(did string, outdated uint32, room, workers int) (placed, start bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, placed = q.queued[did]; placed || len(q.dids) >= room {
		return placed, false
	}
	if q.queued == nil {
		q.queued = map[string]uint32{}
	}
	q.dids, q.queued[did] = append(q.dids, did), outdated
	if start = q.workers < workers; start {
		q.workers++
	}
	return true, start
}

// book returns how long a repo without a place is to wait. Each gets a turn of its own, so that it is woken once.
func (q *lookupQueue) book(now actor.Time, each time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.booked = max(q.booked, now.Add(time.Minute)).Add(each + time.Millisecond)
	return q.booked.Std().Sub(now.Std())
}

// next gives a worker its next DID, or ends it.
func (q *lookupQueue) next() (did string, outdated uint32, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.dids) == 0 {
		if q.workers--; q.workers == 0 {
			q.dids, q.queued = nil, nil // A map never shrinks.
		}
		return "", 0, false
	}
	did, q.dids = q.dids[0], q.dids[1:]
	return did, q.queued[did], true
}

// done lets a DID be queued again.
func (q *lookupQueue) done(did string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.queued, did)
}

// queueLookup has the repo's DID resolved beside the queue, when its turn comes.
func (r *repo) queueLookup() {
	l := r.l
	w, shards := l.world(), max(1, l.env.Shards)
	q, room, workers, urgent := &l.lookups.routine, maxRoutineQueued, routineLookups, r.LookupIsUrgent()
	if urgent && r.Rev == 0 {
		q = &l.lookups.newcomer
	} else if urgent {
		q, room, workers = &l.lookups.urgent, maxUrgentQueued, urgentLookups
	}
	switch placed, start := q.add(r.DID, r.Outdated, room/shards, workers); {
	case !placed:
		r.PutOffLookup(w, q.book(w.Now, time.Duration(shards)*time.Second/lookupRate))
	case start:
		l.spawn(func() error {
			for did, outdated, ok := q.next(); ok; did, outdated, ok = q.next() {
				if _, err := l.lookUp(did, urgent, func(r *repo) bool { return r.stillNeedsLookup(outdated) }); err != nil {
					return err
				}
				if _, err := l.call(did, func(*repo) { q.done(did) }); err != nil { // Any step queues it if need be.
					return err
				}
			}
			return nil
		})
	}
}

// stillNeedsLookup lets the export overtake a queue, which after a gap can be an hour long.
func (r *repo) stillNeedsLookup(outdated uint32) bool {
	w := r.l.world()
	if r.Renewed(w, outdated); outdated != 0 && w.VouchedUntil < w.GapAt && w.Now < w.GapAt.Add(vouching.RecentEvidence) {
		r.l.Directory.WantExport(w.GapAt)
	}
	return r.LookupDue()
}

func isPLC(did string) bool { return strings.HasPrefix(did, "did:plc:") }

// awaitBudget waits for room for a lookup, or until the repo no longer needs one, as when the export has brought its key.
func (l *Leader) awaitBudget(ctx context.Context, did string, urgent bool, due func(*repo) bool) (needed bool, err error) {
	var isNew bool
	check := func() { _, err = l.call(did, func(r *repo) { needed, isNew = due(r), r.Rev == 0 }) }
	if check(); err != nil || !needed {
		return false, err
	}
	take := l.env.lookups.take
	if urgent && isNew {
		take = l.env.lookups.takeForNewcomer
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	taken := make(chan error, 1)
	go func() { taken <- take(ctx, urgent) }()
	for ; err == nil && needed; check() {
		select {
		case err := <-taken:
			return true, err
		case <-time.After(2 * time.Second):
		}
	}
	return false, err
}

// lookUp resolves a DID, if its repo still needs that.
func (l *Leader) lookUp(did string, urgent bool, due func(*repo) bool) (failed bool, err error) {
	var asked uint32
	var before actor.Repo
	if needed, err := l.awaitBudget(l.ctx, did, urgent, due); err != nil || !needed {
		return false, err
	}
	_, err = l.call(did, func(r *repo) {
		if due(r) {
			asked = r.BeginLookup()
			before = r.Repo
			r.holds++
		}
	})
	if err != nil || asked == 0 {
		return false, err
	}
	answer, failure := l.resolveAndPay(l.ctx, &before, urgent)
	_, err = l.call(did, func(r *repo) {
		r.holds--
		r.EndLookup(false)
		if failure == nil {
			failure = r.Resolved(l.world(), asked, answer)
		}
		if failure != nil {
			r.LookupFailed(l.world(), failure)
		}
	})
	return failure != nil, err
}

// refresh resolves a DID for a caller beside the queue, and waits for the answer.
func (l *Leader) refresh(ctx context.Context, did string, urgent bool) error {
	var asked uint32
	var before actor.Repo
	var hadKey bool
	if _, err := l.call(did, func(r *repo) { hadKey = r.HasKey(l.world()) }); err != nil {
		return err
	}
	l.Directory.AwaitExport(ctx)
	due := func(r *repo) bool { return hadKey || !r.HasKey(l.world()) }
	if needed, err := l.awaitBudget(ctx, did, urgent, due); err != nil || !needed {
		return err
	}
	_, err := l.call(did, func(r *repo) {
		before = r.Repo
		asked = r.BeginLookup()
	})
	if err != nil {
		return err
	}
	answer, failure := l.resolveAndPay(ctx, &before, urgent)
	_, err = l.call(did, func(r *repo) {
		r.EndLookup(before.LookingUp)
		if failure == nil {
			failure = r.Resolved(l.world(), asked, answer)
		}
	})
	return errors.Join(failure, err)
}

// resolveAndPay charges the budget for the document that a lookup had to read after the log.
func (l *Leader) resolveAndPay(ctx context.Context, r *actor.Repo, urgent bool) (actor.Answer, error) {
	if w := l.world(); w.Now < w.GapAt {
		syncx.Sleep(ctx, time.Millisecond) // A request in the gap's own millisecond would not count.
	}
	answer, err := l.resolve(ctx, r, urgent)
	if len(answer.Log) == 0 && isPLC(r.DID) {
		l.env.lookups.limiter.Reserve()
	}
	return answer, err
}
