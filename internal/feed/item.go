package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

// A log item is a head and then ops to its end. Strings and records are led by
// their length as a uvarint.
//
//	head: kind, flags, since (8), rev (8), did, status, handle, host
//	op:   flags, bytes of path shared with the op before, rest of path,
//	      [record or CID], [old record or CID]
//
// A record's CID is left out when it can be worked out again from the record.
// It would be the largest part of an op that no compression can shrink.
const (
	headActive = 1 << iota
	headHasOps
)

// An op's flags are its action, then two bits each for the new and the old side.
const (
	sideCID = 1 << iota
	sideRecord

	newShift = 2
	oldShift = 4
)

var errBadItem = errors.New("feed: damaged log item")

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

	ops []byte
}

func appendHead(dst []byte, c *app.Change, detail Detail) []byte {
	var flags byte
	if c.Active {
		flags |= headActive
	}
	if detail != Heads {
		flags |= headHasOps
	}
	dst = append(dst, byte(c.Kind), flags)
	dst = binary.BigEndian.AppendUint64(dst, uint64(c.Since))
	dst = binary.BigEndian.AppendUint64(dst, uint64(c.Rev))
	dst = appendSized(appendSized(dst, c.DID), c.Status)
	if c.Kind == app.Commit && c.Since != 0 {
		return append(dst, 0, 0)
	}
	return appendSized(appendSized(dst, c.Handle), c.Host)
}

// appendOp encodes op, given the path of the op before it in the same item.
func appendOp(dst []byte, op *atp.Op, before []byte) []byte {
	shared := atp.SharedPrefix(before, []byte(op.Path))
	at := len(dst)
	dst = binary.AppendUvarint(append(dst, 0), uint64(shared))
	dst = appendSized(dst, op.Path[shared:])
	dst, newSide := appendSide(dst, &op.CID, op.Record)
	dst, oldSide := appendSide(dst, &op.Prev, op.Old)
	dst[at] = byte(op.Action) | newSide<<newShift | oldSide<<oldShift
	return dst
}

func appendSide(dst []byte, cid *atp.CID, record atp.Record) (_ []byte, flags byte) {
	if len(record) > 0 {
		dst, flags = appendSized(dst, record), sideRecord
		if cid.Valid() && cid.Codec() == atp.CodecCBOR {
			return dst, flags
		}
	}
	if !cid.IsZero() {
		dst, flags = append(dst, cid[:]...), flags|sideCID
	}
	return dst, flags
}

func appendSized[T ~string | ~[]byte](dst []byte, s T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// DecodePart reads a log item. The result aliases it.
func DecodePart(item []byte) (Part, error) {
	d := decoder{rest: item}
	var p Part
	p.Kind = app.Kind(d.take(1)[0])
	flags := d.take(1)[0]
	p.Active, p.HasOps = flags&headActive != 0, flags&headHasOps != 0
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
	d := decoder{rest: p.ops}
	var op atp.Op
	var paths strings.Builder // Paths are cut from slabs, to save an allocation each.
	for len(d.rest) > 0 {
		flags, shared, suffix := d.take(1)[0], d.uvarint(), d.sized()
		if shared > uint64(len(op.Path)) {
			return errBadItem
		}
		size := int(shared) + len(suffix)
		if paths.Cap()-paths.Len() < size {
			paths.Reset()
			paths.Grow(size + len(d.rest)/16)
		}
		paths.WriteString(op.Path[:shared])
		paths.Write(suffix)
		op.Action, op.Path = atp.Action(flags&3), paths.String()[paths.Len()-size:]
		op.CID, op.Record = d.side(flags >> newShift)
		op.Prev, op.Old = d.side(flags >> oldShift)
		if d.err != nil {
			return d.err
		}
		fn(&op)
	}
	return nil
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
		return bytes.Repeat([]byte{0}, n)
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

func (d *decoder) side(flags byte) (cid atp.CID, record atp.Record) {
	if flags&sideRecord != 0 {
		record = d.sized()
	}
	if flags&sideCID != 0 {
		cid = atp.CID(d.take(len(cid)))
	} else if record != nil {
		cid = atp.SumCID(atp.CodecCBOR, record)
	}
	return cid, record
}
