package tap

import (
	"slices"
	"time"
)

// An event that is sent again may still be with whoever had it first, and be applied there after the repo's later ones.
// So those are kept for a while. If a second answer to the event comes, they are sent again, in order.

const (
	doubtFor = 10 * time.Minute
	// doubtBytes is about the memory of a doubt, or of a run in it, without the events.
	doubtBytes = 256
)

// doubt is one repo's events that have gone out twice, and what has been sent since.
type doubt struct {
	shard    int
	ids      []uint64
	group    uint64 // of the first of those
	later    []*run
	bytes    int
	until    time.Time
	overtook bool // An answer shows that the later ones came first.
}

// doubts take up to an eighth of heldBytes. The queue's lock guards them.
type doubts struct {
	byRepo map[string]*doubt
	byID   map[uint64]*doubt
	bytes  int
}

// doubtLocked notes that an event of a run goes out again.
func (q *queue) doubtLocked(r *run, id uint64) {
	d := q.doubts.byRepo[r.did]
	if q.doubts.bytes > heldBytes/16 { // The rest is for later events.
		return
	} else if d == nil {
		d = &doubt{shard: r.shard, group: r.group}
		q.doubts.byRepo[r.did] = d
	}
	if d.until = q.now().Add(doubtFor); q.doubts.byID[id] == nil {
		q.doubts.byID[id], d.ids = d, append(d.ids, id)
		q.doubts.charge(d, doubtBytes)
	}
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
	case r.client != nil && r.client != to:
		for _, frame := range r.events {
			if frame != nil {
				q.doubtLocked(r, frameID(frame))
			}
		}
	case r.client != nil || r.repeat || d == nil || r.group == d.group && len(d.later) == 0:
	case q.doubts.bytes+r.size > heldBytes/8:
		q.doubts.forget(r.did)
	default:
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
func (q *queue) answeredAgainLocked(id uint64) {
	if d := q.doubts.byID[id]; d != nil && len(d.later) > 0 {
		d.overtook = true
	}
}

// settleDoubtsLocked repeats a repo's later events once none of them is in flight, and forgets old doubts.
func (q *queue) settleDoubtsLocked() {
	now := q.now()
	for did, d := range q.doubts.byRepo {
		if d.overtook && q.repoQueues[did] == nil {
			d.overtook = false
			for _, r := range d.later {
				q.returnLocked(r.repeated())
			}
		} else if !d.overtook && now.After(d.until) {
			q.doubts.forget(did)
		}
	}
}

// forgetDoubts is for a shard that has had an erasure. It reports whether none of their events is being repeated.
func (q *queue) forgetDoubts(shard int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for did, d := range q.doubts.byRepo {
		if d.shard == shard {
			q.doubts.forget(did)
		}
	}
	return !slices.ContainsFunc(q.windows[shard].runs, func(r *run) bool { return r.repeat && r.state != done })
}
