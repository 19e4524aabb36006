package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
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

// awaitDate waits, early in a lead, if rev seems to be from the future and no server has given
// the date yet. On a node that has just started with a slow clock, every sound commit seems so.
func (l *Leader) awaitDate(rev atp.Rev) {
	const patience, poll = 20 * time.Second, 100 * time.Millisecond
	wall := &l.env.Wall
	for wall.Heard().IsZero() && rev.Time().Sub(wall.Now()) > actor.MaxFuture && time.Since(l.clock.at) < patience {
		if !syncx.Sleep(l.ctx, poll) {
			return
		}
	}
}

// dateChange gives apps the date. If rev disagrees with this machine's, a node that has just started first hears the servers.
func (l *Leader) dateChange(rev atp.Rev) time.Time {
	const poll = 20 * time.Millisecond
	wall := &l.env.Wall
	for l.env.AskingDate.Load() && wall.Heard().IsZero() && rev.Time().Sub(wall.Agreed()).Abs() > clock.Tolerance && syncx.Sleep(l.ctx, poll) {
	}
	return wall.Fine()
}

// noteClock keeps the header's reading fresh. That costs a write only if the date has been set.
func (l *Leader) noteClock() {
	const noticeable = 1000 // ms
	w, set := l.world(), false
	l.log.Locked(func(h *store.Header) {
		h.Clock, set = w.Now, max(h.Ahead-w.Ahead, w.Ahead-h.Ahead) > noticeable
	})
	if set {
		l.log.Note(func(h *store.Header) { h.Ahead = w.Ahead })
	}
}
