package changelog

import (
	"fmt"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// With [Filter.ActiveOnly] a consumer holds no records of a hidden account. The first entry that
// hides the account sends a delete for each, and the next that shows it sends the repo from nothing.

// followsHiding reports whether the repo's entry before this one left it hidden.
func (e *Entry) followsHiding() bool { return e.before.Hidden != 0 && e.before.Hidden <= e.before.Last }

// concernsHiding reports whether such a consumer, if it was sent the repo, gets something other than the entry.
func (e *Entry) concernsHiding() bool {
	return e.part.Since != 0 && (e.followsHiding() || !e.part.Active && e.part.Kind != app.Purge)
}

// takeHiding deals with one of those entries.
func (r *reader) takeHiding(e *Entry, load store.Load) error {
	head := e.part
	switch {
	case head.Active:
		load.Returned = true
		return r.give(load, e.At, false)
	case !e.followsHiding():
		return r.withdraw(e, load)
	case e.form == formRepaired:
		return nil
	}
	head.Since, head.Rev = 0, 0
	return r.send(head, e.At, decodeOps(nil), fromRow)
}

// withdraw deletes the records as they were before the entry, whose own ops the consumer is not sent.
func (r *reader) withdraw(e *Entry, load store.Load) error {
	head, at := e.part, e.At
	p, err := r.pastOf(load, at)
	switch r.work += repoWork; {
	case err != nil:
		return err
	case !p.whole && r.Replace:
		return r.givePast(p, load.Number, at, true)
	case !p.whole && r.precedesResume(p.erasedAt):
		return r.sendHiding(head, at)
	case !p.whole || e.form == formUnsure:
		return fmt.Errorf("%w: it lacks the deletes of %s, which is hidden, and whose copy is damaged or erased", ErrLapsed, load.DID)
	}
	if err := p.takeBack(e); err != nil {
		return err
	}
	records := r.records(p)
	head.Kind, head.Rev = app.Withdraw, 0
	return r.send(head, at, func(yield func(*rawOp, error) bool) {
		for op, err := range records {
			if err == nil {
				op = &rawOp{action: atp.Delete, path: op.path, old: op.now, firstSeen: op.firstSeen}
			}
			if !yield(op, err) {
				return
			}
		}
	}, fromCopy)
}
