package atp

import (
	"iter"
	"unicode/utf8"

	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
)

// Record is a record's DAG-CBOR block, exactly as its author stored it. It may hold anything.
//
// The accessors find one value without decoding the rest, and report false if it is absent, has
// another type or cannot be reached. A path names map keys from the top down, as in
// r.Text("subject", "uri"). An empty path means r itself, which suits the results of Field and Items.
type Record []byte

// StandsFor reports whether r is the empty stand-in for a refused record that has this CID: one that is too large,
// or is named by a hash that we cannot check. It keeps its place in its repo, so the tree can still be verified.
func (r Record) StandsFor(cid CID) bool {
	return len(r) == 0 && r != nil && cid != SumCID(cid.Codec(), nil)
}

// seek returns a reader at the value that path names, or a stopped one.
func (r Record) seek(path []string) dagcbor.Reader {
	in := dagcbor.NewReader(r)
	for _, name := range path {
		left := in.Len(dagcbor.Map)
		for ; left > 0 && in.Err() == nil && string(in.Text()) != name; left-- {
			in.Skip()
		}
		if left == 0 {
			in.Fail(dagcbor.ErrType)
		}
	}
	return in
}

// Type returns the record's $type, or "".
func (r Record) Type() string {
	name, _ := r.Text("$type")
	return name
}

// Text returns the text at path. Text that is not UTF-8 counts as absent.
func (r Record) Text(path ...string) (string, bool) {
	text, ok := r.TextBytes(path...)
	return string(text), ok
}

// TextBytes is Text without the copy.
func (r Record) TextBytes(path ...string) ([]byte, bool) {
	in := r.seek(path)
	text := in.Text()
	if in.Err() != nil || !utf8.Valid(text) {
		return nil, false
	}
	return text, true
}

// Bytes returns the byte string at path, without copying it.
func (r Record) Bytes(path ...string) ([]byte, bool) {
	in := r.seek(path)
	return in.Bytes(), in.Err() == nil
}

// Int returns the integer at path.
func (r Record) Int(path ...string) (int64, bool) {
	in := r.seek(path)
	return in.Int(), in.Err() == nil
}

// Float returns the number at path, be it a float or an integer: a record that was written as JSON has 4 for 4.0.
func (r Record) Float(path ...string) (float64, bool) {
	in := r.seek(path)
	if in.AtFloat() {
		return in.Float(), in.Err() == nil
	}
	return float64(in.Int()), in.Err() == nil
}

// Bool returns the boolean at path.
func (r Record) Bool(path ...string) (value, ok bool) {
	in := r.seek(path)
	return in.Bool(), in.Err() == nil
}

// Link returns the link at path.
func (r Record) Link(path ...string) (CID, bool) {
	in := r.seek(path)
	if cid := (*CID)(in.Link()); cid != nil && cid.Valid() {
		return *cid, true
	}
	return CID{}, false
}

// Field returns the value at path, of any type, for use with the other accessors.
func (r Record) Field(path ...string) (Record, bool) {
	in := r.seek(path)
	return in.Skip(), in.Err() == nil
}

// Items yields the elements of the array at path, or nothing.
func (r Record) Items(path ...string) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		in := r.seek(path)
		for range in.Len(dagcbor.Array) {
			if item := in.Skip(); in.Err() != nil || !yield(item) {
				return
			}
		}
	}
}
