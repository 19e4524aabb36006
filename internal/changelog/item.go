package changelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// An item is a head and then ops to its end. Strings and records are led by
// their length as a uvarint.
//
//	head: kind, flags, since (8), rev (8), did, status, handle, host
//	op:   flags, bytes of path shared with the op before, rest of path,
//	      [record or CID], [old record or CID], [first seen]
//
// A record's CID is left out when it can be worked out again from the record.
// It would be the largest part of an op that no compression can shrink.
const (
	headActive = 1 << iota
	headHasOps
	headSameHandle
	headLostTimes // from version.Eighth
)

// An op's flags are its action, then two bits each for the new and the old side.
const (
	sideCID = 1 << iota
	sideRecord

	newShift = 2
	oldShift = 4

	opFirstSeen = 1 << 6 // from version.Eighth
)

// partBytes is the size of ops at which a change goes on in another item: about
// 300 ordinary records. An item may pass it by one op.
const partBytes = 64 << 10

// Replace is the kind of a change whose ops create all of a repo's records, in
// place of whatever the consumer had of it.
const Replace app.Kind = 0x10

var errBadItem = fmt.Errorf("%w: an item of the change log", store.ErrCorrupt)

// Item is an encoded [Part].
type Item struct {
	_    struct{} `cbor:",toarray"`
	Data []byte
	More bool // the next item belongs to the same change
	// At is the position of the entry that it comes from, or 0 for a consumer's own log of format 1.
	At uint64
	// Slot numbers a consumer's items so that each op has a number of its own, from
	// Slot+[HeadSlots] on. A change's first item also has the numbers before that.
	Slot uint64
	// Shift must be added to a slot that is given out as an ID.
	Shift uint64
}

// HeadSlots is how many slots a change takes besides its ops.
const HeadSlots = 2

// Part is a change, or one of the consecutive pieces of a large one. Every
// piece repeats the head.
type Part struct {
	Kind       app.Kind
	DID        string
	Since, Rev atp.Rev
	Active     bool
	Status     string
	// Handle and Host are empty on commits, except a repo's first. Handle is a claim, not verified.
	Handle, Host string
	// HasOps is false when the consumer asked for heads only.
	HasOps bool
	// SameHandle marks a change of identity that is known to leave the handle as it was.
	SameHandle bool

	ops []byte
	// lostTimes marks the repair of a copy in which some records have lost their FirstSeen.
	lostTimes bool
	// returns is set if the change shows an account that may have been told as hidden or purged. No filter leaves it out.
	returns bool
}

// KindName returns the kind as the feed spells it.
func (p *Part) KindName() string {
	if p.Kind == Replace {
		return "replace"
	}
	return p.Kind.String()
}

// StatusName returns "active", or why the account is not.
func (p *Part) StatusName() string {
	switch {
	case p.Active:
		return "active"
	case p.Status == "" || p.Status == "active":
		return "inactive"
	}
	return p.Status
}

func (p *Part) appendHead(dst []byte) []byte {
	var flags byte
	if p.Active {
		flags |= headActive
	}
	if p.HasOps {
		flags |= headHasOps
	}
	if p.SameHandle {
		flags |= headSameHandle
	}
	if p.lostTimes {
		flags |= headLostTimes
	}
	dst = append(dst, byte(p.Kind), flags)
	dst = binary.BigEndian.AppendUint64(dst, uint64(p.Since))
	dst = binary.BigEndian.AppendUint64(dst, uint64(p.Rev))
	dst = appendSized(appendSized(dst, p.DID), p.Status)
	if p.Kind == app.Commit && p.Since != 0 {
		return append(dst, 0, 0)
	}
	return appendSized(appendSized(dst, p.Handle), p.Host)
}

// DecodePart reads an item's data. The result aliases it.
func DecodePart(item []byte) (Part, error) {
	d := decoder{rest: item}
	var p Part
	p.Kind = app.Kind(d.take(1)[0])
	flags := d.take(1)[0]
	p.Active, p.HasOps, p.SameHandle = flags&headActive != 0, flags&headHasOps != 0, flags&headSameHandle != 0
	p.lostTimes = flags&headLostTimes != 0
	p.Since = atp.Rev(binary.BigEndian.Uint64(d.take(8)))
	p.Rev = atp.Rev(binary.BigEndian.Uint64(d.take(8)))
	p.DID, p.Status = string(d.sized()), string(d.sized())
	p.Handle, p.Host = string(d.sized()), string(d.sized())
	p.ops = d.rest
	return p, d.err
}

// EachOp calls fn for each op in path order. The op is valid during the call;
// its records alias the item.
func (p *Part) EachOp(fn func(*atp.Op)) error {
	var op atp.Op
	var paths strings.Builder // Paths are cut from slabs, to save an allocation each.
	for raw, err := range decodeOps(p.ops) {
		if err != nil {
			return err
		}
		if paths.Cap()-paths.Len() < len(raw.path) {
			paths.Reset()
			paths.Grow(len(raw.path) + len(p.ops)/16)
		}
		paths.Write(raw.path)
		op.Action, op.Path = raw.action, paths.String()[paths.Len()-len(raw.path):]
		op.CID, op.Odd, op.Record = raw.now.fullCID(), atp.OddCID(raw.now.odd), raw.now.record
		op.Prev, op.OddPrev, op.Old = raw.old.fullCID(), atp.OddCID(raw.old.odd), raw.old.record
		op.FirstSeen = raw.firstSeen
		fn(&op)
	}
	return nil
}

