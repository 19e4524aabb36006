package changelog

import "github.com/larkfeed/atmirror/internal/store"

// A backup cannot know what was given out after it, nor by other restores. All that they share is the date.
// So once a mirror has been restored, no slot is given out before its time, and each shift goes to the present.

// idsPerPosition is how many slots a microsecond has, over all shards. They pass 2^53 in the year 2112.
const idsPerPosition = 2

// SlotAt returns the first shifted slot that a position does not permit.
func (e Era) SlotAt(position uint64) uint64 {
	return (position + e.Ahead) * idsPerPosition / uint64(e.DatedShards)
}

// Permitting returns a position that permits all shifted slots below one.
func (e Era) Permitting(slot uint64) uint64 {
	return max(slot*uint64(e.DatedShards)/idsPerPosition, e.Ahead) - e.Ahead + 1
}

// shift moves a consumer's slots past all that have been given out, which are permitted, or at most used beyond its ack.
func (cs *Consumers) shift(u Update, c *consumer, used uint64) {
	next := c.ack.Position.NextSlot()
	if cs.era.DatedShards == 0 {
		c.SlotShift = max(c.SlotShift+used, c.Permitted-min(c.Permitted, next))
		return
	}
	now := cs.era.SlotAt(max(u.Header.Changes.Head, PositionAt(u.Now)))
	c.SlotShift = max(c.SlotShift+1, now-min(now, next))
}

// Wish is a reader's, to give out more slots.
type Wish struct {
	Name       string
	Connection store.Connection
	Shift      uint64
	// AtLeast is an earlier answer plus the time since. It keeps a log that is ahead of the leader's clock moving.
	AtLeast uint64
	// Acked is a slot that the saved ack has reached. Below is the shifted slot to be permitted. Slots that keep to the date need neither.
	Acked, Below uint64
}

// Unasked returns the shifted slot below which the reader needs no permit, unless slots keep to the date.
func (w Wish) Unasked() uint64 { return w.Acked + w.Shift + unackedSlots }

// Permit returns the position up to which a reader may give out slots, or notes the wish's Below. Every later shift goes past those.
func (cs *Consumers) Permit(u Update, w Wish) (uint64, error) {
	switch c := cs.byName[w.Name]; {
	case c == nil || c.Dropped != 0:
		return 0, ErrUnknownConsumer
	case c.Holder != w.Connection:
		return 0, ErrTakenOver
	case c.SlotShift != w.Shift:
		return 0, errRenumbered
	case cs.era.DatedShards == 0:
		c.Permitted = max(c.Permitted, w.Below)
		u.PutConsumer(c.Consumer)
	}
	u.Header.Changes.Head = max(u.Header.Changes.Head, w.AtLeast)
	return Tick(&u.Header.Changes, u.Now), nil
}
