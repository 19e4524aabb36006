package changelog

import (
	"fmt"

	"github.com/larkfeed/atmirror/internal/store"
)

// loadsAtOnce is how many loads are listed at a time.
const loadsAtOnce = 64

// takeGrant sends the repos that a grant adds. A page ends with it.
func (r *reader) takeGrant(e *Entry) error {
	last := min(e.upTo, e.loads)
	if r.view.Reader == nil && (e.upTo == 0 || r.Next.Loads < last) {
		return errNeedsStore
	}
	for r.Next.Loads < last {
		loads, err := r.view.Loads(r.log, r.Next.Loads, last, loadsAtOnce)
		if err != nil {
			return err
		}
		for _, load := range loads {
			work := entryWork
			if r.Filter.wantsRepo(load.DID) {
				if err := r.scan(load, e); err != nil || r.Page.Path != "" {
					return err
				}
				work = repoWork
			}
			r.Next.Loads = load.Number
			if r.spend(work); r.full {
				return nil
			}
		}
		if len(loads) < loadsAtOnce {
			break
		}
	}
	r.Next.Log, r.Next.Loads, r.full = e.At, max(r.Next.Loads, e.upTo), true
	if r.Next.Loads >= e.loads {
		r.Next.Stale, r.Next.StaleLoads, r.Next.StaleBranch = 0, 0, 0
	}
	return nil
}

// scan sends a granted repo, unless the consumer has it as it is.
func (r *reader) scan(load store.Load, grant *Entry) error {
	at := grant.At
	p, err := r.pastOf(load, at)
	if err != nil {
		return err
	}
	had, stale := p.place.Load == load.Number && r.hadInFormat1(p.place), r.Next.Stale
	switch {
	case stale == 0 && had && !r.resumed():
		return nil
	case stale > allStale && p.place.Last <= stale && (had || load.Number <= r.Next.StaleLoads):
		return r.inheritMark(load.Number, at)
	case stale == 0 && r.Numbered && r.resumed() && r.Consumer.EveryLoad && p.bare && !r.replacesAll():
		// Which number was its last cannot be told once it is loaded again, and each reading must give the same slots.
		return r.giveAgain(p, load.Number, at, had || load.Number <= r.Next.StaleLoads)
	case stale == 0 && r.Next.MayHoldMore == 0 && p.place.Load != load.Number && !p.lost:
		return nil // It was purged and loaded again, so this number has no further entries.
	case (stale != 0 || r.replacesAll()) && !p.bare && load.Number < p.place.Load && p.place.Load <= grant.loads:
		return nil // Its copy replaces it at a later turn, since a recovery lasts until all of a grant's loads have had one.
	case stale == 0 && r.resumed() && !r.replacesAll():
		return r.giveAgain(p, load.Number, at, had || load.Number <= r.Next.StaleLoads)
	}
	return r.givePast(p, load.Number, at, stale != 0 || r.replacesAll())
}

// inheritMark is for a repo that a recovery leaves as the consumer has it.
func (r *reader) inheritMark(load uint32, at uint64) error {
	if !r.Consumer.Marked {
		return nil
	}
	m, err := r.view.LastMark(r.Consumer.ID, r.Next.StaleBranch, load, at)
	if m.Withheld {
		r.mark(m)
	}
	return err
}

func (r *reader) mark(m store.Mark) {
	m.Branch = r.Next.Branch
	r.Marks = append(r.Marks, m)
}

// give sends a repo as it was at a position, or withholds it.
func (r *reader) give(load store.Load, at uint64, replace bool) error {
	p, err := r.pastOf(load, at)
	if err != nil {
		return err
	}
	r.work += repoWork
	return r.givePast(p, load.Number, at, replace)
}

func (r *reader) givePast(p *past, load uint32, at uint64, replace bool) error {
	mark, err := r.lastMark(load, at)
	if err != nil {
		return err
	}
	if replace {
		p.head.Kind = Replace
	}
	// A mark here is what an earlier reading decided, which the consumer's later positions rely on.
	decided := mark.Withheld && mark.At == at
	if mark.At == at { // It may have been stored at any time since.
		r.Next.Seen = max(r.Next.Seen, r.log.Head)
	}
	switch {
	case p.readable && !decided:
		if err := r.send(p.head, at, r.records(p), fromCopy); err != nil {
			return fmt.Errorf("%s: %w", p.head.DID, err)
		}
		if mark.Withheld && r.Page.Path == "" {
			r.mark(store.Mark{Load: load, At: at})
		}
		return nil
	case r.Page.Path != "":
		return ErrInterrupted
	case p.lost && !decided:
		r.mark(store.Mark{Load: load, At: at, Withheld: true, MaybeSent: mark.MaybeSent || r.Connection.Opened > at})
	case !mark.Withheld && !r.neverShown(p.place):
		r.mark(store.Mark{Load: load, At: at, Withheld: true})
	}
	if !replace || r.neverShown(p.place) && r.Next.MayHoldMore == 0 && !r.resumed() {
		return nil
	}
	p.head.Rev, p.head.Handle, p.head.Host = 0, "", "" // The consumer is left with nothing.
	return r.send(p.head, at, decodeOps(nil), fromCopy)
}
