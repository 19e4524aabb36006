package actor

import (
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Claim is someone's unsigned word on a repo.
type Claim struct {
	Active bool
	Status string
	Rev    atp.Rev // 0 if not given
	Head   atp.ShortCID
}

// status names the reason for hiding. Outside text is bounded, and cannot pose
// as the operator's decision.
func (c Claim) status() string {
	switch {
	case c.Active:
		return ""
	case c.Status == "" || c.Status == Untracked || len(c.Status) > 32:
		return Deactivated
	}
	return strings.ToValidUTF8(c.Status, "?")
}

// TakenDown reports whether someone other than its owner has hidden the account.
func (c Claim) TakenDown() bool {
	return !c.Active && (c.Status == "takendown" || c.Status == "suspended")
}

// Account takes an #account event.
func (r *Repo) Account(w World, c Claim) {
	switch {
	case r.ignores(w):
	case c.Active && r.Active():
		if r.Rev == 0 {
			r.discover(w)
		}
	case r.ID != 0 || c.TakenDown():
		r.Upstream = r.Upstream || c.TakenDown()
		r.suspect(c)
	}
}

// suspect hides the account at once if the claim says so, and has the host
// confirm. Showing it again, and deleting it, both wait for that answer.
func (r *Repo) suspect(c Claim) {
	if !c.Active && r.Active() {
		if r.setStatus(c.status()); r.Status == Deleted {
			r.Status = Deactivated
		}
	}
	r.Check, r.CheckAt, r.Polled = true, 0, false
	r.Epoch++
}

// Listed takes a row of a host's listing. A row that matches changes nothing.
func (r *Repo) Listed(w World, host string, c Claim) {
	if r.ignores(w) {
		return
	}
	if r.Host == "" && r.Origin == Unresolved {
		r.Host, r.LookupAt = host, 0
	}
	if host != r.Host {
		r.listedElsewhere(w, c)
		return
	}
	if r.Rev == 0 {
		r.Known = true
		switch {
		case r.Check || c.status() == r.Status:
		case r.Fetching || r.Inbox > 0 || r.Upstream:
			r.suspect(c)
		default:
			r.Status = c.status() // Nothing is shown or waiting, so the listing will do.
		}
		r.listedAt(w, c)
		if r.Seeded {
			r.Hint = max(r.Hint, c.Rev) // The other mirror's copy may be older.
		}
		return
	}
	if c.status() != r.Status && (!r.Check || r.Active()) {
		r.suspect(c)
	}
	r.listedAt(w, c)
	r.expire(w)
}

// Settled reports whether Listed will change nothing, however late, for an active
// row from the repo's own host that has the held revision, or any if none is held.
func (r *Repo) Settled() bool {
	return r.Active() && r.Host != "" && !r.Claimed && !r.Polled && !strings.HasPrefix(r.DID, "did:web:") &&
		(r.Loaded() || r.Known && r.Strikes == 0 && !r.Seeded)
}

// listedElsewhere takes a row from a host that the DID does not name: the old
// or new home of a migrating account, or a liar. It has no say.
func (r *Repo) listedElsewhere(w World, c Claim) {
	switch {
	case !c.Active:
	case r.Rev == 0:
		r.Known = true
		stuck := !r.Active() || r.Host == "" || r.Strikes > 0
		if !r.Active() && r.Origin == Unresolved {
			r.Check = true // The host that listed it first may be the old one.
		} else if stuck && r.Origin != Unresolved && !r.Check && !r.needsLookup() && r.ResolvedAt.Add(strayEvery) <= w.Now {
			// Nothing else would look the DID up again before the first load.
			r.Announced(w)
			r.Check = r.Host != ""
		}
	case (c.Rev > r.Rev || !r.Active()) && r.Asked == r.Answered:
		r.doubt(w, strayEvery)
	}
}

// Offered takes a row of another mirror's listing.
func (r *Repo) Offered(w World, c Claim) {
	if c.Active && r.Rev == 0 && r.Strikes == 0 && !r.Fetching && !r.ignores(w) {
		r.Known, r.Seeded = true, true
	}
}

// Checked takes the current host's own answer about the account or, if
// upstream is set, the word of a relay that has taken it down.
func (r *Repo) Checked(w World, c Claim, upstream bool) {
	// Only a takedown of the host's own accounts for one that the stream has told of.
	r.Check, r.CheckAt, r.Upstream = false, 0, upstream || r.Upstream && !c.Active && !c.TakenDown()
	r.setStatus(c.status())
	r.poll(w)
	if strings.HasPrefix(r.Problem, aboutStatus) {
		r.Problem = ""
	}
	if c.Active {
		r.Known = true
		if r.Loaded() {
			r.answeredAt(w, c)
			r.expire(w)
		}
	} else if r.Loaded() && !upstream {
		r.doubt(w, doubtEvery) // A host says the same of an account that has moved away.
	}
}

// CheckFailed leaves the status as it is: an unreachable host changes nothing.
func (r *Repo) CheckFailed(w World, err error) {
	r.CheckAt = w.Now.Add(backoff(r.Strikes, RetryCap))
	r.Strikes = more(r.Strikes)
	r.explain(aboutStatus + err.Error())
}

const aboutStatus = "the account's status could not be confirmed: "

func (r *Repo) setStatus(status string) {
	if status == r.Status || r.Status == Untracked {
		return
	}
	r.Status, r.TellStatus = status, r.Rev != 0
	r.Review = r.Inbox > 0
	r.Epoch++
}

// Track adds a repo on the operator's word.
func (r *Repo) Track(w World) {
	if r.Status == Untracked {
		r.Status, r.Check, r.Behind = "", r.Loaded() || r.Upstream, r.Loaded()
		r.Announced(w) // Nothing was followed in the meantime.
	}
	if !r.Known {
		r.Known, r.Class = true, Hot
		if r.Host == "" {
			r.NeedKey(w)
		}
	}
}

// Untrack removes a repo on the operator's word, until Track.
func (r *Repo) Untrack() {
	r.setStatus(Untracked)
	r.Known, r.Check, r.CheckAt, r.PollAt, r.FetchAt = false, false, 0, 0, 0
}

// Resync asks for a fetch and a status check whatever we believe.
func (r *Repo) Resync(w World) {
	if r.Status == Untracked {
		return
	}
	r.Forced, r.Known, r.Class = r.Loaded(), true, Repair
	r.Check, r.CheckAt, r.FetchAt, r.Strikes, r.Tried = true, 0, 0, 0, 0
	if r.Damaged {
		r.Epoch++ // A repair that is under way does not know that it may accept a loss.
	}
	if r.Parked() {
		r.RetryAt, r.Review = 0, r.Inbox > 0
	}
	if r.Host == "" {
		r.NeedKey(w)
	}
}

// NeedsPurge reports whether records are held that must go.
func (s *State) NeedsPurge() bool {
	return s.Loaded() && (s.Status == Deleted || s.Status == Untracked)
}

// Purged leaves a tombstone with the last revision.
func (r *Repo) Purged() {
	r.Root, r.Commit, r.Skipped = atp.CID{}, "", ""
	r.Seen, r.FetchAt = 0, 0
	r.dropHint()
	r.endFailures()
	r.Behind, r.Forced, r.TellIdentity, r.ParkFailures, r.Problem = false, false, false, 0, ""
	r.TellStatus = false // The purge carried it.
	if r.Damaged {
		r.Damaged, r.Problem = false, "the copy was damaged when it was purged, so an app's state may be wrong"
	}
}
