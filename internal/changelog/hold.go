package changelog

import "time"

// HoldFor is how long a consumer's hold on the log lasts unless it is renewed.
const HoldFor = 2 * time.Minute

func (c *consumer) hold(u Update) {
	c.HeldUntil = PositionAt(u.Now.Add(HoldFor))
	u.PutConsumer(c.Consumer)
}

// Held returns a position after which the log must not be trimmed, or 0.
func (cs *Consumers) Held(now time.Time) (position uint64) {
	for _, c := range cs.byName {
		// A hold that a fast clock has dated does not count.
		left := TimeOf(c.HeldUntil).Sub(now)
		if at := c.ack.Position.Log; c.Dropped == 0 && left > 0 && left < 2*HoldFor && (position == 0 || at < position) {
			position = at
		}
	}
	return position
}
