package shard

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// The whole shard waits a little for a source that has a gap. One that keeps doing so beside a sound relay holds up only its own frames.

// Faults less than faultMemory apart are one run.
const faultMemory = time.Minute

// faults is what has lately gone wrong with a stream.
type faults struct {
	lostAt, lostAgainAt actor.Moment
	ownGapAt            actor.Moment // the last gap that the shard did not share
}

func (s *stream) hasSoundPeer() bool {
	now := s.l.clock.now()
	return slices.ContainsFunc(s.l.streams, func(other *stream) bool {
		sub := other.sub.Load()
		return other != s && !other.source.IsHost && other.faults.lostAgainAt.Load().Add(faultMemory) <= now && sub != nil && ((*sub).Current() || other.isHeldUp())
	})
}

// isHeldUp reports whether the stream has frames that the shard has just kept waiting, as for another's gap. That is no fault of its own.
func (s *stream) isHeldUp() bool {
	const lately = 2 * time.Second
	return time.Since(s.l.Directory.HeldUntil()) < lately && (!s.oldest().IsZero() || s.l.clock.now() < s.movedAt.Load().Add(lately))
}

func (s *stream) noteLoss() {
	l, f, now := s.l, &s.faults, s.l.clock.now()
	again := now < f.lostAt.Load().Add(faultMemory)
	if f.lostAt.Store(now); again {
		f.lostAgainAt.Store(now)
	}
	if !again || !s.hasSoundPeer() {
		l.suspectLoss()
		return
	}
	f.ownGapAt.Store(now)
	l.log.Note(func(h *store.Header) { h.GapAt, h.Clock = max(h.GapAt, now), max(h.Clock, now) }) // A successor shares it.
	l.oweSweep()
}

func (r *repo) afterGap(gap actor.Time, ev *verify.Event) {
	if gap != 0 && ev.Rev > r.Rev {
		r.AfterGap(r.l.world(), gap)
	}
}
