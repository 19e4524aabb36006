package actor

import "strings"

// Task is work that the shard's leader does without the repo's host.
type Task uint8

// The tasks.
const (
	Idle         Task = iota
	Lookup            // resolve the DID: BeginLookup, then Resolved or LookupFailed
	TellStatus        // give the apps the status, then clear State.TellStatus
	TellIdentity      // likewise
	Purge             // freeze, give the apps a delete for each record, then Purged
	ReviewInbox       // offer each stored frame to Judge in order, then Reviewed
	Replay            // freeze, give the whole repo to the apps that lack it, then Replayed
	Withdraw          // freeze, give a delete for each record to the apps that want only active accounts, then Withdrawn
)

// Next says what to do now.
func (r *Repo) Next(w World) Task {
	switch {
	case r.LookupDue() && !w.LookupQueued:
		return Lookup
	case r.Frozen || r.Parked():
		return Idle
	case r.NeedsPurge():
		return Purge
	case r.TellStatus:
		return TellStatus
	case r.NeedsWithdrawal():
		return Withdraw
	case r.TellIdentity:
		return TellIdentity
	case r.ReplayDue():
		return Replay // Before the inbox, whose first commit may park the repo at every try.
	case r.Review && (!r.blocked() || r.awaitsCopy() || r.unchosen(w) && !r.Active()):
		return ReviewInbox
	}
	return Idle
}

// NeedsReplay reports whether an app was added since the repo was loaded.
func (s *State) NeedsReplay(w World) bool { return s.Loaded() && s.Apps < w.LastApp }

// ForRepair is among State.Skipped if the apps there have waited for a repair. They may want a hidden account too. No app has this ID.
const ForRepair = 0

// ReplayDue reports whether an app that was skipped may be given the repo now.
func (s *State) ReplayDue() bool {
	return s.Loaded() && s.Skipped != "" && !s.Damaged && (s.Active() || s.Skipped.Has(ForRepair))
}

// Replayed records that all apps up to last have the repo, but for skipped.
func (r *Repo) Replayed(last uint32, skipped AppSet) {
	r.Apps, r.Skipped, r.ParkFailures = last, skipped, 0
}

// Wake ends every wait that has run out.
func (r *Repo) Wake(w World) {
	due := func(t Time) bool { return t != 0 && t <= w.Now }
	if r.HintIsDue(w) {
		r.followHint(w)
	}
	if due(r.PollAt) {
		r.pollDue(w)
	}
	lookupDue := due(r.LookupAt)
	if due(r.RetryAt) {
		r.Review = r.Inbox > 0
	}
	for _, t := range r.timers() {
		if due(*t) {
			*t = 0
		}
	}
	if lookupDue {
		r.lookupTimeCame(w)
	}
}

// Park holds the repo back after an app's failure. Nothing is skipped: the
// change is made again when the wait ends.
func (r *Repo) Park(w World, err error) {
	r.RetryAt = w.Now.Add(backoff(r.ParkFailures, RetryCap))
	r.ParkFailures = more(r.ParkFailures)
	r.explain(err.Error())
}

// explain keeps a bounded, valid copy of text that may come from outside.
func (s *State) explain(problem string) { s.Problem = Shorten(problem) }

// Shorten bounds text that may quote a stranger's record.
func Shorten(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), 300)], "?")
}
