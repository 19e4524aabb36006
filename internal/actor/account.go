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

// Testimony is what is kept of those who disagree about an account.
type Testimony struct {
	// Relay is the relay that told of a takedown while State.Upstream is set, and
	// otherwise one that lists the account as active.
	Relay string
	// Explained is set once that takedown has been lifted, or has turned out to be the
	// host's. Relays are still asked then, but their silence keeps nothing hidden.
	Explained bool

	Heard  string // the claim that the host is to confirm: a status, heardActive or heardUnlisted
	Urgent bool   // that check does not wait for the first load

	Disputes   uint8 // checks running that a listing has caused by calling a hidden account active
	DisputedAt Time
	Refusals   uint8   // of getRepo running, that no other word of the host has borne out
	RefusedRev atp.Rev // what the host claimed before the last of them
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
