package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// What one relay has lost, another may still have. So a shard keeps the date that its streams have reached,
// and a source in which it has no place is read from that date. The dates are the frames' own, which nobody
// has signed. A wrong one costs fetches or a longer replay, since every loss is still followed by a sweep.

const (
	// leastHole is by how much the dates must jump at a loss for another source to be worth a replay.
	leastHole = 5 * time.Second
	// holeLasts is for how long a source that is added is read from the start of a hole. Repairs have filled it by then.
	holeLasts = 6 * time.Hour
	// replayPatience is how long a replay that brings nothing is waited for.
	replayPatience = 2 * time.Second
	replayPoll     = 20 * time.Millisecond
	// longReplay is how much that the shard has had a replay may repeat, before a search is the quicker way.
	longReplay = time.Minute
)

// dateOf returns the date that a frame claims, but none in the future.
func (l *Leader) dateOf(f firehose.Frame) actor.Time {
	return min(claimedDate(f), actor.At(l.env.Wall.Now()))
}

func claimedDate(f firehose.Frame) actor.Time {
	h, _ := verify.Peek(f.Data) // An unreadable frame has no date.
	return max(0, actor.At(h.Time()))
}

// StreamedTo returns the date that the shard's streams have reached, or zero.
func (l *Leader) StreamedTo() (date time.Time) {
	l.log.Locked(func(h *store.Header) {
		if h.StreamedTo != 0 {
			date = h.StreamedTo.Std()
		}
	})
	return date
}

// firstCursor returns where to begin in a source that is new to the shard, or 0 for the present.
func (s *stream) firstCursor() atp.Seq {
	var date actor.Time
	s.l.log.Locked(func(h *store.Header) {
		if date = h.StreamedTo; h.HoleFrom != 0 && s.l.clock.now() < h.HoleSeenAt.Add(holeLasts) {
			date = h.HoleFrom
		}
	})
	s.date.Store(date)
	return s.seek(date).After
}

func (s *stream) seek(date actor.Time) firehose.Found {
	if date == 0 {
		return firehose.Found{}
	}
	found, err := s.source.Seek(s.l.ctx, date.Std())
	if err != nil {
		s.l.logger.Debug("cannot find a date in a stream", "stream", s.source.Origin, "err", err)
		return firehose.Found{}
	}
	return found
}

// afterLoss takes the first frame that follows a loss. rewound says that the source is replaying its
// whole window. It returns a cursor to skip to, or 0.
func (s *stream) afterLoss(first firehose.Frame, rewound bool) atp.Seq {
	l, had, date := s.l, s.date.Load(), s.l.dateOf(first)
	switch {
	case had == 0:
	case rewound && claimedDate(first).Add(longReplay) < had: // A slow clock here must not make new frames seem old.
		if found := s.seek(had); found.Whole {
			return found.After
		}
	case had.Add(leastHole) < date:
		s.awaitOthers(date)
		l.log.Note(func(h *store.Header) {
			if now := l.clock.now(); h.StreamedTo.Add(leastHole) < date && (h.HoleFrom == 0 || h.HoleSeenAt.Add(holeLasts) <= now) {
				h.HoleFrom, h.HoleSeenAt = h.StreamedTo, now
			}
		})
	}
	return 0
}

// awaitOthers lets the sources that are replaying reach a date, so that their commits come first and no repo sees a gap.
func (s *stream) awaitOthers(date actor.Time) {
	began := s.l.clock.now()
	for _, other := range s.l.streams {
		for other != s && other.date.Load() < date && s.l.clock.now() < max(began, other.movedAt.Load()).Add(replayPatience) {
			if sub := other.sub.Load(); sub != nil && (*sub).Current() || !syncx.Sleep(s.l.ctx, replayPoll) {
				break
			}
		}
	}
}
