package changelog

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store"
)

// past is one load of a repo as it was at a position of the log.
type past struct {
	head  Part
	place actor.InLog
	// loaded is set if it had a copy then, and whole if that can still be read.
	loaded, whole bool
	// bare is set if the account had no copy then, of this load or another.
	bare bool
	// readable is false if it was hidden or purged then, or if it is lost.
	readable bool
	// lost is set if it may have been readable then, but damage or an erasure has put its records out of reach.
	lost bool
	// erasedAt is the position of a later purge whose entries have been removed, or 0.
	erasedAt uint64

	// Its records are those of the copy, if any, with each of undos applied in turn.
	copy  uint64
	undos []undo
}

// undo takes back later changes: the one in a run, or else some small ones.
type undo struct {
	run uint64
	ops map[string]*rawOp // the oldest op at each path
}

// pastOf looks a repo up, and follows its entries back to a position.
func (r *reader) pastOf(load store.Load, at uint64) (*past, error) {
	s, err := r.copies.State(load.DID)
	if err != nil {
		return nil, err
	}
	p := &past{place: s.InLog, head: Part{Kind: app.Snapshot, DID: load.DID, Rev: s.Rev, Status: s.Status, Handle: s.Handle, Host: s.Host, returns: load.Returned && !r.History}}
	loaded := s.Loaded() && s.InLog.Load == load.Number
	if loaded {
		p.copy = s.Copy
	}
	damaged, erased := loaded && s.Damaged, false
	var next Entry // the oldest after at
	for p.place.Last > at {
		e, found, err := r.entryAt(p.place.Last)
		if err != nil {
			return nil, err
		} else if !found {
			return nil, fmt.Errorf("%w: the change log lacks an entry of %s", store.ErrCorrupt, load.DID)
		} else if e.form == formUnloaded { // It changed nothing.
			p.place.Last = e.before.Last
			continue
		}
		if r.Numbered && e.part.Kind == app.Identity {
			p.head.Handle = "" // An earlier reading may have given this slot another handle. That entry brings the present one.
		}
		loaded = e.before.Load == load.Number && e.part.Since != 0 && e.form != formErased && e.form != formUnsure
		damaged = damaged || e.form == formUnsure && e.before.Load == load.Number
		if p.place, erased, next = e.before, e.form == formErased, e; erased {
			p.place.Last, p.erasedAt = at, e.At // What came before is unknown, so it counts as changed.
		}
		if !loaded {
			continue
		}
		p.head.Rev = e.part.Since
		if err := p.takeBack(&e); err != nil {
			return nil, err
		}
	}
	if p.place.Hidden > at {
		p.place.Hidden, p.place.Reason = 0, ""
	}
	p.bare = next.At == 0 && !s.Loaded() || next.At != 0 && next.part.Since == 0
	p.loaded, p.whole = loaded, loaded && !damaged
	p.lost = p.place.Hidden == 0 && damaged || erased && (p.place.Hidden == 0 || p.place.Load != load.Number)
	p.readable = p.place.Hidden == 0 && p.whole && (!r.History || s.Status != actor.Erased)
	if p.head.Status = ""; p.place.Hidden != 0 || !loaded && !damaged {
		p.head.Status, err = r.reasonAt(p.place, &next)
	}
	p.head.Active = p.head.Status == ""
	return p, err
}

// reasonAt returns why a load could not be shown at a place, which next follows unless it is zero.
// It asks the log alone, since the repo's state may say something else at each reading.
func (r *reader) reasonAt(place actor.InLog, next *Entry) (string, error) {
	if place.Reason != "" {
		return place.Reason, nil
	} else if next.form == formErased {
		return next.part.Status, nil
	}
	last, _, err := r.entryAt(place.Last) // Before format 4 only that entry said why.
	return cmp.Or(last.part.Status, actor.Deactivated), err
}

// takeBack adds an entry that is older than those before it.
func (p *past) takeBack(e *Entry) error {
	if e.run != 0 {
		p.undos = append(p.undos, undo{run: e.run})
		return nil
	}
	if n := len(p.undos); n == 0 || p.undos[n-1].run != 0 {
		p.undos = append(p.undos, undo{ops: map[string]*rawOp{}})
	}
	ops := p.undos[len(p.undos)-1].ops
	for op, err := range decodeOps(e.part.ops) {
		if err != nil {
			return err
		}
		ops[string(op.path)] = &rawOp{action: op.action, path: bytes.Clone(op.path), firstSeen: op.firstSeen, old: side{bytes.Clone(op.old.cid), bytes.Clone(op.old.record), bytes.Clone(op.old.odd)}}
	}
	return nil
}

// records yields those of a repo's records that the page is to go on with, as creates.
func (r *reader) records(p *past) opSeq {
	from := r.Page.Path
	return func(yield func(*rawOp, error) bool) {
		for _, paths := range r.Filter.Collections.Ranges(from) {
			records := storedRecords(r.copies, p.copy, paths)
			for _, u := range p.undos {
				records = undone(records, u.pull(r.view, paths.Lo), paths.Hi)
			}
			for op, err := range records {
				if !yield(op, err) || err != nil {
					return
				}
			}
		}
	}
}

func storedRecords(copies *store.Copies, copyID uint64, r collections.Range) opSeq {
	return func(yield func(*rawOp, error) bool) {
		op := &rawOp{action: atp.Create}
		for s, err := range copies.Records(copyID, r.Lo, r.Hi) {
			if op.path, op.now, op.firstSeen = s.Path, (side{record: s.Record}), s.FirstSeen; s.Codec != atp.CodecCBOR || len(s.Record) == 0 {
				cid, odd := s.CID()
				op.now.cid, op.now.odd = cid[:], []byte(odd)
			}
			if !yield(op, err) {
				return
			}
		}
	}
}

func (u undo) pull(v store.View, from string) pullOps {
	if u.run != 0 {
		return pullRun(v, u.run, from)
	}
	paths := slices.Sorted(maps.Keys(u.ops))
	i, _ := slices.BinarySearch(paths, from)
	return func() (*rawOp, error) {
		if i++; i > len(paths) {
			return nil, nil
		}
		return u.ops[paths[i-1]], nil
	}
}

// undone yields records as they were before some ops, as far as the path hi.
func undone(records opSeq, next pullOps, hi string) opSeq {
	return func(yield func(*rawOp, error) bool) {
		op, failure := next()
		was := &rawOp{action: atp.Create}
		// restore takes back the ops while they are due, and reports whether to go on.
		restore := func(due func() bool) bool {
			for ; op != nil && due(); op, failure = next() {
				if was.path, was.now, was.firstSeen = op.path, op.old, op.firstSeen; op.action != atp.Create && !yield(was, nil) {
					return false
				}
			}
			if failure != nil {
				yield(nil, failure)
			}
			return failure == nil
		}
		for record, err := range records {
			if err != nil {
				yield(nil, err)
				return
			}
			if !restore(func() bool { return bytes.Compare(op.path, record.path) < 0 }) {
				return
			}
			if (op == nil || !bytes.Equal(op.path, record.path)) && !yield(record, nil) {
				return
			}
		}
		restore(func() bool { return hi == "" || string(op.path) < hi })
	}
}
