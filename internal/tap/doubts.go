package tap

import (
	"bytes"
	"slices"
	"time"
)

// An event that is sent again may still be with whoever had it first, and be applied there after the repo's later ones.
// So those are kept for a while. If a second answer to the event comes, the last for each record is sent again.

const (
	doubtFor = 10 * time.Minute
	// doubtBytes is about the memory of a doubt, or of a run in it, without the events.
	doubtBytes = 256
)

// doubt is one repo's events that have gone out twice, and what has been sent since.
type doubt struct {
	shard     int
	ids       []uint64
	group     uint64 // of the first of those
	later     []*run
	bytes     int
	owed      int // answers
	until     time.Time
	heldUntil time.Time // is set once it holds the saved position
	overtook  bool      // An answer shows that the later ones came first.
	after     *run      // The repeat that is due needs only what follows it, if it is among the later ones.
	repeating bool
	late      bool // An event has timed out.
	moved     bool // It was late at an earlier hub.
	erased    bool // is set only in a copy
}

// doubts take up to an eighth of heldBytes. The queue's lock guards them.
type doubts struct {
	byRepo map[string]*doubt
	byID   map[uint64]*doubt
	bytes  int
}

// doubtLocked notes that an event of a run goes out again.
func (q *queue) doubtLocked(r *run, id uint64, late bool) {
	d := q.doubts.byRepo[r.did]
	if d != nil && !d.open() { // Its events came before this one, and the saved position may have passed them.
		q.doubts.forget(r.did)
		d = nil
	}
	if q.doubts.bytes > heldBytes/16 { // The rest is for later events.
		return
	} else if d == nil {
		d = &doubt{shard: r.shard, group: r.group}
		q.doubts.byRepo[r.did] = d
	}
	d.owed, d.late = d.owed+1, d.late || late
	if d.until = q.now().Add(doubtFor); q.doubts.byID[id] == nil {
		q.doubts.byID[id], d.ids = d, append(d.ids, id)
		q.doubts.charge(d, doubtBytes)
	}
}

func (q *queue) doubtRunLocked(r *run) {
	for _, id := range r.unackedIDs() {
		q.doubtLocked(r, id, r.late)
	}
}

func (r *run) unackedIDs() (ids []uint64) {
	for _, frame := range r.events {
		if frame != nil {
			ids = append(ids, frameID(frame))
		}
	}
	return ids
}

func (ds *doubts) charge(d *doubt, n int) { d.bytes, ds.bytes = d.bytes+n, ds.bytes+n }

func (ds *doubts) forget(did string) {
	d := ds.byRepo[did]
	for _, id := range d.ids {
		delete(ds.byID, id)
	}
	ds.bytes -= d.bytes
	delete(ds.byRepo, did)
}

// noteSendingLocked must see each run before it is sent.
func (q *queue) noteSendingLocked(r *run, to *client) {
	switch d := q.doubts.byRepo[r.did]; {
	case r.client != nil && (r.client != to || q.shared):
		q.doubtRunLocked(r)
	case r.client != nil || r.repeat || d == nil || r.group == d.group && len(d.later) == 0:
	case q.doubts.bytes+r.size > heldBytes/8:
		q.doubts.forget(r.did)
	default:
		if r.deletesAccount() {
			d.later, d.heldUntil = nil, time.Time{}
		}
		d.later = append(d.later, r.repeated())
		q.doubts.charge(d, doubtBytes+r.size)
	}
}

// repeated copies a run that has not been sent.
func (r *run) repeated() *run {
	again := *r
	again.events, again.state, again.repeat = slices.Clone(r.events), waiting, true
	return &again
}

// answeredAgainLocked takes an answer to an event that needs none.
// That calls only for what followed the event, or else one that is always slow would call for itself.
func (q *queue) answeredAgainLocked(id uint64) {
	d := q.doubts.byID[id]
	if d == nil || len(d.later) == 0 || d.owed == 0 {
		return
	}
	d.owed--
	slot := id / uint64(len(q.windows))
	at := slices.IndexFunc(d.later, func(r *run) bool {
		i := slot - r.first
		return i < uint64(len(r.events)) && r.events[i] != nil
	})
	switch {
	case at < 0:
		d.overtook, d.after = true, nil
	case at < len(d.later)-1 && (!d.overtook || at < slices.Index(d.later, d.after)):
		d.overtook, d.after = true, d.later[at]
	}
}

// settleDoubtsLocked repeats a repo's later events once none of them is in flight, and forgets old doubts.
func (q *queue) settleDoubtsLocked() {
	now := q.now()
	for did, d := range q.doubts.byRepo {
		idle := q.repoQueues[did] == nil
		if d.repeating = d.repeating && !idle; d.overtook && idle {
			d.overtook, d.repeating = false, true
			for _, r := range d.latest(d.after) {
				q.returnLocked(r)
			}
			d.after = nil
		} else if d.overtook || !now.After(d.until) {
			continue
		} else if d.moved && d.owed > 0 { // The answer may have gone to the last hub.
			d.overtook, d.moved = true, false
		} else {
			q.doubts.forget(did)
		}
	}
}

func (r *run) deletesAccount() bool {
	return r.identity && bytes.HasSuffix(r.events[0], []byte(`"deleted"}}`))
}

// open reports whether a repeat can still become due, or is under way.
func (d *doubt) open() bool { return d.owed > 0 || d.overtook || d.repeating }

// rebuilds reports whether a repeat would delete the account, and then send all that followed.
// That does harm if it is cut short, so the saved position stays before those events.
func (d *doubt) rebuilds() bool { return len(d.later) > 1 && d.later[0].deletesAccount() }

// holdLocked reports whether a doubt holds the saved position. One that has done so for too long gives up its deletion.
func (q *queue) holdLocked(d *doubt) bool {
	if !d.open() || !d.rebuilds() {
		return false
	} else if d.heldUntil.IsZero() {
		d.heldUntil = q.now().Add(q.holdFor)
	}
	if q.holdFor == 0 || q.now().Before(d.heldUntil) || d.overtook || d.repeating {
		return true
	}
	d.later = d.later[1:]
	return false
}

// latest leaves out each event that a later one undoes. A repeat can then be cut short anywhere, and does no harm.
func (d *doubt) latest(after *run) (runs []*run) {
	undone := map[string]bool{}
	for _, sent := range slices.Backward(d.later[slices.Index(d.later, after)+1:]) {
		r := sent.repeated()
		for i, frame := range r.events {
			if frame == nil || d.rebuilds() {
				continue
			}
			key := recordKey(frame)
			if undone[key] {
				r.events[i] = nil
				r.left--
			}
			undone[key] = true
		}
		if r.left > 0 {
			runs = append(runs, r)
		}
	}
	slices.Reverse(runs)
	return runs
}

// recordKey returns an event's collection and rkey, or "" if it is an identity's. Quotes in other fields are escaped.
func recordKey(frame []byte) string {
	_, rest, _ := bytes.Cut(frame, []byte(`","collection":`))
	key, _, _ := bytes.Cut(rest, []byte(`,"action":"`))
	return string(key)
}
