package shard

import (
	"sync"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
)

// backlogWorkers is how many of a shard's repos are withdrawn or given back at once.
const backlogWorkers = 4

// backlog holds the repos whose next task is a withdrawal or a replay. A host's ban
// hides all its accounts at once, so a repo that waits here costs only its DID.
// A successor finds them all again by their timers.
type backlog struct {
	mu      sync.Mutex
	dids    []string
	waiting map[string]bool
	workers int
}

// add reports whether another worker is to start.
func (b *backlog) add(did string) (start bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting[did] {
		return false
	} else if b.waiting == nil {
		b.waiting = map[string]bool{}
	}
	b.dids, b.waiting[did] = append(b.dids, did), true
	if start = b.workers < backlogWorkers; start {
		b.workers++
	}
	return start
}

// next returns "" if the worker is to end.
func (b *backlog) next() (did string) {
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

func (r *repo) awaitWorker() {
	if !r.tasked && r.l.backlog.add(r.DID) {
		r.l.spawn(r.l.workOffBacklog)
	}
}

func (l *Leader) workOffBacklog() error {
	for did := l.backlog.next(); did != ""; did = l.backlog.next() {
		var b change.Bulk
		_, err := l.call(did, func(r *repo) {
			w := l.world()
			w.LookupQueued = true
			switch task := r.Next(w); {
			case !r.tasked && task == actor.Replay:
				b = l.replay(did, actor.Repair)
			case !r.tasked && task == actor.Withdraw:
				b = l.withdraw(did)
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
