package atmirror

import (
	"iter"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Op is a change to one record.
type Op struct {
	Action Action
	Path   string // "collection/key"
	CID    CID    // of the new record; none on delete
	Prev   CID    // of the old record; none on create
	Record Record // the new record; nil on delete
	Old    Record // the old record; nil on create
	// FirstSeen is when the mirror applied the commit that created the record, to the microsecond. An update keeps it, and a
	// delete has that of the deleted record. It is zero for a record that came in a snapshot, and not in a commit.
	FirstSeen time.Time
}

func opOf(o atp.Op) Op {
	return Op{Action(o.Action), o.Path, CID(o.CID), CID(o.Prev), Record(o.Record), Record(o.Old), o.FirstSeen.Time()}
}

// Refused reports whether the mirror has refused the new record's content, as it does one over 1 MiB.
// Record is then empty, and so is Old in the op that replaces it. If the record's CID has another length than a [CID], that has a hash of it.
func (o Op) Refused() bool { return atp.Record(o.Record).StandsFor(atp.CID(o.CID)) }

// Collection returns the first part of the path.
func (o Op) Collection() string { return atp.Op{Path: o.Path}.Collection() }

// RKey returns the second part of the path.
func (o Op) RKey() string { return atp.Op{Path: o.Path}.RKey() }

// Action says what an [Op] did.
type Action uint8

// The actions.
const (
	Create Action = Action(atp.Create)
	Update Action = Action(atp.Update)
	Delete Action = Action(atp.Delete)
)

// String returns "create", "update" or "delete".
func (a Action) String() string { return atp.Action(a).String() }

// Entry is a stored record.
type Entry struct {
	Path   string // "collection/key"
	CID    CID
	Record Record
	// FirstSeen is as in [Op].
	FirstSeen time.Time
}

// Refused is as in [Op].
func (e Entry) Refused() bool { return atp.Record(e.Record).StandsFor(atp.CID(e.CID)) }

func entryOf(e atp.Entry) Entry {
	return Entry{e.Path, CID(e.CID), Record(e.Record), e.FirstSeen.Time()}
}

// Record is a record's DAG-CBOR block, exactly as its author stored it. It may hold anything.
//
// The accessors find one value without decoding the rest, and report false if it is absent, has
// another type or cannot be reached. A path names map keys from the top down, as in
// r.Text("subject", "uri"). An empty path means r itself, which suits the results of Field, Fields and Items.
type Record []byte

// Type returns the record's $type, or "".
func (r Record) Type() string { return atp.Record(r).Type() }

// Text returns the text at path. Text that is not UTF-8 counts as absent.
func (r Record) Text(path ...string) (string, bool) { return atp.Record(r).Text(path...) }

// TextBytes is Text without the copy.
func (r Record) TextBytes(path ...string) ([]byte, bool) { return atp.Record(r).TextBytes(path...) }

// Bytes returns the byte string at path, without copying it.
func (r Record) Bytes(path ...string) ([]byte, bool) { return atp.Record(r).Bytes(path...) }

// Int returns the integer at path.
func (r Record) Int(path ...string) (int64, bool) { return atp.Record(r).Int(path...) }

// Float returns the number at path, be it a float or an integer.
func (r Record) Float(path ...string) (float64, bool) { return atp.Record(r).Float(path...) }

// Bool returns the boolean at path.
func (r Record) Bool(path ...string) (value, ok bool) { return atp.Record(r).Bool(path...) }

// Link returns the link at path.
func (r Record) Link(path ...string) (CID, bool) {
	cid, ok := atp.Record(r).Link(path...)
	return CID(cid), ok
}

// Field returns the value at path, of any type, for use with the other accessors.
func (r Record) Field(path ...string) (Record, bool) {
	field, ok := atp.Record(r).Field(path...)
	return Record(field), ok
}

// Items yields the elements of the array at path, or nothing.
func (r Record) Items(path ...string) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		atp.Record(r).Items(path...)(func(item atp.Record) bool { return yield(Record(item)) })
	}
}

// Fields yields the names and values of the map at path, or nothing. A name is not copied, and need not be UTF-8.
// With Items it walks a record of any lexicon. Bound the depth of such a walk, since each level reads all that is below it.
func (r Record) Fields(path ...string) iter.Seq2[[]byte, Record] {
	return func(yield func([]byte, Record) bool) {
		atp.Record(r).Fields(path...)(func(name []byte, value atp.Record) bool { return yield(name, Record(value)) })
	}
}

// AppendJSON appends the record's JSON form. It refuses a record that is outside the
// protocol's data model, and then returns dst at its old length.
func (r Record) AppendJSON(dst []byte) ([]byte, error) { return atp.Record(r).AppendJSON(dst) }

// CID is the hash that names a record or a commit. The zero value means none.
type CID [36]byte

// IsZero reports whether c is none.
func (c CID) IsZero() bool { return atp.CID(c).IsZero() }

// Valid reports whether c is a version 1 CID with a one-byte codec and a SHA-256 digest.
func (c CID) Valid() bool { return atp.CID(c).Valid() }

// Codec says what kind of block c names: 0x71 for a record or a commit, and 0x55 for a blob.
func (c CID) Codec() byte { return atp.CID(c).Codec() }

// String returns the text form, such as "bafyrei...", or "" for none.
func (c CID) String() string { return atp.CID(c).String() }

// AppendText appends what String returns. It never fails.
func (c CID) AppendText(dst []byte) ([]byte, error) { return atp.CID(c).AppendText(dst) }

// MarshalText implements [encoding.TextMarshaler].
func (c CID) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText implements [encoding.TextUnmarshaler]. Empty text gives none.
func (c *CID) UnmarshalText(text []byte) error { return (*atp.CID)(c).UnmarshalText(text) }

// Rev is a repo's revision: the value of a TID. Revs order as their text does. Zero means none.
type Rev uint64

// ParseRev reads a TID, such as a revision or most record keys.
func ParseRev(tid string) (Rev, error) {
	rev, err := atp.ParseRev(tid)
	return Rev(rev), err
}

// Time returns the moment that the revision claims.
func (r Rev) Time() time.Time { return atp.Rev(r).Time() }

// String returns the TID, or "" for none.
func (r Rev) String() string { return atp.Rev(r).String() }

// AppendText appends what String returns. It never fails.
func (r Rev) AppendText(dst []byte) ([]byte, error) { return atp.Rev(r).AppendText(dst) }

// MarshalText implements [encoding.TextMarshaler].
func (r Rev) MarshalText() ([]byte, error) { return r.AppendText(nil) }

// UnmarshalText implements [encoding.TextUnmarshaler]. Empty text gives none.
func (r *Rev) UnmarshalText(text []byte) error { return (*atp.Rev)(r).UnmarshalText(text) }
