package changelog

import (
	"errors"
	"math"
)

// Positions are times, so a log that has lost its end soon passes the positions that it had given out there. Each
// leader therefore begins with a notice of the head that it found. No position lies between the two, unless writes were lost.

// ErrRewound stops a consumer at such a position, and one that has none to show after a disk was trusted.
var ErrRewound = errors.New("trust-disk may have given up writes that this consumer was sent")

// everyone is the consumer of that notice.
const everyone = math.MaxUint32

func noteGap(u Update) {
	log := &u.Header.Changes
	e := Entry{form: formNotice, end: log.Bytes, consumer: everyone, found: log.Head}
	e.At = Tick(log, u.Now)
	u.PutChange(e.At, e.append(nil))
}

// inGap reports whether the reader stands before such a notice, and past the head that it names.
// One that began "now" has its first position from another shard.
func (r *reader) inGap(e *Entry) bool {
	return e.form == formNotice && e.consumer == everyone && r.Consumer.ID != 0 && r.Next.Log > e.found && r.Next.Log != r.Consumer.Began
}

// lostSlots is more than a reader can have used in writes that were given up, their shifts included.
const lostSlots = 64 * unackedSlots

// DoubtAcks notes that a disk was trusted at some time, so that acks may have gone back together with the log. A repeat does nothing.
func (cs *Consumers) DoubtAcks(u Update, trusted uint64) {
	for _, c := range cs.byName {
		if c.Began > trusted || c.Trusted >= trusted {
			continue
		}
		if c.givesOutSlots() {
			c.SlotShift += lostSlots
		}
		c.Trusted, c.AckInDoubt = trusted, true
		u.PutConsumer(c.Consumer)
		notify(u, c.ID, 0)
	}
}

// cameFromDoubtedAck reports whether the reader went on from its ack before the shard had heard of the trust.
func (r *reader) cameFromDoubtedAck() bool {
	return r.Consumer.AckInDoubt && r.Connection.FromAck && r.Connection.Opened > r.Consumer.Trusted
}
