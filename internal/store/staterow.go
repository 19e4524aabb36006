package store

import (
	"bytes"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

// stateMark starts a state's row. It is a zero in two bytes, which no row of an earlier format can start with.
const stateMark = "\x80\x00"

// stateRow reads or writes a repo's state. Most fields of most states are zero, so each has a bit that says
// whether it follows. A byte of such bits comes before every eight fields. Those past the end of a row are zero.
type stateRow struct {
	codec.Codec
	bits, bit byte // the byte that was read, and the next field's place in it
	bitsAt    int  // where it was written
}

// fields is the stored format. Only ever add to its end.
func (c *stateRow) fields(s *actor.State) {
	c.flags(&s.Known, &s.Behind, &s.Review, &s.Check, &s.Forced, &s.Seeded, &s.TellStatus, &s.TellIdentity, &s.Damaged, &s.Claimed, &s.Probed,
		&s.Counted, &s.Withdraw, &s.Hidden, &s.HostHidden, &s.Tracked, &s.Tombstoned,
		&s.InLog.Untold, &s.InLog.Retold, &s.InLog.HasStatus, &s.InLog.Forgotten)
	someNumbers(c, &s.ID, &s.Apps, &s.Asked, &s.Answered, &s.Distrusted, &s.ErasedAs, &s.InLog.Load, &s.InLog.Had)
	someNumbers(c, &s.Rev, &s.Seen, &s.Hint, &s.Tried, &s.RefusedRev, &s.InLog.Streamed, &s.InLog.Ahead)
	someNumbers(c, &s.Copy, &s.Stage, &s.InLog.Last, &s.InLog.Hidden)
	someNumbers(c, &s.Records, &s.Unkept, &s.Rows, &s.DirectorySeq, &s.Inbox, &s.InboxBytes)
	someNumbers(c, &s.VerifiedAt, &s.OperatedAt, &s.ChangedAt, &s.ResolvedAt, &s.AnnouncedAt, &s.AnnouncedFor, &s.DeniedAt, &s.DisputedAt,
		&s.FetchedAt, &s.FailingSince, &s.RestUntil, &s.LookupAt, &s.CheckAt, &s.PollAt, &s.HintAt, &s.FetchAt, &s.RetryAt)
	someNumbers(c, &s.LookupFailures, &s.CheckFailures, &s.ParkFailures, &s.Strikes, &s.Relapses, &s.Disputes, &s.Refusals, &s.Omissions)
	someNumbers(c, &s.HintHead, &s.Rival)
	someNumbers(c, &s.Origin)
	someNumbers(c, &s.Class)
	someNumbers(c, &s.Standing)
	someNumbers(c, &s.Witnesses)
	someTexts(c, &s.Status, &s.Said, &s.Heard, &s.InLog.Reason, &s.Problem, &s.ListedBy, &s.Host, &s.Handle)
	someTexts(c, &s.Skipped, &s.InLog.HadNot)
	someTexts(c, &s.FormerKeys, &s.FormerHosts, &s.Unplaced)
	someTexts(c, &s.Takedowns)
	someTexts(c, &s.Filters)
	someTexts(c, &s.Key)
	if c.has(s.Root != atp.CID{}) {
		codec.Link(&c.Codec, &s.Root)
	}
	c.commit(s)
	seventh := !c.Writing || s.RefusedRecords != 0 || s.FirstSeenSum != 0
	if seventh || s.Hosted || s.TakenDownAt != 0 || s.ActivatedOn != 0 { // from version.Sixth
		c.flags(&s.Hosted)
		someNumbers(c, &s.TakenDownAt, &s.ActivatedOn)
	}
	if seventh {
		someNumbers(c, &s.RefusedRecords)
		someNumbers(c, &s.FirstSeenSum)
	}
}

// A usual commit's block ends with its root between these.
const beforeRoot, afterRoot = "\x64data\xd8\x2a\x58\x25\x00", "\x64prev\xf6\x67version\x03"

// commit leaves that end out, since the row has the root already.
func (c *stateRow) commit(s *actor.State) {
	start, usual := "", false
	if cut := len(s.Commit) - len(beforeRoot) - len(s.Root) - len(afterRoot); cut >= 0 {
		end := append(append(append(make([]byte, 0, 64), beforeRoot...), s.Root[:]...), afterRoot...)
		start, usual = s.Commit[:cut], s.Commit[cut:] == string(end)
	}
	switch {
	case !c.has(usual):
		someTexts(c, &s.Commit)
	case c.Writing:
		codec.Texts(&c.Codec, &start)
	default:
		s.Commit = string(c.ReadBytes()) + beforeRoot + string(s.Root[:]) + afterRoot
	}
}

// has writes whether the next field is set, or reads that.
func (c *stateRow) has(set bool) bool {
	if c.bit <<= 1; c.bit == 0 {
		c.nextBits()
	}
	if !c.Writing {
		return c.bits&c.bit != 0
	} else if set {
		c.Out[c.bitsAt] |= c.bit
	}
	return set
}

func (c *stateRow) nextBits() {
	switch c.bit, c.bits = 1, 0; {
	case c.Writing:
		c.bitsAt, c.Out = len(c.Out), append(c.Out, 0)
	case len(c.In) > 0:
		c.bits, c.In = c.In[0], c.In[1:]
	}
}

func (c *stateRow) flags(fields ...*bool) {
	for _, f := range fields {
		if c.has(*f) && !c.Writing {
			*f = true
		}
	}
}

func someNumbers[T ~uint8 | ~uint32 | ~uint64 | ~int64](c *stateRow, fields ...*T) {
	for _, f := range fields {
		if c.has(*f != 0) {
			codec.Numbers(&c.Codec, f)
		}
	}
}

func someTexts[T ~string](c *stateRow, fields ...*T) {
	for _, f := range fields {
		if c.has(*f != "") {
			codec.Texts(&c.Codec, f)
		}
	}
}

func encodeState(s *actor.State) []byte {
	c := stateRow{Codec: codec.Codec{Writing: true, Out: append(make([]byte, 0, 512), stateMark...)}}
	c.fields(s)
	return c.Out
}

func DecodeState(value []byte, s *actor.State) error {
	rest, current := bytes.CutPrefix(value, []byte(stateMark))
	c := stateRow{Codec: codec.Codec{In: rest}}
	if *s = (actor.State{}); current {
		c.fields(s)
	} else {
		s.Adopt(readOldState(&c.Codec, s))
	}
	if c.Failed {
		return fmt.Errorf("%w: repo state", ErrCorrupt)
	}
	return nil
}