// WithoutFirstSeen returns an item for a program from before version.Eighth.
func WithoutFirstSeen(item []byte) ([]byte, error) {
	p, err := DecodePart(item)
	if err != nil {
		return nil, err
	}
	dst := append(make([]byte, 0, len(item)), item[:len(item)-len(p.ops)]...)
	var last []byte
	for op, err := range decodeOps(p.ops) {
		if err != nil {
			return nil, err
		}
		op.firstSeen = 0
		dst, last = op.append(dst, last, Full), append(last[:0], op.path...)
	}
	return dst, nil
}

// rawOp is an op as it is stored: passing it on takes no hashing.
type rawOp struct {
	action    atp.Action
	path      []byte
	now, old  side
	firstSeen atp.Micros
}

// opSeq yields ops in path order, each valid until the next. After an error there is nothing more.
type opSeq = iter.Seq2[*rawOp, error]

func (op *rawOp) collection() []byte {
	collection, _, _ := bytes.Cut(op.path, []byte("/"))
	return collection
}

// side is a record before or after an op. It has a cid only if the record does not give it.
// From version.Seventh, a cid that is an alias is followed by the true one.
type side struct{ cid, record, odd []byte }

func sideOf(cid *atp.CID, odd atp.OddCID, record atp.Record) side {
	if cid.IsZero() || len(record) > 0 && cid.Valid() && cid.Codec() == atp.CodecCBOR {
		return side{record: record}
	}
	return side{cid[:], record, []byte(odd)}
}

func (s side) isAlias() bool { return len(s.cid) > 0 && s.cid[0] == atp.AliasMark }

func (s side) fullCID() atp.CID {
	switch {
	case s.cid != nil:
		return atp.CID(s.cid)
	case len(s.record) > 0:
		return atp.SumCID(atp.CodecCBOR, s.record)
	}
	return atp.CID{}
}

// append leaves the CID in place of a record that is not wanted.
func (s side) append(dst []byte, withRecord bool) (_ []byte, flags byte) {
	if len(s.record) > 0 && !withRecord {
		cid := s.fullCID()
		return append(dst, cid[:]...), sideCID
	}
	if len(s.record) > 0 || len(s.cid) == len(atp.CID{}) && atp.Record(s.record).StandsFor(atp.CID(s.cid)) {
		dst, flags = appendSized(dst, s.record), sideRecord
	}
	if s.cid != nil {
		dst, flags = append(dst, s.cid...), flags|sideCID
		if s.isAlias() {
			dst = appendSized(dst, s.odd)
		}
	}
	return dst, flags
}

// append encodes op, given the path of the op before it in the same item.
func (op *rawOp) append(dst, before []byte, detail Detail) []byte {
	shared, at := atp.SharedPrefix(before, op.path), len(dst)
	dst = binary.AppendUvarint(append(dst, 0), uint64(shared))
	dst = appendSized(dst, op.path[shared:])
	dst, newSide := op.now.append(dst, detail != Ops)
	dst, oldSide := op.old.append(dst, detail == Full)
	dst[at] = byte(op.action) | newSide<<newShift | oldSide<<oldShift
	if op.firstSeen != 0 {
		dst[at] |= opFirstSeen
		dst = op.firstSeen.Append(dst)
	}
	return dst
}

func decodeOps(ops []byte) opSeq {
	return func(yield func(*rawOp, error) bool) {
		d := decoder{rest: ops}
		for op := new(rawOp); len(d.rest) > 0; {
			if d.op(op); d.err != nil {
				yield(nil, d.err)
			} else if !yield(op, nil) {
				return
			}
		}
	}
}

func appendSized[T ~string | ~[]byte](dst []byte, s T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// decoder yields zeros after its first error, so callers check once.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) fail() { d.rest, d.err = nil, errBadItem }

func (d *decoder) take(n int) (b []byte) {
	if n > len(d.rest) {
		d.fail()
		return make([]byte, n)
	}
	b, d.rest = d.rest[:n:n], d.rest[n:]
	return b
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) sized() []byte {
	n := d.uvarint()
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	return d.take(int(n))
}

// op reads the op that follows the one in op.
func (d *decoder) op(op *rawOp) {
	flags, shared, suffix := d.take(1)[0], d.uvarint(), d.sized()
	if shared > uint64(len(op.path)) {
		d.fail()
		return
	}
	op.action, op.path = atp.Action(flags&3), append(op.path[:shared], suffix...)
	op.now, op.old = d.side(flags>>newShift), d.side(flags>>oldShift)
	if op.firstSeen = 0; flags&opFirstSeen != 0 {
		op.firstSeen = atp.MicrosFrom(d.take(atp.MicrosBytes))
	}
}

func (d *decoder) side(flags byte) (s side) {
	if flags&sideRecord != 0 {
		s.record = d.sized()
	}
	if flags&sideCID != 0 {
		if s.cid = d.take(len(atp.CID{})); s.isAlias() {
			s.odd = d.sized()
		}
	}
	return s
}
