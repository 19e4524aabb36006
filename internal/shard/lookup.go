package shard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/identity"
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
	id, log, failure := l.resolve(l.ctx, &before, urgent)
	_, err = l.call(did, func(r *repo) {
		r.holds--
		r.EndLookup(false)
		if failure == nil {
			failure = r.Resolved(l.world(), asked, id, log)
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
	_, err := l.call(did, func(r *repo) {
		before = r.Repo
		asked = r.BeginLookup()
	})
	if err != nil {
		return err
	}
	id, log, failure := l.resolve(ctx, &before, urgent)
	_, err = l.call(did, func(r *repo) {
		r.EndLookup(before.LookingUp)
		if failure == nil {
			failure = r.Resolved(l.world(), asked, id, log)
		}
	})
	return errors.Join(failure, err)
}

// resolve reads a DID's document, and its log too if the repo, as it was, needs that.
func (l *Leader) resolve(ctx context.Context, r *actor.Repo, urgent bool) (actor.Identity, *actor.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	l.env.Stats.Lookups.Add(1)
	doc, err := l.env.Resolver.Resolve(ctx, r.DID, urgent)
	if err != nil && !errors.Is(err, identity.ErrNotFound) {
		return actor.Identity{}, nil, err
	}
	id := actor.Identity(doc)
	if !r.NeedsLog(l.world(), id) {
		return id, nil, nil
	}
	states, made, err := l.env.Resolver.Log(ctx, r.DID, urgent)
	if err != nil {
		l.logger.Debug("a DID's log could not be read", "did", r.DID, "err", err)
		return id, nil, nil
	}
	// The log may come from another replica than the document did, so its own end is the answer.
	log := &actor.Log{Made: actor.At(made)}
	for _, state := range states {
		id = actor.Identity(state)
		log.Ops = append(log.Ops, id)
	}
	return id, log, nil
}
