package changelog

import (
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// A consumer that an operator has resumed may have been sent anything in the time that a restore took back. So it is told of each hidden
// account, whether or not this log has sent it that one. And it may have deleted an account which has returned since. The
// mirror then sees only a hiding that ends, since the host denies the deletion, so such a repo is sent again whole.

// lostTimeRepeats is how long after a resume a hiding may be a relay's repeat of the lost time.
const lostTimeRepeats = 72 * time.Hour

func (r *reader) resumed() bool { return r.Consumer.Resumed != 0 }

// mayHaveForgotten reports whether an entry ends a hiding that the consumer may know as a deletion.
func (r *reader) mayHaveForgotten(e *Entry) bool {
	hidden := e.before.Hidden
	return r.resumed() && e.part.Active && hidden != 0 && hidden < r.Consumer.Resumed+uint64(lostTimeRepeats.Microseconds())
}

// sendAgain sends a repo that is not withheld, if it can be read.
func (r *reader) sendAgain(load store.Load, at uint64) error {
	p, err := r.pastOf(load, at)
	switch {
	case err != nil:
		return err
	case !p.readable && r.Page.Path != "":
		return ErrInterrupted
	case !p.readable:
		return nil
	case r.Replace:
		p.head.Kind = Replace
	}
	r.work += repoWork
	return r.send(p.head, at, r.records(p), fromCopy)
}
