package shard

import (
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/staleness"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Commits that have waited in an inbox for longer than the promise are late whatever is done, so they must not make
// others late. Their repo catches up: a goroutine applies its inbox a page at a time, with the checks among
// the pool's chores, and its new commits join the inbox unchecked.
// Nothing of that is stored. A successor finds the review still due.

const (
	inboxPage      = 256
	catchUpWorkers = 4
)

// catchUp is a repo's part in that.
type catchUp struct {
	on bool
	// allowed is how many frames its review may take now, and late how many of those are chores.
	allowed, late int
}

// mayReview returns those of the inbox's next frames that a review may take now.
func (r *repo) mayReview(rows []store.InboxRow) []store.InboxRow {
	c, frames := &r.catchUp, len(rows)
	if c.on {
		frames = min(frames, c.allowed)
		c.allowed -= frames
	} else if r.isBacklog(rows[0].Frame) {
		*c, frames = catchUp{on: true}, 0
		r.holds++
		if q := &r.l.backlog.inboxes; q.add(r.DID, catchUpWorkers) {
			r.l.spawn(r.l.catchUpInboxes)
		}
	}
	return rows[:frames]
}

// isBacklog reports whether a waiting commit is late already, and is the next to apply.
func (r *repo) isBacklog(frame []byte) bool {
	ev, err := verify.ParseEvent(frame)
	if err != nil || !r.Served() || !ev.Follows(r.Rev, r.Root) {
		return false
	}
	made := r.l.madeAt(ev.Rev)
	return made.IsZero() || time.Since(made) > staleness.Promised
}

// joinsBacklog reports whether a live event goes behind those whose review is due or under way. It would look like a gap.
func (r *repo) joinsBacklog(ev *verify.Event) bool {
	due := r.Inbox > 0 && !r.Frozen && !r.Parked() && !r.Damaged && !r.Lacks()
	return (r.catchUp.on || due) && r.Review && r.Served() && ev.Rev > r.Rev
}

func (l *Leader) catchUpInboxes() error {
	for did := l.backlog.inboxes.next(); did != ""; did = l.backlog.inboxes.next() {
		err := l.catchUpInbox(did)
		l.send(did, message{func(r *repo) { r.catchUp, r.holds = catchUp{}, r.holds-1 }, func(*entry.Ticket) {}})
		if err != nil {
			return err
		}
	}
	return nil
}

// catchUpInbox pays only for the frames that it finds at first. Later ones are live work, so even the busiest repo catches up.
func (l *Leader) catchUpInbox(did string) error {
	var owed int
	_, err := l.call(did, func(r *repo) { owed = int(r.Inbox) })
	for owed > 0 && err == nil {
		page := min(owed, inboxPage)
		_, err = l.call(did, func(r *repo) {
			w := l.world()
			// An inbox that overflowed would cost a fetch.
			if w.LookupQueued, owed = true, owed-page; r.Next(w) != actor.ReviewInbox || r.InboxBytes > actor.MaxInboxBytes*7/8 {
				owed = 0
			}
			r.catchUp.allowed, r.catchUp.late = max(int(r.Inbox)-owed, 0), page
			if owed == 0 { // The review must come to its end even if frames stay, or it would be due again at once.
				r.catchUp.allowed = math.MaxInt
			}
		})
	}
	return err
}
