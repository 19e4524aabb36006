package changelog

import (
	"errors"
	"math"

	"github.com/larkfeed/atmirror/internal/store"
)

// Positions are times, so a log that has lost its end soon passes the positions that it had given out there. Each
// leader therefore begins with a notice of the head that it found. No position lies between the two, unless writes were lost.

// ErrRewound stops a consumer at such a position, and one that has none to show after a disk was trusted.
var ErrRewound = errors.New("trust-disk or a recovery may have given up writes that this consumer was sent")

// everyone is the consumer of that notice.
const everyone = math.MaxUint32

func noteGap(u Update) { noteGapAfter(u, u.Header.Changes.Head) }

func noteGapAfter(u Update, found uint64) {
	log := &u.Header.Changes
	e := Entry{form: formNotice, end: log.Bytes, consumer: everyone, found: found}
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

// DoubtAcks notes that a disk was trusted at some time, so that acks and whole consumers may have gone back together
// with the log. One that began since may be such a consumer, which has come back. A repeat does nothing.
func (cs *Consumers) DoubtAcks(u Update, trusted uint64) { cs.doubtAcks(u, trusted, lostSlots) }

func (cs *Consumers) doubtAcks(u Update, trusted, lostSlots uint64) {
	if u.Header.Changes.Trusted >= trusted {
		return
	}
	u.Header.Changes.Trusted = trusted
	u.Header.LogFloor += lostSlots
	for _, c := range cs.byName {
		if c.givesOutSlots() {
			cs.shift(u, c, lostSlots)
		}
		c.AckInDoubt = true
		u.PutConsumer(c.Consumer)
		notify(u, c.ID, 0)
	}
}

// ErrAckDoubted ends a connection that began without a cursor. Its client may have one by now, and then goes on.
var ErrAckDoubted = errors.New("a disk has been trusted, so connect again")

// checkAck stops a reader that went on from its ack before the shard had heard of the trust.
func (r *reader) checkAck() error {
	switch {
	case !r.Consumer.AckInDoubt || !r.Connection.FromAck:
		return nil
	case r.Connection.Opened > r.log.Trusted && !r.FromEmpty:
		return ErrRewound
	}
	return ErrAckDoubted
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
