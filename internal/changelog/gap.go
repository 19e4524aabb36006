package changelog

import (
	"errors"
	"math"
)

// Positions are times, so a log that has lost its end soon passes the positions that it had given out there. Each
// leader therefore begins with a notice of the head that it found. No position lies between the two, unless writes were lost.

// ErrRewound stops a consumer at such a position.
var ErrRewound = errors.New("the mirror has lost writes that this consumer was sent, as it can through trust-disk")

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
