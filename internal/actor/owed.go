package actor

import "time"

// triesToGiveUp are spread over RetryCap.
const triesToGiveUp = 8

// Owed reports whether the state shows that the repo's host may have something which the mirror has not, and is about to get.
func (s *State) Owed(w World) bool {
	switch {
	case s.Removed() || !s.Known && !s.Tracked && s.Rev == 0:
		return false
	case s.needsLookup() || s.Check && s.Host != "" && s.CheckAt <= w.Now.Add(RetryCap):
		return true
	case !s.Active():
		return s.awaitsCopy() || s.NeedsPurge() || s.NeedsWithdrawal() || s.ReplayDue()
	}
	return s.outOfStep() && s.Host != "" || s.Loaded() && (s.Hint > s.Rev || s.Seen > s.Rev || s.Skipped != "")
}

// KeepsFailing reports whether what is owed has been tried in vain, and has had its turn again since the host came up.
// A directory that is down does not count, since that says nothing of one repo.
func (r *Repo) KeepsFailing(w World, hostUpSince Time) bool {
	failed := max(r.Strikes, r.CheckFailures, r.Refusals) >= triesToGiveUp || r.Parked() ||
		r.LookupFailures >= triesToGiveUp && (r.isWeb() || r.ResolvedAt != 0 && w.exportIsUp())
	return failed && hostUpSince.Add(RetryCap+time.Minute) <= w.Now
}
