package store

import (
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
)

// codec reads or writes a row field by field, so that one list of the fields
// serves both ways. Fields past the end of a row read as zero: a later format
// may add fields at the end without a migration.
type codec struct {
	in, out         []byte
	writing, failed bool
}

func (c *codec) readUint() uint64 {
	n, size := binary.Uvarint(c.in)
	if size <= 0 {
		c.failed, c.in = c.failed || len(c.in) > 0, nil
		return 0
	}
	c.in = c.in[size:]
	return n
}

func (c *codec) readBytes() []byte { return c.read(c.readUint()) }

func (c *codec) read(n uint64) (b []byte) {
	if n > uint64(len(c.in)) {
		c.failed, c.in = true, nil
		return nil
	}
	b, c.in = c.in[:n], c.in[n:]
	return b
}

func numbers[T ~uint8 | ~uint32 | ~uint64 | ~int64](c *codec, fields ...*T) {
	for _, f := range fields {
		if c.writing {
			c.out = binary.AppendUvarint(c.out, uint64(*f))
		} else {
			*f = T(c.readUint())
		}
	}
}

func texts[T ~string](c *codec, fields ...*T) {
	for _, f := range fields {
		if c.writing {
			c.out = append(binary.AppendUvarint(c.out, uint64(len(*f))), *f...)
		} else {
			*f = T(c.readBytes())
		}
	}
}

func flags(c *codec, fields ...*bool) {
	var bits uint64
	for i, f := range fields {
		if *f {
			bits |= 1 << i
		}
	}
	numbers(c, &bits)
	for i, f := range fields {
		if !c.writing {
			*f = bits&(1<<i) != 0
		}
	}
}

func link(c *codec, f *atp.CID) {
	switch {
	case !c.writing:
		copy(f[:], c.readBytes())
	case f.IsZero():
		c.out = append(c.out, 0)
	default:
		c.out = append(append(c.out, byte(len(f))), f[:]...)
	}
}

// state is the stored format of a repo's state. Only ever add to its end.
func (c *codec) state(s *actor.State) {
	if c.format3(s); !c.writing && len(c.in) == 0 && s.InLog.Hidden != 0 {
		s.InLog.Reason = s.Status
	} else {
		texts(c, &s.InLog.Reason)
	}
}

func (c *codec) format3(s *actor.State) {
	flags(c, &s.Known, &s.Behind, &s.Review, &s.Check, &s.Forced, &s.Seeded, &s.TellStatus, &s.TellIdentity, &s.Damaged, &s.Upstream, new(bool))
	numbers(c, &s.ID, &s.Apps, &s.Asked, &s.Answered, &s.Distrusted)
	numbers(c, &s.Rev, &s.Seen, &s.Hint, &s.Tried)
	numbers(c, &s.Copy, &s.Stage)
	numbers(c, &s.Records, &s.Rows, &s.DirectorySeq, &s.Inbox, &s.InboxBytes)
	numbers(c, &s.VerifiedAt, &s.ResolvedAt, &s.FetchedAt, &s.LookupAt, &s.CheckAt, &s.PollAt, &s.HintAt, &s.FetchAt, &s.RetryAt)
	numbers(c, &s.LookupFailures, &s.Strikes, &s.ParkFailures)
	numbers(c, &s.Origin)
	numbers(c, &s.Class)
	texts(c, &s.Skipped)
	texts(c, &s.Status, &s.Problem, &s.Host, &s.Handle)
	texts(c, &s.Key)
	link(c, &s.Root)
	texts(c, &s.Commit)
	flags(c, &s.Claimed, &s.Polled, &s.Probed)
	numbers(c, &s.HintHead)
	numbers(c, &s.FailingSince, &s.RestUntil)
	numbers(c, &s.Relapses)
	numbers(c, &s.ChangedAt, &s.AnnouncedAt)
	texts(c, &s.Logged, &s.Retired)
	flags(c, &s.Explained, &s.Urgent)
	texts(c, &s.Relay, &s.Heard)
	numbers(c, &s.Disputes, &s.Refusals)
	numbers(c, &s.DisputedAt)
	numbers(c, &s.RefusedRev)
	if !c.writing && len(c.in) == 0 {
		s.AdoptFormat1()
		s.AdoptChoice(false)
		return
	}
	numbers(c, &s.InLog.Load, &s.InLog.Had)
	numbers(c, &s.InLog.Last, &s.InLog.Hidden)
	texts(c, &s.InLog.HadNot)
	flags(c, &s.Counted)
	numbers(c, &s.Unkept)
	numbers(c, &s.AnnouncedFor)
	flags(c, &s.Withdraw)
	texts(c, &s.Filters)
	var unchosen bool
	flags(c, &s.Hidden, &s.HostHidden, &unchosen)
	texts(c, &s.Beneath)
	numbers(c, &s.ErasedAs)
	if !c.writing && len(c.in) == 0 {
		s.AdoptFormat2()
		s.AdoptChoice(unchosen)
		return
	}
	numbers(c, &s.InLog.Streamed, &s.InLog.Ahead)
	flags(c, &s.Unsure, &s.SaidDeleted, &s.Shown, &s.Twice, &s.InLog.Untold, &s.InLog.Retold, &s.Own, &s.InLog.HasStatus)
	numbers(c, &s.Omissions, &s.CheckStrikes)
	numbers(c, &s.OperatedAt)
	texts(c, &s.Displaced, &s.Unplaced, &s.LastKey)
	flags(c, &s.Disavowed, &s.InLog.Forgotten, &s.Outdone, &s.Tracked, &s.Shunned, &s.Aged, &s.Doubted)
	numbers(c, &s.Rival)
	numbers(c, &s.LackedAt)
}
