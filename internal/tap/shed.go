package tap

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

// A repo's later events wait behind one that the app fails on, and would fill their shard's window. So once that is
// full and the event has timed out, they are shed, and so are all that follow. The shard's saved position stays
// before them. If the app ever acks that event, the hub starts again from there, since only that gives the same ids.
// It leaves out what has been acked, or an app that is slow over that event would never get past it.

var errShedEventsDue = errors.New("a repo's events that were dropped behind a late one are due, so its shard is read again")

// offerAgainLocked takes back a run that was sent. If it has timed out, each event without
// an ack becomes a run at the end of the window, so that it does not hold the others' memory.
func (q *queue) offerAgainLocked(r *run) {
	if !r.late || len(r.events) == 1 {
		q.setLocked(r, ready)
		return
	}
	w, l, events := &q.windows[r.shard], q.repoQueues[r.did], r.events
	for i, frame := range events {
		if frame != nil {
			one := *r
			one.first, one.events, one.left, one.size = r.first+uint64(i), [][]byte{bytes.Clone(frame)}, 1, len(frame)
			w.runs, w.held, l.open = append(w.runs, &one), w.held+one.size, l.open+1
			q.setLocked(&one, ready)
		}
	}
	q.leaveLocked(r)
}

// makeRoomLocked sheds what fills a window because of events that have timed out.
func (q *queue) makeRoomLocked(w *window) {
	if !q.fullLocked(w) {
		return
	}
	first := map[string]*run{} // the late run of each repo that stays
	for _, r := range w.runs {
		if r.late && r.state != done && first[r.did] == nil {
			if first[r.did] = r; q.fullLocked(w) {
				q.shedLocked(r)
			}
		}
	}
	if !q.fullLocked(w) {
		return
	}
	// The late changes are too large by themselves. Half a window of them stays, in case the app is only slow.
	for _, r := range slices.Backward(w.runs) {
		if stays := first[r.did]; stays == nil || r.first <= stays.first || r.identity || r.state != waiting && (!r.late || r.state == done) {
			continue
		} else if w.held <= q.windowBytes/2 {
			break
		}
		l := q.repoQueues[r.did]
		if l.shed = true; r.state != waiting {
			l.open--
		}
		q.dropLocked(r)
	}
	for did := range first {
		l := q.repoQueues[did]
		l.waiting = slices.DeleteFunc(l.waiting, isDone)
	}
	if q.fullLocked(w) {
		q.deferLocked(w, first)
	}
}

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
	if l := q.repoQueues[r.did]; l != nil {
		l.shedFrom = l.shedFrom.earlier(r.point())
	}
	if q.unacked -= r.left; r.client != nil {
		q.doubtLocked(r, q.now().Add(q.doubtFor), r.events...)
	}
	q.setLocked(r, done)
}

// owes reports whether events that were shed are due.
func (q *queue) owes() (due bool) {
	q.locked(func() { due = q.due })
	return due
}
