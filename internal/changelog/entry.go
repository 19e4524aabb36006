package changelog

import (
	"bytes"
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// form says what an entry is.
type form byte

const (
	formChange   form = iota // a change with its ops
	formLoad                 // a first load, whose records are in the stored copy
	formRepaired             // nothing has changed, but a damaged copy can be read again, or its records are news
	formErased               // a purge, after the repo's entries were removed
	formNotice               // word for one consumer: a grant, or that its row has changed
	formUnsure               // a change from a damaged copy, whose ops may be too few or wrong
	formUnloaded             // a status or identity of a repo without a copy
)

// These bits are stored with the form.
const (
	allNewBit   = 0x80
	returnedBit = 0x40
	someNewBit  = 0x20
	reasonBit   = 0x10
)

// Entry is one row of the log.
type Entry struct {
	At   uint64 // its position
	form form
	// newSince, unless it is 0, is the date from which the repo's records are news.
	newSince uint64
	// returned marks the first load or commit of an account that had been gone.
	returned bool
	// end is the size of the log up to and with this entry.
	end uint64

	// before is the repo's place as of the entry before, with this entry's load number.
	before actor.InLog
	// run, if set, has the ops. Otherwise they follow the head.
	run  uint64
	part Part
	// only is the collection of all the ops, if [Entry.Summarize] has found one.
	only string

	// The consumer is granted the loads up to upTo. loads was the last load at the time. See also [turnsAgain].
	consumer, upTo, loads uint32
	// found is the head before a notice for everyone.
	found uint64
}

// append encodes all but the head and the ops.
func (e *Entry) append(dst []byte) []byte {
	first := byte(e.form)
	if e.newSince != 0 {
		first |= someNewBit
	}
	if e.returned {
		first |= returnedBit
	}
	if e.before.Reason != "" {
		first |= reasonBit
	}
	dst = binary.AppendUvarint(append(dst, first), e.end)
	if e.before.Reason != "" {
		dst = appendSized(dst, e.before.Reason)
	}
	if e.newSince != 0 {
		dst = binary.AppendUvarint(dst, e.newSince)
	}
	if e.form == formNotice {
		if dst = appendUvarints(dst, uint64(e.consumer), uint64(e.upTo), uint64(e.loads)); e.consumer == everyone || e.upTo >= turnsAgain {
			dst = appendUvarints(dst, e.found)
		}
		return dst
	}
	b := e.before
	dst = appendUvarints(dst, uint64(b.Load), e.ago(b.Last), e.ago(b.Hidden), e.run, uint64(b.Had))
	return appendSized(dst, b.HadNot)
}

// ago turns an earlier position into its distance from the entry, and back. It keeps 0.
func (e *Entry) ago(n uint64) uint64 {
	if n == 0 {
		return 0
	}
	return e.At - n
}

func appendUvarints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// DecodeEntry reads a row of the log. The result aliases it.
func DecodeEntry(position uint64, row []byte) (e Entry, err error) {
	d := decoder{rest: row}
	first := d.take(1)[0]
	e.At, e.form, e.end = position, form(first&^(allNewBit|someNewBit|returnedBit|reasonBit)), d.uvarint()
	if first&reasonBit != 0 {
		e.before.Reason = string(d.sized())
	}
	if e.returned = first&returnedBit != 0; first&someNewBit != 0 {
		e.newSince = d.uvarint()
	} else if first&allNewBit != 0 { // format 2
		e.newSince = allNew
	}
	if e.form == formNotice {
		e.consumer, e.upTo, e.loads = uint32(d.uvarint()), uint32(d.uvarint()), uint32(d.uvarint())
		if e.consumer == everyone || e.upTo >= turnsAgain {
			e.found = d.uvarint()
		}
		return e, d.err
	}
	e.before.Load, e.before.Last, e.before.Hidden = uint32(d.uvarint()), e.ago(d.uvarint()), e.ago(d.uvarint())
	e.run, e.before.Had, e.before.HadNot = d.uvarint(), uint32(d.uvarint()), actor.AppSet(d.sized())
	if d.err != nil {
		return e, d.err
	}
	e.part, err = DecodePart(d.rest)
	return e, err
}

// DID returns the entry's repo, or "" if it has none.
func (e *Entry) DID() string { return e.part.DID }

// Rev is the repo's revision after the entry, or 0.
func (e *Entry) Rev() atp.Rev { return e.part.Rev }

// Load returns the load number of the entry's repo, and whether the entry says only that the repo was downloaded.
func (e *Entry) Load() (number uint32, downloaded bool) { return e.before.Load, e.form == formLoad }

// Hides reports whether the entry leaves its repo hidden or purged.
func (e *Entry) Hides() bool { return e.form != formNotice && !e.part.Active }

// Status is the repo's after the entry, if the entry tells. It is "active" for none.
func (e *Entry) Status() (status string, tells bool) {
	return e.part.StatusName(), e.form != formNotice
}

// Size is about how much of its row the entry holds on to.
func (e *Entry) Size() int { return len(e.part.ops) }

// Summarize lets many readers' filters pass over the entry without reading its ops.
func (e *Entry) Summarize() {
	var only []byte
	for op, err := range decodeOps(e.part.ops) {
		if err != nil || only != nil && !bytes.Equal(only, op.collection()) {
			return
		}
		only = bytes.Clone(op.collection())
	}
	e.only = string(only)
}

// plain reports whether the entry is a commit whose consumers follow from their positions alone.
// A repo that was withheld always has another kind of entry before its next commit.
func (e *Entry) plain() bool {
	return e.form == formChange && e.part.Kind == app.Commit && e.before.Hidden == 0 && e.run == 0 && !e.returned
}

// showsAgain reports whether a change of records is what ends a hiding.
func (e *Entry) showsAgain() bool {
	return e.part.Active && e.before.Hidden != 0 && e.changesRecords()
}

// mayLackDeletes reports whether the entry is the resync of a damaged copy.
func (e *Entry) mayLackDeletes() bool {
	return e.form == formUnsure && e.part.Kind == app.Snapshot && e.part.Since != 0
}

func (e *Entry) changesRecords() bool {
	return e.part.Kind != app.Status && e.part.Kind != app.Identity
}

// ops yields the entry's ops, at least those from a path on.
func (e *Entry) ops(v store.View, from string) opSeq {
	if e.run == 0 {
		return decodeOps(e.part.ops)
	}
	return func(yield func(*rawOp, error) bool) {
		next := pullRun(v, e.run, from)
		for op, err := next(); op != nil || err != nil; op, err = next() {
			if !yield(op, err) || err != nil {
				return
			}
		}
	}
}

// pullOps returns the next op, which is valid until the next call, or nil at the end.
type pullOps func() (*rawOp, error)

// pullRun reads a run's ops from a path on.
func pullRun(v store.View, run uint64, from string) pullOps {
	var d decoder
	var op rawOp
	next := []byte(from)
	return func() (*rawOp, error) {
		for {
			if len(d.rest) == 0 {
				last, ops, err := v.ChangeOps(run, next)
				if last == nil || err != nil {
					return nil, err
				}
				d.rest, next = ops, append(last, 0)
			}
			if d.op(&op); d.err != nil {
				return nil, d.err
			} else if string(op.path) >= from {
				return &op, nil
			}
		}
	}
}

// entryAt returns the entry at a position, and whether there is one.
func entryAt(v store.View, position uint64) (Entry, bool, error) {
	return decodeFrom(v.Change, position)
}

func decodeFrom(rowAt func(uint64) ([]byte, error), position uint64) (Entry, bool, error) {
	row, err := rowAt(position)
	if row == nil || err != nil {
		return Entry{}, false, err
	}
	e, err := DecodeEntry(position, row)
	return e, err == nil, err
}
