package shard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A shard has this many lookups in flight at most.
const routineLookups, urgentLookups = 16, 128

// maxQueuedLookups of each urgency wait in memory, over all shards, at about 100
// bytes each. That is minutes of work, so the rest can wait on disk for queueFullWait.
const maxQueuedLookups, queueFullWait = 1 << 20, time.Minute

const lookupTimeout = 30 * time.Second

// lookups are a shard's queues, one for each urgency.
type lookups struct{ routine, urgent lookupQueue }

// lookupQueue is the repos that wait for a lookup, in order of arrival.
type lookupQueue struct {
	mu      sync.Mutex
	dids    []string
	queued  map[string]bool
	workers int
}

// add reports whether the DID has a place, and whether the caller must start a worker.
func (q *lookupQueue) add(did string, room, workers int) (placed, start bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.queued[did] || len(q.dids) >= room {
		return q.queued[did], false
	}
	if q.queued == nil {
		q.queued = map[string]bool{}
	}
	q.dids, q.queued[did] = append(q.dids, did), true
	if start = q.workers < workers; start {
		q.workers++
	}
	return true, start
}

// next gives a worker its next DID, or ends it.
func (q *lookupQueue) next() (did string, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.dids) == 0 {
		q.dids, q.queued = nil, nil // A map never shrinks.
		q.workers--
		return "", false
	}
	did, q.dids = q.dids[0], q.dids[1:]
	delete(q.queued, did)
	return did, true
}

// queueLookup has the repo's DID resolved beside the queue, when its turn comes.
func (r *repo) queueLookup() {
	l := r.l
	q, workers, urgent := &l.lookups.routine, routineLookups, r.Rev != 0 || r.Inbox > 0
	if urgent {
		q, workers = &l.lookups.urgent, urgentLookups
	}
	switch placed, start := q.add(r.DID, maxQueuedLookups/max(1, l.env.Shards), workers); {
	case !placed:
		r.PutOffLookup(l.world(), queueFullWait)
	case start:
		l.spawn(func() error {
			for did, ok := q.next(); ok; did, ok = q.next() {
				if _, err := l.lookUp(did, urgent, (*repo).LookupDue); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// lookUp resolves a DID, if its repo still needs that.
func (l *Leader) lookUp(did string, urgent bool, due func(*repo) bool) (failed bool, err error) {
	var asked uint32
	var before actor.Repo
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
	answer, failure := l.resolveSinceGap(l.ctx, &before, urgent)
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
	earlier := l.world()
	l.awaitExport(ctx)
	_, err := l.call(did, func(r *repo) {
		if r.HasKey(earlier) || !r.HasKey(l.world()) {
			before = r.Repo
			asked = r.BeginLookup()
		}
	})
	if err != nil || asked == 0 {
		return err
	}
	answer, failure := l.resolveSinceGap(ctx, &before, urgent)
	_, err = l.call(did, func(r *repo) {
		r.EndLookup(before.LookingUp)
		if failure == nil {
			failure = r.Resolved(l.world(), asked, answer)
		}
	})
	return errors.Join(failure, err)
}

// resolveSinceGap asks again if a gap has come since its request, as the answer will count as newer than that.
func (l *Leader) resolveSinceGap(ctx context.Context, r *actor.Repo, urgent bool) (actor.Answer, error) {
	for {
		gapAt := l.directory.gapAt.get()
		syncx.Sleep(ctx, time.Duration(max(gapAt-l.clock.now(), 0))*time.Millisecond)
		if answer, err := l.resolve(ctx, r, urgent); err != nil || l.directory.gapAt.get() == gapAt {
			return answer, err
		}
	}
}

// unsureRate is how many repos a second the whole cluster looks up only because they are Unsure.
const unsureRate = 50

// settleUnsure looks those repos up that no commit will prompt. A failure is tried again by the repo's own timer.
func (l *Leader) settleUnsure() error {
	unsure := func(r *actor.Repo) bool { return r.Unsure && r.Rev != 0 && !r.Removed() }
	_, err := l.visitSlowly("", unsureRate, unsure, func(did string) (bool, error) {
		_, err := l.lookUp(did, false, func(r *repo) bool { return r.Unsure && !r.LookingUp })
		return true, err
	})
	return err
}

// visitSlowly passes visit the repos after a DID that pick chooses, perSecond in the whole
// cluster, while it returns true. It reports whether it came to the end.
func (l *Leader) visitSlowly(after string, perSecond int, pick func(*actor.Repo) bool, visit func(did string) (bool, error)) (done bool, err error) {
	const page = 256
	pause := time.Duration(l.env.Shards) * time.Second / time.Duration(perSecond)
	for scanned := page; scanned == page; {
		var dids []string
		scanned = 0
		err := l.view.States(after, func(did string, s *actor.State) bool {
			if after, scanned = did, scanned+1; pick(&actor.Repo{State: *s, DID: did}) {
				dids = append(dids, did)
			}
			return scanned < page
		})
		if err != nil || l.ctx.Err() != nil {
			return false, err
		}
		for _, did := range dids {
			if more, err := visit(did); err != nil || !more || !syncx.Sleep(l.ctx, pause) {
				return false, err
			}
		}
	}
	return true, nil
}
