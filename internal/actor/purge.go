package actor

import "github.com/larkfeed/atmirror/internal/atp"

// NeedsPurge reports whether records are held that must go, or consumers have yet to hear of an erasure.
func (s *State) NeedsPurge() bool {
	return s.Loaded() && isGone(s.Status) || s.Status == Erased && s.TellStatus
}

// Purged leaves a tombstone with the last revision.
func (r *Repo) Purged() {
	r.Root, r.Commit, r.Skipped = atp.CID{}, "", ""
	r.Filters, r.Withdraw, r.Standing, r.Rival = "", false, Unconfirmed, 0
	r.DeniedAt, r.PollAt = 0, 0
	r.Seen, r.FetchAt = 0, 0
	r.dropHint()
	r.endFailures()
	r.Behind, r.Forced, r.TellIdentity, r.ParkFailures, r.Problem = false, false, false, 0, ""
	r.TellStatus = false // The purge carried it.
	if r.Damaged {
		r.Damaged, r.Problem = false, "the copy was damaged when it was purged, so an app's state may be wrong"
	}
}
