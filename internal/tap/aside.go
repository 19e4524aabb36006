package tap

import (
	"cmp"
	"time"
)

// An event that the app never acks would hold its shard's saved position until the consumer lapses. So if the app goes on
// acking others, the event is set aside: it becomes a doubt, its repo goes on, and a mend brings the record as it is then.

const (
	// asideAfter is half of what the log keeps whatever its size.
	asideAfter = 5 * time.Minute
	// asideStrikes is how often it must time out while other events are acked.
	asideStrikes = 2
	// mendAgainAfter is the wait of a mend that is set aside.
	mendAgainAfter = time.Hour
)

// asideTime is for a log's age, which may be 0.
func asideTime(logAge time.Duration) time.Duration {
	return min(asideAfter, cmp.Or(logAge/4, asideAfter))
}

// setAsideLocked must see each run that has timed out. It reports whether that is the end of it.
func (q *queue) setAsideLocked(r *run) bool {
	if q.ackedAt.After(r.sentAt) && r.strikes < asideStrikes {
		r.strikes++
	}
	if r.strikes < asideStrikes || q.now().Sub(r.since) < q.asideAfter || !q.ledger.stores() {
		return false
	}
	wait := q.doubtFor
	if r.mend {
		wait = max(wait, mendAgainAfter)
	}
	for _, frame := range r.events {
		if frame != nil {
			_, said := parseEvent(frameEvent(frame))
			said.Undone = true
			q.ledger.add(r.shard, doubt{r.did, said, q.now().Add(wait), r.at})
		}
	}
	q.unacked -= r.left
	q.leaveLocked(r)
	return true
}
