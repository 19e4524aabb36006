package changelog

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/store"
)

// A cursor shows whether its consumer was sent writes that are lost. An ack cannot, since it goes back with the log,
// and so do whole consumers. So an operator's order that gives writes up stops every consumer that has no cursor.

// Refusals of a consumer that may have been sent lost writes.
var (
	ErrRestored = errors.New("the mirror was restored or recovered, and this consumer may have had changes that it no longer has")
	ErrRewound  = errors.New("trust-disk or an old disk may have given up writes that this consumer was sent")
	// ErrForked ends a connection from before a loss. The next one is judged by its cursor.
	ErrForked = errors.New("the shard may have lost writes, so connect again")
)

// These are more slots than a reader can have used, with its shifts, since a disk was copied and in a shard's life.
const (
	trustedSlots   = 64 * unackedSlots
	recoveredSlots = 1 << 36
)

// NotePossibleLoss notes that a disk was trusted at some time. A consumer that began since may be a lost one that has come back.
// A repeat does nothing.
func (cs *Consumers) NotePossibleLoss(u Update, trusted uint64) {
	if log := &u.Header.Changes; log.Trusted < trusted {
		log.Trusted = trusted
		cs.beginTimeline(u, log.Head)
		log.TrustNoted = log.Head
		cs.noteLoss(u, store.PossibleLoss, trustedSlots)
		cs.putAll(u)
	}
}

// beginEra follows a restore or a recovery.
func (cs *Consumers) beginEra(u Update) {
	log := &u.Header.Changes
	if log.Start == log.Head { // A salvage that has lost the log moves its head on, past positions that it never had.
		cs.beginTimeline(u, 0)
	} else {
		cs.beginTimeline(u, log.Head)
	}
	log.Era, log.LostAt, log.NamedAtLoss, log.AllNumbered = cs.era.Number(), log.Head, log.Named, false
	// Each recovery has its own range of slots. The log has been moved past those that came before its copy was made.
	ranges := uint64(cs.era.Recoveries)
	ranges -= min(u.Header.LogFloor/recoveredSlots, max(ranges, 1)-1)
	cs.noteLoss(u, store.CertainLoss, ranges*recoveredSlots)
}

func (cs *Consumers) noteLoss(u Update, loss store.Loss, slots uint64) {
	u.Header.RaiseSlotFloor(u.Header.LogFloor + slots)
	for _, c := range cs.byName {
		cs.shift(u, c, slots)
		c.Loss = max(c.Loss, loss)
	}
}

// CountErasure returns the number of a new erasure. Nodes may remember numbers that a loss has taken from the shard, and would
// take this one for done. A shard counts at most one a second, so it goes on from the date of the loss, in seconds.
func CountErasure(h *store.Header) uint32 {
	const latest = 4e9 // leaves room after a wrong date
	h.Erasures = max(h.Erasures, uint32(min(LastLoss(&h.Changes)/1e6, latest))) + 1
	return h.Erasures
}

func (cs *Consumers) putAll(u Update) {
	for _, c := range cs.byName {
		u.PutConsumer(c.Consumer)
	}
}

// refusal is for a lost position.
func refusal(log store.ChangeLog) error {
	if log.LostAt == 0 {
		return ErrRewound
	}
	return ErrRestored
}

// checkAck stops a reader that went on from its ack. One that did so after a disk was trusted, and before the shard
// heard of that, has been given cursors that look sound, so it must not come again with one.
func (r *reader) checkAck() error {
	switch {
	case r.Consumer.Loss == store.NoLoss || !r.Connection.FromAck:
		return nil
	case r.Connection.Opened > max(r.log.Trusted, r.log.LostAt) && !r.FromEmpty:
		return ErrRewound
	}
	return ErrForked
}

// NoteRewound lists a consumer as refused, until it is resumed or opens again. It is for one whose reading gave [ErrRewound].
func (cs *Consumers) NoteRewound(u Update, of store.Consumer) {
	if c := cs.byName[of.Name]; c != nil && c.ID == of.ID {
		c.setRefused(u, true)
	}
}

func (c *consumer) setRefused(u Update, refused bool) {
	if c.Refused != refused {
		c.Refused = refused
		u.PutConsumer(c.Consumer)
	}
}

// RefusesNewNames reports whether a shard may have lost consumers, which it cannot tell from new ones.
func RefusesNewNames(log store.ChangeLog) bool { return lossOf(log) != store.NoLoss }

// lossOf returns the worst that the log has had.
func lossOf(log store.ChangeLog) store.Loss {
	switch {
	case log.LostAt != 0:
		return store.CertainLoss
	case log.Trusted != 0:
		return store.PossibleLoss
	}
	return store.NoLoss
}

// One bit of an admission is flipped if it was a resume.
const (
	byDrop   = 0
	byResume = 1 << 31
)

// admit records an operator's word that a consumer of this name may be created.
func (cs *Consumers) admit(u Update, name string, by uint32) {
	if log := u.Header.Changes; RefusesNewNames(log) {
		u.PutAdmitted(name, cs.admission(log)^by)
	}
}

// admission changes with each loss, since that word may have been used in what was lost. It is never 0.
func (cs *Consumers) admission(log store.ChangeLog) uint32 {
	return cs.era.Cluster ^ uint32((log.Trusted+cs.era.Recovered)<<1)
}

// goOn lets a consumer past the losses so far.
func (c *consumer) goOn(u Update) {
	c.Loss, c.Refused = store.NoLoss, false
	c.put(u)
}
