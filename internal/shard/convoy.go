package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

// convoyFrames take about a millisecond to check.
const convoyFrames = 8

// convoy takes a stream's frames to their repos, and checks them on the way, a
// few to a turn. A turn for each frame would put each to sleep and wake it on
// another core. Many convoys are checked at once, but they arrive in order.
type convoy struct {
	l      *Leader
	frames []convoyed
	ahead  chan struct{} // closed once the last convoy has arrived
}

type convoyed struct {
	ev      *verify.Event
	key     verify.Key // empty if the checks are left to the repo's queue
	arrived time.Time
	message
}

func (c *convoy) add(ev *verify.Event, o outlook, arrived time.Time, m message) {
	if ev.Kind != verify.KindCommit || ev.Rev <= o.rev {
		o.key = ""
	}
	if c.frames == nil {
		c.frames = make([]convoyed, 0, convoyFrames)
	}
	if c.frames = append(c.frames, convoyed{ev, o.key, arrived, m}); len(c.frames) == convoyFrames {
		c.leave()
	}
}

// leave sends off the frames that have been added.
func (c *convoy) leave() {
	if len(c.frames) == 0 {
		return
	}
	l, frames, ahead, arrived := c.l, c.frames, c.ahead, make(chan struct{})
	c.frames, c.ahead = nil, arrived
	l.wg.Go(func() {
		defer close(arrived)
		growStack(false)
		l.env.Pacer.turns.take(frames[0].arrived, func() {
			for _, f := range frames {
				if f.key != "" && l.ctx.Err() == nil {
					f.ev.Prepare(f.key)
				}
			}
		})
		if ahead != nil {
			<-ahead
		}
		for _, f := range frames {
			l.send(f.ev.DID, f.message)
		}
	})
}
