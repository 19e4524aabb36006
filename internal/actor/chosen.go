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
