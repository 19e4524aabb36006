package atp

// Entry is one record of a repo.
type Entry struct {
	Path   string // "collection/key"
	CID    CID
	Record Record
	Odd    OddCID `cbor:",omitempty"` // from version.Seventh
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

	Odd, OddPrev OddCID
}

// Entry returns the new record.
func (o Op) Entry() Entry { return Entry{o.Path, o.CID, o.Record, o.Odd} }

// OldEntry returns the old record.
func (o Op) OldEntry() Entry { return Entry{o.Path, o.Prev, o.Old, o.OddPrev} }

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
