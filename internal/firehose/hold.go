package firehose

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

// hold stops the live connection while the ring is full and most shards are behind.
//
// Reading on would only push out frames that they have yet to get, and the
// catch-up connection would fetch each of them again. That doubles the stream's
// bandwidth just when there is none to spare. So the ring stays where it is, a
// replay runs into it, and the shards then draw the live connection along at
// their own pace until it reaches the present. The relay may drop it meanwhile,
// which costs a reconnect.
//
// A few shards must not keep the rest late. So none is waited for that has
// stopped reading, nor a minority with which the connection falls behind. But on a
// saturated node the others have work anyway, so all are waited for.
type hold struct {
	// until is when the hold lapses, unless the connection has to wait again.
	until time.Time
	ages  frameAges
	// lostAt is the last suspected loss. The ring may then be out of the relay's
	// window, or its numbering, and only reading on can tell.
	lostAt time.Time
}

// holdRounds times timing.progress is how long a hold, or a shard's claim to be waited for, lasts unrenewed.
const holdRounds = 3

func (h *hold) on(now time.Time) bool { return now.Before(h.until) }

// makeRoomLocked returns once the ring may take a frame of the given size. It lets go of the lock while it waits.
func (l *live) makeRoomLocked(ctx context.Context, h *verify.Header, size int) error {
	s := l.src
	if s.hold.on(l.heardAt) {
		s.hold.ages.see(h)
	}
	for s.ring.bytes > 0 && s.ring.bytes+size > s.ring.maxBytes {
		now := time.Now()
		began, most := !s.hold.on(now), s.saturated || s.mostAreBehindLocked()
		if began && !most || !s.hold.lostAt.IsZero() && now.Sub(s.hold.lostAt) < s.time.giveUp {
			return nil
		}
		if began {
			for _, sub := range s.subs {
				if sub != nil {
					sub.leftBehind = false
				}
			}
		}
		if s.ring.evictOldest(func(shard int) int { return s.spareLocked(shard, now) }) {
			continue
		}
		if began {
			s.hold.ages = frameAges{}
			s.hold.ages.see(h)
		}
		s.hold.until = now.Add(holdRounds * s.time.progress)
		if most {
			s.hold.ages.least = 0 // It is not the few that are holding it back.
		} else if s.hold.ages.lost(now) > s.time.slice {
			for _, sub := range s.subs {
				if sub != nil && sub.backloggedLocked() {
					sub.leftBehind = true
				}
			}
		}
		s.wakeReadersLocked()
		s.mu.Unlock()
		time.Sleep(max(s.time.round, s.time.gather))
		s.mu.Lock()
		if l.heardAt = time.Now(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (s *Source) mostAreBehindLocked() bool {
	balance := 0
	for _, sub := range s.subs {
		if sub != nil && sub.backloggedLocked() {
			balance++
		} else if sub != nil {
			balance--
		}
	}
	return balance > 0
}

// backloggedLocked reports whether the shard has more to read than a busy moment explains.
func (sub *Subscription) backloggedLocked() bool {
	r := &sub.src.ring
	return sub.mode == replaying || len(sub.queue) > 0 ||
		sub.mode == onRing && sub.section().bytesFrom(sub.next) > r.maxBytes/len(r.sections)/8
}

// spareLocked returns the index of the first entry in a shard's section that is worth waiting for.
func (s *Source) spareLocked(shard int, now time.Time) int {
	l, sub := &s.ring.sections[shard], s.subs[shard]
	switch {
	case sub == nil || sub.mode == adrift || !s.saturated && (sub.leftBehind || now.Sub(sub.reportedAt) > holdRounds*s.time.progress):
		return l.end()
	case sub.mode == onRing:
		return max(sub.next, l.first)
	case sub.pos > s.ring.head:
		return l.end()
	}
	return l.first
}
