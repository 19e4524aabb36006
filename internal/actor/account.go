package actor

import (
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Claim is someone's unsigned word on a repo.
type Claim struct {
	Active bool
	Status string
	Rev    atp.Rev // 0 if not given
	Head   atp.ShortCID

	Relay      string // whose word it is, if a relay's
	Redirected bool   // the server that was asked left it to another
}

// status names the reason for hiding. Outside text is bounded, and cannot pose
// as the operator's decision.
func (c Claim) status() string {
	switch {
	case c.Active:
		return ""
	case c.Status == "" || isOperators(c.Status) || len(c.Status) > 32:
		return Deactivated
	}
	return strings.ToValidUTF8(c.Status, "?")
}

// TakenDown reports whether someone other than its owner has hidden the account.
func (c Claim) TakenDown() bool {
	return !c.Active && (c.Status == Takendown || c.Status == "suspended")
}

// Testimony is what is kept of those who disagree about an account.
type Testimony struct {
	// Relay has the relays that have told of a takedown, with spaces between, while
	// State.Upstream is set. Otherwise it is one that lists the account as active.
	Relay string
	// Explained is set once all have lifted it, or it has turned out to be the host's.
	// Relays are still asked then, but their silence keeps nothing hidden.
	Explained bool
	// Own is set once the host has said otherwise during it. No later takedown of the host's explains it then.
	Own bool

	Heard  string // the claim that the host is to confirm: a status, heardActive or heardUnlisted
	Urgent bool   // that check does not wait for the first load

	Disputes   uint8 // checks running that a listing has caused by calling a hidden account active
	DisputedAt Time
	Refusals   uint8   // of getRepo running, that no other word of the host has borne out
	RefusedRev atp.Rev // what the host claimed before the last of them

	CheckStrikes uint8 // those of State.Strikes that failed checks have added since the host last answered

	Omissions   uint8 // whole listings running that have left the account out, since its host last confirmed it
	SaidDeleted bool  // the latest event announced its deletion
}

// Neither can be a status, which is valid text.
const heardActive, heardUnlisted = "\xffa", "\xffu"

const (
	// maxRefusals is how often an account is fetched from a host that calls it
	// active and then refuses its export.
	maxRefusals = 2
	// disputeEvery spaces the checks for a listing that is always wrong.
	disputeEvery = 2 * time.Minute
)

// Account takes an #account event.
func (r *Repo) Account(w World, c Claim) {
	switch {
	case r.Removed():
		r.noteRelay(c) // It may be tracked again.
	case r.ignores(w):
	case c.Active && r.saidActive():
		if r.Rev == 0 {
			r.discover(w)
		}
	case r.ID != 0 || c.TakenDown():
		r.noteRelay(c)
		r.Disputes, r.Refusals, r.SaidDeleted = 0, 0, c.status() == Deleted
		r.suspect(w, ByRelay, c)
	}
}

// suspect hides the account at once if the claim says so, and has the host
// confirm. Showing it again, and deleting it, both wait for that answer.
func (r *Repo) suspect(w World, by Party, c Claim) {
	if r.saidActive() {
		r.decide(by, c.status())
	}
	if r.Heard = c.status(); c.Active {
		r.Heard = heardActive
	}
	r.Check, r.CheckAt, r.Polled, r.Urgent = true, 0, false, r.Rev == 0
	if by != ByStranger {
		r.Epoch++
	}
	if r.Known && r.Host == "" && r.Status != Deleted {
		r.NeedKey(w)
	}
}

// listedAs takes what a row from the repo's own host says of its status.
func (r *Repo) listedAs(w World, c Claim) {
	by := ByListing
	r.Omissions = 0
	if c.Redirected {
		by = ByStranger
	}
	if !c.Active {
		r.Disputes, r.DisputedAt, r.Refusals = 0, 0, 0
		r.explainBy(c, by == ByListing)
	}
	switch {
	case c.status() == r.said(), r.Check && !r.Polled && (!r.saidActive() || by == ByStranger):
	case c.Active:
		r.dispute(w, by, c)
	case by == ByListing && r.Rev == 0 && r.saidActive() && !r.Fetching && r.Inbox == 0 && c.status() != Deleted:
		r.decide(by, c.status()) // Nothing is shown or waiting, so the listing will do.
	default:
		r.suspect(w, by, c)
	}
}

// dispute takes a row that calls a hidden account active. Some hosts list every
// account so, and all list those so that only a relay has taken down.
func (r *Repo) dispute(w World, by Party, c Claim) {
	wait := backoff(min(4*r.Disputes, maxStrikes), disputeEvery)
	if r.Disputes == maxStrikes && r.Upstream && !r.Explained && (Claim{Status: r.said()}).TakenDown() {
		wait = GiveUpCap // It has lasted. The relay's stream, or its list after a gap, will tell when it is over.
	}
	if r.Disputes > 0 && w.Now < r.DisputedAt.Add(wait) {
		return
	}
	r.Disputes, r.DisputedAt = more(r.Disputes), w.Now
	r.suspect(w, by, c)
}

// Refused reports whether the host's refusals to export outweigh its claim that
// the account is active at rev.
func (s *State) Refused(w World, rev atp.Rev) bool {
	return s.Refusals >= maxRefusals && !s.saidActive() && rev <= s.RefusedRev && w.Now < s.FetchedAt.Add(GiveUpCap)
}

// RefusalIsOld reports whether a check should also ask for the start of the export. Nothing else would show that the host gives it again.
func (s *State) RefusalIsOld(w World, rev atp.Rev) bool {
	return s.Refused(w, rev) && s.FetchedAt.Add(RetryCap) <= w.Now
}

// Hearsay stands in for the answer of a host that gives none of its own. other is
// what a server that it redirects to has said, if anything.
func (s *State) Hearsay(other Claim) Claim {
	status := s.Heard
	switch {
	case status == heardActive:
		status = ""
	case status == heardUnlisted && other.Redirected && !other.Active:
		status = other.status()
	case status == heardUnlisted, status == "":
		status = s.said()
	}
	return Claim{Active: status == "", Status: status, Rev: other.Rev, Head: other.Head}
}

// Decided ends a check, or a fetch that was refused, with the word that decides.
func (r *Repo) Decided(w World, c Claim, by Party) {
	r.Check, r.CheckAt, r.Heard, r.Urgent = false, 0, "", false
	r.forgiveChecks()
	r.poll(w)
	if strings.HasPrefix(r.Problem, aboutStatus) || strings.HasPrefix(r.Problem, aboutHiding) {
		r.Problem = ""
	}
	switch {
	case by == ByRelay:
		r.noteRelay(c)
		r.decide(by, c.status())
		r.explain(aboutHiding + "a relay has taken it down")
	case c.status() == Deleted && r.Loaded() && r.mayHaveMoved(w):
		// The old home of a migrated account says the same, and a purge cannot be undone.
		r.decide(by, Deactivated)
		if r.Check, r.CheckAt = true, r.AnnouncedAt.Add(maxLag); r.vouched(w) {
			r.CheckAt = min(r.CheckAt, max(w.Now+(w.Now-r.AnnouncedAt), w.Now.Add(2*dateMargin))) // The export may settle it sooner.
		}
		r.explain(aboutHiding + "its host does not have it, and it may have moved")
	case !c.Active:
		if r.denied(w, c, by); by == ByOmission && r.Status != Deleted {
			r.explain(aboutHiding + "its host no longer lists it, and gives no answer about it")
		}
	case r.staysDisavowed(c):
		r.withhold()
	case by != ByExport && r.Refused(w, c.Rev):
		r.explain(refusedExport)
	case r.Refusals == 1 && by == ByHost && !r.saidActive() && r.Status != Deleted && w.Now < r.FetchedAt.Add(RetryCap):
		r.PollAt = r.FetchedAt.Add(RetryCap) // The last try must not meet the same outage.
		r.explain(refusedExport)
	default:
		r.confirmed(w, c, by)
	}
}

func (r *Repo) denied(w World, c Claim, by Party) {
	r.decide(by, c.status())
	r.explainBy(c, by != ByHearsay)
	switch by { //nolint:exhaustive // The others say nothing of the host.
	case ByHost:
		r.Refusals = 0
	case ByExport:
		// Refusals are held against the host only if it contradicts them at once.
		r.Refusals, r.FetchedAt = more(r.Refusals), w.Now
		r.Check = r.Refusals == maxRefusals
	}
	if r.Loaded() {
		r.doubt(w, doubtEvery) // A host says the same of an account that has moved away.
	}
}

func (r *Repo) confirmed(w World, c Claim, by Party) {
	r.reconsider(c)
	if r.Refusals == 1 && r.Status == Deleted {
		r.FetchAt = r.FetchedAt.Add(RetryCap) // The host is failing, and the last try must not meet the same outage.
	}
	if r.decide(by, ""); by != ByHearsay {
		r.Omissions, r.SaidDeleted = 0, false
	}
	if r.Upstream {
		r.Upstream, r.Explained, r.Own, r.Relay = false, false, false, ""
	}
	if r.Refusals == 0 {
		r.Disputes, r.DisputedAt, r.RefusedRev = 0, 0, 0
	} else {
		r.RefusedRev = c.Rev
	}
	r.Known = r.Known || by != ByHearsay
	if r.Loaded() {
		r.answeredAt(w, c)
		r.expire(w)
	}
}

// CheckFailed leaves the status as it is: an unreachable host changes nothing.
func (r *Repo) CheckFailed(w World, err error) {
	r.CheckAt = w.Now.Add(backoff(r.Strikes, RetryCap))
	if r.CheckStrikes = min(r.CheckStrikes, r.Strikes); r.Strikes < maxStrikes {
		r.Strikes, r.CheckStrikes = r.Strikes+1, r.CheckStrikes+1
	}
	r.explain(aboutStatus + err.Error())
}

// forgiveChecks keeps an outage that is over from delaying the next repair.
func (s *State) forgiveChecks() {
	s.Strikes, s.CheckStrikes = s.Strikes-min(s.Strikes, s.CheckStrikes), 0
}

// These start each Problem that an answer ends.
const (
	aboutStatus = "the account's status could not be confirmed: "
	aboutHiding = "the account is hidden because "
)

const refusedExport = aboutHiding + "its host calls it active, but refuses to export it"
