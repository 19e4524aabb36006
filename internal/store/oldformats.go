package store

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

// readOldState reads a state's row of format 1, 2 or 3. Each added to the end of the last.
func readOldState(c *codec.Codec, s *actor.State) actor.OldRow {
	old := actor.OldRow{Format: 1}
	codec.Flags(c, &s.Known, &s.Behind, &s.Review, &s.Check, &s.Forced, &s.Seeded, &s.TellStatus, &s.TellIdentity, &s.Damaged, &old.Upstream, new(bool))
	codec.Numbers(c, &s.ID, &s.Apps, &s.Asked, &s.Answered, &s.Distrusted)
	codec.Numbers(c, &s.Rev, &s.Seen, &s.Hint, &s.Tried)
	codec.Numbers(c, &s.Copy, &s.Stage)
	codec.Numbers(c, &s.Records, &s.Rows, &s.DirectorySeq, &s.Inbox, &s.InboxBytes)
	codec.Numbers(c, &s.VerifiedAt, &s.ResolvedAt, &s.FetchedAt, &s.LookupAt, &s.CheckAt, &s.PollAt, &s.HintAt, &s.FetchAt, &s.RetryAt)
	codec.Numbers(c, &s.LookupFailures, &s.Strikes, &s.ParkFailures)
	codec.Numbers(c, &s.Origin)
	codec.Numbers(c, &s.Class)
	codec.Texts(c, &s.Skipped)
	codec.Texts(c, &s.Status, &s.Problem, &s.Host, &s.Handle)
	codec.Texts(c, &s.Key)
	codec.Link(c, &s.Root)
	codec.Texts(c, &s.Commit)
	codec.Flags(c, &s.Claimed, new(bool), &s.Probed)
	codec.Numbers(c, &s.HintHead)
	codec.Numbers(c, &s.FailingSince, &s.RestUntil)
	codec.Numbers(c, &s.Relapses)
	codec.Numbers(c, &s.ChangedAt, &s.AnnouncedAt)
	codec.Texts(c, &old.Logged, &old.Retired)
	codec.Flags(c, &old.Explained, &old.Urgent)
	codec.Texts(c, &old.Relay, &s.Heard)
	codec.Numbers(c, &s.Disputes, &s.Refusals)
	codec.Numbers(c, &s.DisputedAt)
	codec.Numbers(c, &s.RefusedRev)
	if len(c.In) == 0 {
		return old
	}
	old.Format = 2
	codec.Numbers(c, &s.InLog.Load, &s.InLog.Had)
	codec.Numbers(c, &s.InLog.Last, &s.InLog.Hidden)
	codec.Texts(c, &s.InLog.HadNot)
	codec.Flags(c, &s.Counted)
	codec.Numbers(c, &s.Unkept)
	codec.Numbers(c, &s.AnnouncedFor)
	codec.Flags(c, &s.Withdraw)
	codec.Texts(c, &s.Filters)
	codec.Flags(c, &s.Hidden, &s.HostHidden, &old.Unchosen)
	codec.Texts(c, &old.Beneath)
	codec.Numbers(c, &s.ErasedAs)
	if len(c.In) == 0 {
		return old
	}
	old.Format = 3
	codec.Numbers(c, &s.InLog.Streamed, &s.InLog.Ahead)
	codec.Flags(c, &old.Unsure, &old.SaidDeleted, new(bool), new(bool), &s.InLog.Untold, &s.InLog.Retold, &old.Own, &s.InLog.HasStatus)
	codec.Numbers(c, &s.Omissions, &old.CheckStrikes)
	codec.Numbers(c, &s.OperatedAt)
	codec.Texts(c, new(actor.Marks), &old.Unplaced, &old.LastKey)
	codec.Flags(c, &old.Disavowed, &s.InLog.Forgotten, &old.Outdone, &s.Tracked, new(bool), new(bool), &old.Doubted)
	codec.Numbers(c, &s.Rival)
	codec.Numbers(c, &old.LackedAt)
	return old
}

// Format3Log is what formats 2 and 3 kept of a log's last restore: the backup's cluster, and its head. It is only read.
type Format3Log struct {
	Former uint32 `cbor:"11,keyasint,omitempty"`
	Backup uint64 `cbor:"12,keyasint,omitempty"`
}

// Format3Consumer is what they had in place of [Consumer.Loss]. Format 2 also had the keys 8, 9 and 11.
type Format3Consumer struct {
	Rewound    time.Duration `cbor:"7,keyasint,omitempty"`
	Restored   bool          `cbor:"10,keyasint,omitempty"`
	AckInDoubt bool          `cbor:"32,keyasint,omitempty"`
}
