package tap

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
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
	overtook  bool // An answer shows that the later ones came first.
	repeating bool
	late      bool // An event has timed out.
	moved     bool // It comes from a [bequest].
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
	d.owed, d.late = d.owed+1, d.late || r.late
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
	if d := q.doubts.byID[id]; d != nil && len(d.later) > 0 && d.owed > 0 {
		d.overtook = true
		d.owed--
	}
}

// settleDoubtsLocked repeats a repo's later events once none of them is in flight, and forgets old doubts.
func (q *queue) settleDoubtsLocked() {
	now := q.now()
	for did, d := range q.doubts.byRepo {
		idle := q.repoQueues[did] == nil
		if d.repeating = d.repeating && !idle; d.overtook && idle {
			d.overtook, d.repeating = false, true
			for _, r := range d.latest() {
				q.returnLocked(r)
			}
		} else if d.overtook || !now.After(d.until) {
			continue
		} else if d.moved && d.owed > 0 { // The answer may have gone to the last hub.
			d.overtook, d.moved = true, false
		} else {
			q.doubts.forget(did)
		}
	}
}

// latest leaves out each event that a later one undoes. A repeat can then be cut short anywhere, and does no harm.
func (d *doubt) latest() (runs []*run) {
	undone, deleted := map[string]bool{}, false
	for _, sent := range slices.Backward(d.later) {
		r := sent.repeated()
		for i, frame := range r.events {
			if frame == nil {
				continue
			}
			key := recordKey(frame)
			if undone[key] || deleted {
				r.events[i] = nil
				r.left--
			}
			undone[key], deleted = true, deleted || r.identity && bytes.HasSuffix(frame, []byte(`"deleted"}}`))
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

// doubted returns a shard's doubts by repo.
func (q *queue) doubted(shard int) map[string]*doubt {
	q.mu.Lock()
	defer q.mu.Unlock()
	found := map[string]*doubt{}
	for did, d := range q.doubts.byRepo {
		if d.shard == shard {
			found[did] = d
		}
	}
	return found
}

// keepDoubts forgets a shard's doubts but for some repos'. It reports whether no other's event is being repeated.
func (q *queue) keepDoubts(shard int, kept map[string]*doubt) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for did, d := range q.doubts.byRepo {
		if d.shard == shard && kept[did] == nil {
			q.doubts.forget(did)
		}
	}
	return !slices.ContainsFunc(q.windows[shard].runs, func(r *run) bool { return r.repeat && r.state != done && kept[r.did] == nil })
}

// inheritDoubts takes those of a queue that has stopped.
func (q *queue) inheritDoubts(former map[string]*doubt) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for did, was := range former {
		d := *was
		d.overtook = d.overtook || d.repeating
		q.doubts.byRepo[did], q.doubts.bytes = &d, q.doubts.bytes+d.bytes
		for _, id := range d.ids {
			q.doubts.byID[id] = &d
		}
	}
}

// withoutErased keeps the doubts of the accounts that are seen not to be erased.
func (s *Service) withoutErased(ctx context.Context, all map[string]*doubt) map[string]*doubt {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	kept := map[string]*doubt{}
	for did, d := range all {
		if repo, err := s.node.Repo(ctx, did); err == nil && repo.Status != actor.Erased {
			kept[did] = d
		}
	}
	return kept
}
