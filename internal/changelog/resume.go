package changelog

import (
	"time"

	"github.com/larkfeed/atmirror/internal/app"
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

const (
	// reviewing is added to the upTo of a notice that grants nothing, and names the loads after that number, as far as its loads.
	reviewing = AllLoads + 1
	// reviewedAtOnce is how many those are, since no page ends among them.
	reviewedAtOnce = 512
)

// review has the consumer told of the hidden accounts whose turn is past. It may have been sent their return.
func (c *consumer) review(u Update) {
	ack, last := c.ack.Position, u.Header.Changes.Loads
	if c.Own == nil {
		last = min(last, ack.Loads)
	} else if ack.Own != 0 && ack.Own != c.Own.Head {
		return // Nothing says which hidings its backlog of format 1 has.
	}
	for after := uint32(0); after < last; after += reviewedAtOnce {
		putNotice(u, Entry{consumer: c.ID, upTo: reviewing + after, loads: min(after+reviewedAtOnce, last), found: max(ack.Log, c.Began)})
	}
}

func (r *reader) takeReview(e *Entry) error {
	if !r.resumed() || r.Next.Stale != 0 { // It has started again, or has its repos replaced.
		return nil
	} else if r.view.Reader == nil {
		return errNeedsStore
	}
	loads, err := r.view.Loads(r.log, e.upTo-reviewing, e.loads, reviewedAtOnce)
	if err != nil {
		return err
	}
	for _, load := range loads {
		if r.work += repoWork; r.Filter.wantsRepo(load.DID) {
			if err := r.retellHiding(load, e.found, e.At); err != nil {
				return err
			}
		}
	}
	return nil
}

// retellHiding leaves out a hiding since the ack, which the log has just told.
func (r *reader) retellHiding(load store.Load, acked, at uint64) error {
	p, err := r.pastOf(load, at)
	if err != nil || p.place.Hidden == 0 || p.place.Hidden > acked || p.place.Load != load.Number || load.Number > r.Next.Loads && !r.hadInFormat1(p.place) {
		return err
	}
	mark, err := r.lastMark(load.Number, at)
	if err != nil {
		return err
	} else if !p.loaded || mark.Withheld || r.neverShown(p.place) {
		return r.sendHiding(p.head, at)
	}
	p.head.Kind, p.head.Since = app.Status, p.head.Rev
	return r.send(p.head, at, decodeOps(nil), fromRow)
}
