package actor

import "time"

// A mirror of chosen repos reads no export, and may list no host. So each repo is polled, and its DID looked up, by the clock.

// lookUpEvery leaves a minute of PollEvery for finding the repos that are due.
const lookUpEvery = PollEvery - time.Minute

// IdentityIsOld reports whether a chosen repo's DID is due for a lookup that nothing else has asked for.
func (r *Repo) IdentityIsOld(w World) bool {
	return w.Chosen && !r.ignores(w) && r.Origin != Unresolved && !r.LookingUp && r.ResolvedAt.Add(lookUpEvery) <= w.Now
}

// LacksPoll reports whether nothing will have a chosen repo's host asked, as when the mirror was of the whole network before.
func (r *Repo) LacksPoll(w World) bool {
	return w.Chosen && !r.ignores(w) && (r.Rev != 0 || !r.Active()) && r.Host != "" && r.PollAt == 0 && !r.Check
}

// PlanPoll makes up for that.
func (r *Repo) PlanPoll(w World) {
	if r.LacksPoll(w) {
		r.PollAt = w.Now
	}
}

// IsLeftOver reports whether a repo that nobody chose still waits for its host, or counts on hearing
// of a takedown, from when the mirror was of the whole network.
func (r *Repo) IsLeftOver(w World) bool {
	return r.unchosen(w) && (r.Known || r.Check || r.Relay != "" && !r.Upstream)
}

// DropLeftOver ends that wait. Call it before every event. The repo's events are ignored from
// now on, so it also drops all that would spare the repo a question if the mirror is widened again.
func (r *Repo) DropLeftOver(w World) {
	if !r.IsLeftOver(w) {
		return
	}
	r.callOff()
	r.Seeded, r.Review = false, r.Inbox > 0
	r.Probed, r.Strikes, r.Disputes, r.Refusals = false, 0, 0, 0
	if !r.Upstream {
		r.Relay = ""
	}
	if r.isWeb() {
		r.distrust(w) // No export will bring it up to date.
	}
}

// AdoptChoice takes a repo of format 1 or 2, which did not note who had asked for a first load. So each that is due counts as
// chosen, as does one whose DID did not resolve. unchosen is format 2's mark on a state that was made only to hide the account.
func (s *State) AdoptChoice(unchosen bool) {
	awaitsDID := s.Class <= Hot && s.Origin == Resolved && (s.Key == "" || s.Host == "")
	s.Tracked = s.Rev == 0 && !unchosen && (s.Known || awaitsDID)
}
