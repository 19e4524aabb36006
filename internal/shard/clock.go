package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// shardClock is what the repos' stored deadlines are set by. It starts at the date,
// or where the last leader's stopped if that is later, and from then on only counts
// the time that passes. So no wait grows when a machine's clock is put back, or when
// the lead moves from a node whose clock is fast.
type shardClock struct {
	start actor.Time
	at    time.Time
}

func startClock(date time.Time, h store.Header) shardClock {
	return shardClock{max(actor.At(date), h.Clock), time.Now()}
}

func (c shardClock) now() actor.Time { return c.start.Add(time.Since(c.at)) }

// noteClock keeps the header's reading fresh. That costs a write only if the date has been set.
func (l *Leader) noteClock() {
	const noticeable = 1000 // ms
	w, set := l.world(), false
	l.log.locked(func(h *store.Header, _ *appSet) {
		h.Clock, set = w.Now, max(h.Ahead-w.Ahead, w.Ahead-h.Ahead) > noticeable
	})
	if set {
		l.log.note(func(h *store.Header) { h.Ahead = w.Ahead })
	}
}
