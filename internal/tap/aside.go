package tap

import (
	"cmp"
	"slices"
	"time"
)

// An event that the app never acks would hold its shard's saved position until the consumer lapses. So if the app goes on
// acking others, the event is set aside: it becomes a doubt, its repo goes on, and a mend brings the record as it is then.

const (
	// asideAfter is half of what the log keeps whatever its size.
	asideAfter = 5 * time.Minute
	// asideStrikes is how often it must time out while other events are acked.
	asideStrikes = 2
	// shortTry is for the events that have waited behind it.
	shortTry = time.Second
	// mendAgainAfter is the wait of a mend that is set aside.
	mendAgainAfter = time.Hour
)

// asideTime is for a log's age, which may be 0.
func asideTime(logAge time.Duration) time.Duration {
	return min(asideAfter, cmp.Or(logAge/4, asideAfter))
}

// setAsideLocked must see each run that has timed out. It reports whether that is the end of it.
func (q *queue) setAsideLocked(r *run) bool {
	if q.strikeLocked(r); r.strikes < asideStrikes || !r.mend && q.now().Sub(r.since) < q.asideAfter || !q.ledger.stores() {
		return false
	}
	q.oweMendLocked(r)
	return true
}

func (q *queue) strikeLocked(r *run) {
	if q.ackedAt.After(r.sentAt) && r.strikes < asideStrikes {
		r.strikes++
	}
}

// hurryLocked sets a run aside after one short try, if it has had its time in earlier readings, or has waited behind one that was set aside.
// With five minutes each, a repo's events could fail for longer than the log lasts. None is skipped, since the next hub would send it late.
func (q *queue) hurryLocked(r *run) {
	if r.state != sent || !q.ackedAt.After(r.sentAt) || r.client.gone || r.client.posts && !r.posted || q.now().Sub(r.sentAt) < shortTry {
		return
	}
	if q.repoQueues[r.did].failing || r.strikes >= asideStrikes && !r.late && q.now().Sub(r.since) >= q.asideAfter && q.ledger.stores() {
		q.oweMendLocked(r)
	}
}

// oweMendLocked finishes a run. The saved position stays where it is until its doubt is stored. A backfill's positions lie inside one entry of the log.
func (q *queue) oweMendLocked(r *run) {
	wait := q.doubtFor
	if r.mend {
		wait = max(wait, mendAgainAfter)
	}
	for _, frame := range r.events {
		if frame != nil {
			_, said := parseEvent(frameEvent(frame))
			said.Undone = true
			q.ledger.add(r.shard, doubt{r.did, said, q.now().Add(wait), 0})
		}
	}
	q.unacked -= r.left
	q.repoQueues[r.did].failing = true
	q.leaveLocked(r)
}

// supersedeLocked drops the mends of an identity that wait ahead of a later one. Each failed try of an event calls for its own.
func (q *queue) supersedeLocked(l *repoQueue) {
	l.waiting = slices.DeleteFunc(l.waiting, func(r *run) bool {
		if r.mend && r.identity && !r.deletion && r.settles == 0 {
			q.discardLocked(r)
		}
		return r.state == done
	})
}
