package store

import "github.com/larkfeed/atmirror/internal/actor"

// oldState reads a state's row of format 1, 2 or 3. Each added to the end of the last.
func (c *codec) oldState(s *actor.State) actor.OldRow {
	old := actor.OldRow{Format: 1}
	flags(c, &s.Known, &s.Behind, &s.Review, &s.Check, &s.Forced, &s.Seeded, &s.TellStatus, &s.TellIdentity, &s.Damaged, &old.Upstream, new(bool))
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
	flags(c, &s.Claimed, new(bool), &s.Probed)
	numbers(c, &s.HintHead)
	numbers(c, &s.FailingSince, &s.RestUntil)
	numbers(c, &s.Relapses)
	numbers(c, &s.ChangedAt, &s.AnnouncedAt)
	texts(c, &old.Logged, &old.Retired)
	flags(c, &old.Explained, &old.Urgent)
	texts(c, &old.Relay, &s.Heard)
	numbers(c, &s.Disputes, &s.Refusals)
	numbers(c, &s.DisputedAt)
	numbers(c, &s.RefusedRev)
	if len(c.in) == 0 {
		return old
	}
	old.Format = 2
	numbers(c, &s.InLog.Load, &s.InLog.Had)
	numbers(c, &s.InLog.Last, &s.InLog.Hidden)
	texts(c, &s.InLog.HadNot)
	flags(c, &s.Counted)
	numbers(c, &s.Unkept)
	numbers(c, &s.AnnouncedFor)
	flags(c, &s.Withdraw)
	texts(c, &s.Filters)
	flags(c, &s.Hidden, &s.HostHidden, &old.Unchosen)
	texts(c, &old.Beneath)
	numbers(c, &s.ErasedAs)
	if len(c.in) == 0 {
		return old
	}
	old.Format = 3
	numbers(c, &s.InLog.Streamed, &s.InLog.Ahead)
	flags(c, &old.Unsure, &old.SaidDeleted, new(bool), new(bool), &s.InLog.Untold, &s.InLog.Retold, &old.Own, &s.InLog.HasStatus)
	numbers(c, &s.Omissions, &old.CheckStrikes)
	numbers(c, &s.OperatedAt)
	texts(c, new(actor.Marks), &old.Unplaced, &old.LastKey)
	flags(c, &old.Disavowed, &s.InLog.Forgotten, &old.Outdone, &s.Tracked, new(bool), new(bool), &old.Doubted)
	numbers(c, &s.Rival)
	numbers(c, &old.LackedAt)
	return old
}
