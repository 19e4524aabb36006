package raftlog

import "fmt"

// replayed is what start-up has read of a group so far. The entries and the last state are kept
// apart until the end, because trimmed segments leave gaps that only a later state explains.
type replayed struct {
	first uint64 // the index of slots[0]
	slots []slot
	state state
	// tail is the first entry written after state, or 0. Only a torn write leaves one.
	tail uint64
}

func (r *replayed) next() uint64 { return r.first + uint64(len(r.slots)) }

func (g *Group) replay(h header, payload []byte, segment, offset uint32) {
	if g.replayed == nil {
		g.replayed = &replayed{}
	}
	r := g.replayed
	if h.kind == kindState {
		r.state, r.tail = parseState(h, payload), 0
		if end := r.state.last + 1; end < r.next() {
			r.slots = r.slots[:max(end, r.first)-r.first]
		}
		return
	}
	s := slot{term: h.Term, segment: segment, offset: offset, size: h.size}
	switch {
	case h.Index < r.first || h.Index > r.next():
		r.first, r.slots = h.Index, []slot{s}
	case h.Index < r.next() && r.slots[h.Index-r.first].term == h.Term:
		r.slots[h.Index-r.first] = s // Moved forward by trim; those after it stay.
		return
	default:
		r.slots = append(r.slots[:h.Index-r.first], s)
	}
	if r.tail == 0 {
		r.tail = h.Index
	}
}

// finishReplay leaves the group usable even if it reports that entries are missing.
func (g *Group) finishReplay() (err error) {
	r := g.replayed
	g.replayed, g.hard, g.base = nil, r.state.hard, r.state.base
	want := g.base.Index + 1
	if r.first <= want && want < r.next() {
		g.slots = r.slots[want-r.first:]
	}
	last := g.lastLocked()
	if last < r.state.last && (r.tail == 0 || last < r.tail) {
		err = fmt.Errorf("group %d lacks entries %d to %d: %w", g.id, last+1, r.state.last, ErrDamaged)
		// The record of a trim may be what was lost. The log can start again at any committed entry.
		if len(r.slots) > 0 && want < r.first && r.first <= g.hard.Commit {
			g.base, g.slots = Position{r.slots[0].term, r.first}, r.slots[1:]
		}
		last = g.lastLocked()
		g.hard.Commit = min(g.hard.Commit, last)
	}
	// A torn write can keep entries and lose their term. No vote in that term was ever sent.
	if term := g.positionLocked(last).Term; term > g.hard.Term {
		g.hard.Term, g.hard.Vote = term, 0
	}
	return err
}
