package verify

import (
	"errors"
	"io"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Event is a stream message. Nothing in it is signed. It aliases its frame, and is not safe for
// concurrent use.
type Event struct {
	Kind     Kind
	Seq      atp.Seq
	DID      string
	Rev      atp.Rev // #commit and #sync
	Since    atp.Rev // #commit; none on a repo's first, and on all commits of some hosts
	PrevData atp.CID // #commit; none on a repo's first, and from lax hosts
	Blocks   []byte  // #commit and #sync: a CAR
	Active   bool    // #account
	Status   string  // #account; may be empty, and is "unknown" if it is not a short word
	Handle   string  // #identity; empty unless valid
	Date     int64   // #identity and #account: its time in Unix milliseconds, or 0

	ops       []byte   // still encoded, so that bad ops cannot hide a signed commit
	commitCID *atp.CID // #commit
	chainErr  error    // why since or prevData is unusable
	commit    Commit   // once Commit has succeeded
	ahead     *ahead   // once Prepare has run
}

// field is a bit for each field of a message that we read.
type field uint16

const (
	fieldSeq field = 1 << iota
	fieldDID
	fieldRev
	fieldBlocks
	fieldCommit
	fieldOps
	fieldSince
	fieldPrevData
	fieldActive
	fieldStatus
	fieldHandle
	fieldTime
)

// fieldsOf says which fields each kind has. Any other is skipped.
var fieldsOf = [...]struct{ required, optional field }{
	KindCommit:   {fieldSeq | fieldDID | fieldRev | fieldBlocks | fieldCommit, fieldOps | fieldSince | fieldPrevData},
	KindSync:     {fieldSeq | fieldDID | fieldRev | fieldBlocks, 0},
	KindIdentity: {fieldSeq | fieldDID, fieldHandle | fieldTime},
	KindAccount:  {fieldSeq | fieldDID | fieldActive, fieldStatus | fieldTime},
}

func (k Kind) field(name []byte) (f field) {
	switch string(name) {
	case "seq":
		f = fieldSeq
	case "rev":
		f = fieldRev
	case "blocks":
		f = fieldBlocks
	case "commit":
		f = fieldCommit
	case "ops":
		f = fieldOps
	case "since":
		f = fieldSince
	case "prevData":
		f = fieldPrevData
	case "active":
		f = fieldActive
	case "status":
		f = fieldStatus
	case "handle":
		f = fieldHandle
	case "time":
		f = fieldTime
	case k.didField():
		f = fieldDID
	}
	return f & (fieldsOf[k].required | fieldsOf[k].optional)
}

// ParseEvent parses a frame and checks its size and the syntax of its DID and revision.
// For #info, errors and unknown kinds only Kind and Seq are set; Peek gives the rest.
func ParseEvent(frame []byte) (*Event, error) {
	if len(frame) > MaxFrameBytes {
		return nil, flaw.Limit("frame is larger than %d bytes", MaxFrameBytes)
	}
	in := dagcbor.NewReader(frame)
	e := &Event{Kind: readKind(&in)}
	if !e.Kind.aboutRepo() {
		h, err := Peek(frame)
		if err != nil {
			return nil, err
		}
		e.Seq = h.Seq
		return e, nil
	}
	var seen field
	for n := in.Len(dagcbor.Map); n > 0 && in.Err() == nil; n-- {
		f := e.Kind.field(in.Text())
		if seen&f != 0 {
			return nil, flaw.Malformed("%s frame repeats a field", e.Kind)
		}
		seen |= f
		e.read(f, &in)
	}
	switch required := fieldsOf[e.Kind].required; {
	case in.End() != nil:
		return nil, flaw.Malformed("%s frame: %w", e.Kind, in.Err())
	case seen&required != required || e.Seq == 0:
		return nil, flaw.Malformed("%s frame lacks a valid seq or another required field", e.Kind)
	case !atp.ValidDID(e.DID):
		return nil, flaw.Malformed("%.80q is not a DID", e.DID)
	case required&fieldRev != 0 && e.Rev == 0:
		return nil, flaw.Malformed("rev of %s frame is not a TID", e.Kind)
	case e.Kind == KindSync && len(e.Blocks) > MaxSyncBlocksBytes:
		return nil, flaw.Limit("blocks of #sync are larger than %d bytes", MaxSyncBlocksBytes)
	}
	return e, nil
}

func (e *Event) read(f field, in *dagcbor.Reader) {
	if f&fieldsOf[e.Kind].optional != 0 && in.Null() {
		return
	}
	var ok bool
	switch f {
	case fieldSeq:
		e.Seq = readSeq(in)
	case fieldDID:
		e.DID = string(in.Text())
	case fieldRev:
		e.Rev, _ = atp.RevFromText(in.Text())
	case fieldBlocks:
		e.Blocks = in.Bytes()
	case fieldCommit:
		e.commitCID = (*atp.CID)(in.Link())
	case fieldOps:
		e.ops = in.Skip()
	case fieldSince:
		text, isText := atp.Record(in.Skip()).TextBytes()
		if e.Since, ok = atp.RevFromText(text); !ok && (!isText || len(text) > 0) {
			e.chainErr = flaw.Malformed("since is not a TID")
		}
	case fieldPrevData:
		if e.PrevData, ok = atp.Record(in.Skip()).Link(); !ok {
			e.chainErr = flaw.Malformed("prevData is not a link")
		}
	case fieldActive:
		e.Active = in.Bool()
	case fieldStatus:
		// The set is open, but the value is stored and shown, so it gets a record key's alphabet.
		const maxStatusBytes = 64
		if e.Status, _ = atp.Record(in.Skip()).Text(); len(e.Status) > maxStatusBytes || e.Status != "" && !atp.ValidRecordKey(e.Status) {
			e.Status = "unknown"
		}
	case fieldHandle:
		if handle, _ := atp.Record(in.Skip()).Text(); atp.ValidHandle(handle) {
			e.Handle = handle
		}
	case fieldTime:
		text, _ := atp.Record(in.Skip()).Text()
		if date, err := time.Parse(time.RFC3339, text); err == nil {
			e.Date = date.UnixMilli()
		}
	default:
		in.Skip()
	}
}

// Follows reports whether a #commit says that it comes right after a revision, which has the
// given tree. It says so by since or, failing that, by prevData.
func (e *Event) Follows(rev atp.Rev, root atp.CID) bool {
	return e.Since == rev || e.Since == 0 && e.PrevData == root
}

// Commit returns the commit that a #commit or #sync carries; its signature is still to be checked.
// It succeeds whenever that block is sound and is the one announced, even if ops or other blocks
// are bad. A #sync may announce another revision than the signed one, as after a migration.
func (e *Event) Commit() (Commit, error) {
	if e.commit.Block != nil {
		return e.commit, nil
	}
	blocks := car.FromBytes(e.Blocks)
	root, err := blocks.Root()
	if err != nil {
		return Commit{}, err
	}
	if e.commitCID != nil && *e.commitCID != root {
		return Commit{}, flaw.Malformed("the CAR's root is not the announced commit")
	}
	var block car.Block
	for block.CID == nil || *block.CID != root {
		if block, err = blocks.Next(MaxFrameBytes); errors.Is(err, io.EOF) {
			return Commit{}, flaw.Incomplete("commit block %s is missing", root)
		} else if err != nil {
			return Commit{}, err
		}
	}
	c, err := parseCommit(block.Data, e.DID)
	switch {
	case err != nil:
		return Commit{}, err
	case c.CID != root:
		return Commit{}, flaw.Malformed("commit block does not match its hash")
	case c.DID != e.DID:
		return Commit{}, flaw.Malformed("commit is for %.80s, not %.80s", c.DID, e.DID)
	case e.Kind == KindCommit && c.Rev != e.Rev:
		return Commit{}, flaw.Malformed("commit has rev %s, not %s", c.Rev, e.Rev)
	}
	e.commit = c
	return c, nil
}

// ClaimedOps returns a #commit's ops, unproven and without their records, or none if they are malformed.
func (e *Event) ClaimedOps() []atp.Op {
	ops, _ := readOps(e.ops)
	return ops
}
