package shard

import (
	"sync"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
)

// So many of a shard's repos are withdrawn or given back at once, and so many purged.
const backlogWorkers, purgeWorkers = 4, 64

// backlog holds the repos whose next task is a withdrawal, a replay, a purge or a long review. A host's ban
// hides all its accounts at once, so a repo that waits here costs only its DID.
// A successor finds them all again by their timers.
type backlog struct{ apps, purges, inboxes taskQueue }

type taskQueue struct {
	mu      sync.Mutex
	dids    []string
	waiting map[string]bool
	workers int
}

// add reports whether another worker is to start.
func (b *taskQueue) add(did string, workers int) (start bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting[did] {
		return false
	} else if b.waiting == nil {
		b.waiting = map[string]bool{}
	}
	b.dids, b.waiting[did] = append(b.dids, did), true
	if start = b.workers < workers; start {
		b.workers++
	}
	return start
}

// next returns "" if the worker is to end.
func (b *taskQueue) next() (did string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.dids) == 0 {
		b.dids, b.waiting = nil, nil
		b.workers--
		return ""
	}
	did, b.dids = b.dids[0], b.dids[1:]
	delete(b.waiting, did)
	return did
}

func (r *repo) awaitWorker() { r.queueTask(&r.l.backlog.apps, backlogWorkers) }
func (r *repo) startPurge()  { r.queueTask(&r.l.backlog.purges, purgeWorkers) }

func (r *repo) queueTask(q *taskQueue, workers int) {
	if l := r.l; !r.tasked && q.add(r.DID, workers) {
		l.spawn(func() error { return l.workOff(q) })
	}
}

func (l *Leader) workOff(q *taskQueue) error {
	for did := q.next(); did != ""; did = q.next() {
		var b change.Bulk
		_, err := l.call(did, func(r *repo) {
			w := l.world()
			w.LookupQueued = true
			switch task := r.Next(w); {
			case !r.tasked && task == actor.Replay:
				b = l.replay(did, actor.Repair)
			case !r.tasked && task == actor.Withdraw:
				b = l.withdraw(did)
			case !r.tasked && task == actor.Purge:
				b = l.purge(did, (*actor.State).NeedsPurge)
			default:
				return
			}
			r.tasked = true
			r.holds++
		})
		if err == nil && b.DID != "" {
			err = l.runTask(b)
			l.send(did, message{func(r *repo) { r.holds-- }, func(*entry.Ticket) {}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
