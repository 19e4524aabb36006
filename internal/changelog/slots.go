package changelog

import (
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// Slots are counted as items are made, so a second reading that lacks a repo gives its slots to others.
// Whatever takes a repo out of reach therefore shifts all slots past any that a reader can have used.

// errRenumbered stops a reader that has the slots from before that.
var errRenumbered = fmt.Errorf("%w: a repo was erased or damaged, so the items have new numbers", ErrInterrupted)

// Renumber goes with each write that changes what a second reading of the log up to a position would give.
func (cs *Consumers) Renumber(u Update, upTo uint64) {
	for _, c := range cs.byName {
		if p := c.ack.Position; c.givesOutSlots() && p.Log < upTo && !p.lapsed(u.Header.Changes, c.Consumer) {
			cs.shift(u, c, unackedSlots)
			u.PutConsumer(c.Consumer)
		}
	}
}

// NoteLoad must see each change of a repo's place. An account's new load number takes away the turn of its last one,
// which a resumed consumer may have been sent and not have acked. With [store.Consumer.EveryLoad] the turn stays.
func (cs *Consumers) NoteLoad(u Update, was, is actor.InLog) {
	if was.Load == 0 || was.Load == is.Load {
		return
	}
	for _, c := range cs.byName {
		p := c.ack.Position
		if c.givesOutSlots() && c.Resumed != 0 && !c.EveryLoad && was.Load <= c.Granted && (p.Loads < was.Load || p.StaleLoads == 0) && !p.lapsed(u.Header.Changes, c.Consumer) {
			cs.shift(u, c, unackedSlots)
			u.PutConsumer(c.Consumer)
		}
	}
}

// takeOver voids the acks of all earlier connections, which would move the next one past what this one has
// begun to repeat. It stops their readers too, so that one which a late opening has ousted opens again.
func (c *consumer) takeOver(u Update) store.Connection {
	c.Holder = store.Connection{Opened: Tick(&u.Header.Changes, u.Now), FromAck: true}
	u.PutConsumer(c.Consumer)
	notify(u, c.ID, 0)
	return c.Holder
}

// givesOutSlots is true of any consumer of format 1, which did not say.
func (c *consumer) givesOutSlots() bool { return c.Numbered || c.Own != nil }

// checkSlots compares the consumer that a reader began with to the stored one.
func (r *reader) checkSlots(began store.Consumer) error {
	if r.Numbered && began.SlotShift != r.Consumer.SlotShift {
		return errRenumbered
	}
	return nil
}
