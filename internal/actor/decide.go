package actor

import "cmp"

// Request is what a repo needs of its turn at its host.
type Request uint8

// The requests, in the order in which a turn makes them.
const (
	NoRequest Request = iota
	Resolve           // the DID, first
	AskHost           // for the account's status
	Fetch
)

// Decision is all that follows from a repo's evidence.
type Decision struct {
	Status  string // "" shows the account, Deleted and the operator's removals purge it, and any other hides it
	Request Request
}

// Decide changes nothing. Of State.Status, the last verdict, it needs only that a
// purge is not called off, and that a hidden account keeps its status while its copy may be a thief's.
func (r *Repo) Decide(w World) Decision { return Decision{r.verdict(w), r.request(w)} }

func (r *Repo) verdict(w World) string {
	switch {
	case r.Removed():
		return r.Status
	case r.isDeleted(w):
		return Deleted
	case r.Hidden || r.HostHidden:
		return Blocked
	case r.Objection() != "":
		return r.Objection()
	case r.Tombstoned && r.LookupFailures > 0:
		return Deactivated // No lookup has confirmed the export's tombstone, or shown a recovery.
	case r.Standing.hides():
		return Desynchronized
	case r.Active() || !r.copyMayBeStolen():
		return ""
	case r.Status == Deleted:
		return Desynchronized
	}
	return r.Status
}

// Objection is the status that a host's or a relay's word gives the account, short of a purge.
func (s *State) Objection() string {
	switch {
	case s.Said == Deleted:
		return Deactivated
	case s.Takedowns.stand():
		return cmp.Or(s.Said, s.TakedownStatus())
	}
	return s.Said
}

// isDeleted takes two witnesses before records go, unless one is the directory's tombstone.
func (r *Repo) isDeleted(w World) bool {
	if r.Tombstoned && r.Key == "" && r.Host == "" || r.Said == Deleted && r.Status == Deleted {
		return true
	} else if !r.Loaded() { // Nothing is left to purge, but a client may know the account from elsewhere.
		return r.Said == Deleted && (r.Rev != 0 || r.Witnesses != 0)
	}
	return r.deletionIsWitnessed() && !r.mayHaveMoved(w)
}

func (r *Repo) request(w World) Request {
	checking := r.Check && r.CheckAt == 0
	switch _, wanted := r.Wanted(); {
	case !wanted:
		return NoRequest
	case checking && (r.Served() && r.trusted() || r.Loaded() && !r.trusted() && r.LookupFailures > 0):
		return AskHost // Its answer can show nothing, so an old identity will do.
	case !r.HasKey(w):
		return Resolve
	case checking:
		return AskHost
	}
	return Fetch
}

// Settle makes the verdict the repo's status. Call it after every event.
func (r *Repo) Settle(w World) {
	if status := r.verdict(w); status != r.Status {
		if r.setStatus(status); status == Deleted && r.Rev != 0 {
			r.Said = Deleted // Only its host brings it back.
		}
	}
	if r.lacksPoll(w) {
		r.PollAt = w.Now.Add(PollEvery)
	}
}

func (r *Repo) setStatus(status string) {
	r.TellStatus = r.TellStatus || r.Rev != 0 && !r.Removed() // Its next load tells of a repo that is tracked again.
	r.Status, r.Withdraw = status, r.Loaded()
	r.InLog.HasStatus = false
	r.RetryAt, r.Review = 0, r.Inbox > 0 // The change that an app failed on must not hold this one up.
	r.Epoch++
}
