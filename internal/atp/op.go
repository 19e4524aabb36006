package atp

import "time"

// Micros is a date in Unix microseconds, of at most [MicrosBytes]. Zero means none.
type Micros uint64

// MicrosBytes last until the year 4253.
const MicrosBytes = 7

// MicrosAt returns the nearest date that is not none.
func MicrosAt(t time.Time) Micros { return Micros(min(max(t.UnixMicro(), 1), 1<<(8*MicrosBytes)-1)) }

// MicrosFrom reads what Append has written at the start of b.
func MicrosFrom(b []byte) (m Micros) {
	for _, c := range b[:MicrosBytes] {
		m = m<<8 | Micros(c)
	}
	return m
}

// Append appends its bytes, the highest first.
func (m Micros) Append(dst []byte) []byte {
	return append(dst, byte(m>>48), byte(m>>40), byte(m>>32), byte(m>>24), byte(m>>16), byte(m>>8), byte(m))
}

// Time returns the date in UTC, or the zero time for none.
func (m Micros) Time() time.Time {
	if m == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(m)).UTC()
}

// Entry is one record of a repo.
type Entry struct {
	Path   string // "collection/key"
	CID    CID
	Record Record
	// FirstSeen is when the mirror applied the commit that created it. A record that was loaded has none.
	FirstSeen Micros `cbor:",omitempty"` // from version.Eighth
	Odd       OddCID `cbor:",omitempty"` // from version.Seventh
}

// CIDText returns the text form of its true CID.
func (e Entry) CIDText() string { return string(e.Odd.AppendTextOr(nil, &e.CID)) }

// Refused reports whether the record's content is not taken. Record is then empty, but not nil.
func (e Entry) Refused() bool { return e.Record.StandsFor(e.CID) }

// Action says what an Op did. The zero value is no action.
type Action uint8

// The three actions.
const (
	Create Action = iota + 1
	Update
	Delete
)

// String returns the action's name on the wire.
func (a Action) String() string {
	switch a {
	case Create:
		return "create"
	case Update:
		return "update"
	case Delete:
		return "delete"
	}
	return "unknown"
}

// Op is a change to one record.
type Op struct {
	Action Action
	Path   string // "collection/key"
	CID    CID    // of the new record; none on delete
	Prev   CID    // of the old record; none on create
	Record Record // the new record; nil on delete
	Old    Record // the old record; nil on create
	// FirstSeen is as in [Entry]. An update keeps it, so it is the old record's too.
	FirstSeen Micros

	Odd, OddPrev OddCID
}

// Entry returns the new record.
func (o Op) Entry() Entry { return Entry{o.Path, o.CID, o.Record, o.FirstSeen, o.Odd} }

// OldEntry returns the old record.
func (o Op) OldEntry() Entry { return Entry{o.Path, o.Prev, o.Old, o.FirstSeen, o.OddPrev} }

// Refused is as in [Entry], for the new record.
func (o Op) Refused() bool { return o.Record.StandsFor(o.CID) }

// Collection returns the first part of the path.
func (o Op) Collection() string {
	collection, _ := SplitPath(o.Path)
	return collection
}

// RKey returns the second part of the path.
func (o Op) RKey() string {
	_, rkey := SplitPath(o.Path)
	return rkey
}
