package tap

import (
	"cmp"
	"errors"
	"slices"
)

// A repo's later events wait behind one that the app fails on, and would fill their shard's window. So once that is
// full and the event has timed out, they are shed, and so are all that follow. The shard's saved position stays
// before them. If the app ever acks that event, the hub starts again from there, since only that gives the same ids.

var errShedEventsDue = errors.New("a repo's events that were dropped behind a late one are due, so its shard is read again")

// shedLocked drops what waits behind a run that has timed out. It keeps the rest of that run's change, which would come again whole.
func (q *queue) shedLocked(late *run) {
	l := q.repoQueues[late.did]
	l.waiting = slices.DeleteFunc(l.waiting, func(r *run) bool {
		if r.change != late.change {
			l.shed = true
			q.dropLocked(r)
		}
		return r.state == done
	})
}

func (q *queue) dropLocked(r *run) {
	w := &q.windows[r.shard]
	w.shedFrom = min(cmp.Or(w.shedFrom, r.resume), r.resume)
	q.unacked -= r.left
	q.setLocked(r, done)
}

// owes reports whether events that were shed are due.
func (q *queue) owes() (due bool) {
	q.locked(func() { due = q.due })
	return due
}
