package actor

import (
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// How events, rows and the host's answers become Testimony.

const (
	// maxRefusals is how often an account is fetched from a host that calls it
	// active and then refuses its export.
	maxRefusals = 2
	// disputeEvery spaces the checks for a listing that is always wrong.
	disputeEvery = 2 * time.Minute
)

// Activated takes the date of an event, a relay's or the host's own, that calls the account active.
func (r *Repo) Activated(w World, date Time) {
	if r.Rev != 0 && !r.Removed() && date <= w.Wall().Add(maxLag) {
		r.ActivatedOn = max(r.ActivatedOn, date)
	}
}

// Account takes an #account event.
func (r *Repo) Account(w World, c Claim) {
	if c.Active {
		r.Activated(w, c.Date)
	}
	switch {
	case r.Removed():
		r.noteEvent(w, c) // It may be tracked again.
	case r.ignores(w):
	case c.Active && r.Objection() == "":
		if r.Rev == 0 {
			r.discover(w)
		}
	case !c.Active && c.Date != 0 && c.Date < r.ActivatedOn && r.Said == "":
		// A late relay's copy of an event that has been undone. The date may be wrong, and a takedown may be the relay's own.
		if r.noteEvent(w, c); c.TakenDown() {
			r.Heard = c.status()
		}
		r.askHost()
		r.Epoch++
	case r.ID != 0 || c.TakenDown():
		r.noteEvent(w, c)
		r.Disputes, r.Refusals, r.Witnesses = 0, 0, 0
		if r.suspect(w, ByRelay, c); c.status() == Deleted {
			r.toldOfDeletion(w)
			r.Witnesses |= promptly
		}
	}
}

// HostAnnounced takes an #account event from the stream of the account's host. It has a row's say,
// but unlike a row it is later than any answer that is on its way.
func (r *Repo) HostAnnounced(w World, c Claim) {
	if r.Listed(w, r.Host, c); r.Check {
		r.suspect(w, ByListing, c)
	}
}

// Rumoured takes an #account event from a host that the DID does not name. That has no say, but may be
// the account's host under another name, or its next.
func (r *Repo) Rumoured(w World, c Claim) {
	switch {
	case r.ignores(w):
	case c.Active && r.Objection() == "":
		if r.Rev == 0 {
			r.discover(w)
		}
	case r.Rev != 0 || r.Known && c.Active:
		r.askHost()
		r.Epoch++
	}
}

// suspect hides the account at once if the claim says so, and has the host
// confirm. Showing it again, and deleting it, both wait for that answer.
func (r *Repo) suspect(w World, by Party, c Claim) {
	if r.Said == "" {
		r.say(w, by, c.status())
	}
	if r.Heard = c.status(); c.Active {
		r.Heard = heardActive
	}
	if r.askHost(); by != ByStranger {
		r.Epoch++
	}
	switch {
	case !r.Known || r.Host != "" || r.Status == Deleted && !c.Active:
	case r.Loaded():
		r.distrust(w) // The DID's word is all that a purge needs now.
	default:
		r.NeedKey(w)
	}
}

// listedAs takes what a row from the repo's own host says of its status.
func (r *Repo) listedAs(w World, c Claim) {
	by := ByListing
	r.Omissions, r.Witnesses = 0, r.Witnesses&^byListing
	if c.Redirected {
		by = ByStranger
	} else if c.status() == Deleted {
		r.Witnesses |= byListing
	}
	if !c.Active {
		r.Disputes, r.DisputedAt, r.Refusals = 0, 0, 0
	}
	switch {
	case c.status() == r.Said, r.Check && !r.isPolled() && (r.Said != "" || by == ByStranger):
	case c.Active:
		r.dispute(w, by, c)
	case by == ByListing && r.Rev == 0 && r.Said == "" && !r.Fetching && r.Inbox == 0 && c.status() != Deleted:
		r.say(w, by, c.status()) // Nothing is shown or waiting, so the listing will do.
	default:
		r.suspect(w, by, c)
	}
}

// dispute takes a row that calls a hidden account active. Some hosts list every
// account so, and all list those so that only a relay has taken down.
func (r *Repo) dispute(w World, by Party, c Claim) {
	wait := backoff(min(4*r.Disputes, maxStrikes), disputeEvery)
	if r.Disputes == maxStrikes && r.Takedowns.stand() && (Claim{Status: r.Said}).TakenDown() {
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
	return s.Refusals >= maxRefusals && s.Said != "" && rev <= s.RefusedRev && w.Now < s.FetchedAt.Add(GiveUpCap)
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
	case status == "", status == heardUnlisted, status == heardNothing, status == heardBadRow:
		status = s.Said
	}
	return Claim{Active: status == "", Status: status, Rev: other.Rev, Head: other.Head}
}

// Decided ends a check, or a fetch that was refused, with the word that decides.
func (r *Repo) Decided(w World, c Claim, by Party) {
	tries, wasContradicted := r.CheckFailures, r.Problem == contradictedByRelay
	takedown := r.TakedownStatus()
	r.endCheck(w)
	r.Hosted = r.Hosted || (by == ByHost || by == ByExport) && c.status() != Deleted
	if strings.HasPrefix(r.Problem, aboutStatus) || strings.HasPrefix(r.Problem, aboutHiding) {
		r.Problem = ""
	}
	switch {
	case by == ByRelay:
		r.relayObjects(w, c, tries, wasContradicted)
	case r.awaitsArrival(w, c, by):
	case !c.Active:
		r.denied(w, c, by)
	case r.Takedowns.stand():
		r.say(w, ByRelay, takedown)
		r.explain(heldByRelay)
	case r.staysDisavowed(c):
		r.withhold(w)
	case by != ByExport && r.Refused(w, c.Rev):
		r.explain(refusedExport)
	case r.Refusals == 1 && by == ByHost && r.Said != "" && r.Said != Deleted && w.Now < r.FetchedAt.Add(RetryCap):
		r.PollAt = r.FetchedAt.Add(RetryCap) // The last try must not meet the same outage.
		r.explain(refusedExport)
	default:
		r.confirmed(w, c, by)
		r.askRelaysAgain(w)
	}
	if c.Active && r.Said == Deleted && r.Loaded() {
		r.say(w, by, Deactivated) // A denial that the host contradicts purges nothing.
	}
}

func (r *Repo) endCheck(w World) {
	r.Check, r.CheckAt, r.Heard, r.CheckFailures = false, 0, "", 0
	r.poll(w)
}

func (r *Repo) denied(w World, c Claim, by Party) {
	news := c.status() != r.Said
	r.say(w, by, c.status())
	switch {
	case by == ByHost, by == ByExport && r.Said == Deleted && r.Loaded(): // The host has said nothing else, and a purge may need its word again.
		r.Refusals = 0
	case by == ByExport:
		// Refusals are held against the host only if it contradicts them at once.
		r.Refusals, r.FetchedAt = more(r.Refusals), w.Now
		r.Check = r.Refusals == maxRefusals
	case by == ByOmission:
		r.explain(aboutHiding + "its host no longer lists it, and gives no answer about it")
	}
	if !r.Loaded() {
		return
	}
	if news || !r.followed(w) {
		r.askForLookup(w, lookupSpacing) // A host says the same of an account that has moved away.
	}
	if r.Said == Deleted && by >= ByHost {
		r.missedByHost(w, c, by)
	}
}

// missedByHost notes who bears a denial out, and when to ask again if that does not do for a purge.
func (r *Repo) missedByHost(w World, c Claim, by Party) {
	// An export that is denied while the status methods fail may be an unwell host's, whose listing is empty too.
	if c.Unlisted || r.Omissions > 0 && by != ByExport {
		r.Witnesses |= byListing
	}
	if c.Deleted {
		r.toldOfDeletion(w)
	}
	if end := r.denialEnds(); end <= w.Now {
		r.Witnesses |= byPatience
	} else if !w.Chosen {
		r.PollAt = end
	}
	if r.awaitsAnnounced(w) {
		if r.Check, r.CheckAt = true, r.announcedShows(w); r.exportCovers(w) {
			r.CheckAt = min(r.CheckAt, max(w.Now+(w.Now-r.AnnouncedAt), w.Now.Add(2*dateMargin))) // The export may settle it sooner.
		}
	}
	if !r.Check && r.Witnesses&byStream != 0 && r.hasJustMoved() {
		r.Check, r.CheckAt = true, r.ChangedAt.Add(maxLag)
	}
	if r.planLookup(w); r.Witnesses == 0 {
		r.explain(aboutHiding + "its host does not have it, and nothing else has told of a deletion")
	} else {
		r.explain(aboutHiding + "its host does not have it, and it may have moved")
	}
}

func (r *Repo) confirmed(w World, c Claim, by Party) {
	if r.Refusals == 1 && r.Said == Deleted {
		r.FetchAt = r.FetchedAt.Add(RetryCap) // The host is failing, and the last try must not meet the same outage.
	}
	news := r.Said != ""
	if r.say(w, by, ""); by != ByHearsay {
		r.Omissions, r.Witnesses = 0, 0
	}
	if r.Refusals == 0 {
		r.Disputes, r.DisputedAt, r.RefusedRev = 0, 0, 0
	} else {
		r.RefusedRev = c.Rev
	}
	r.Known = r.Known || by != ByHearsay
	if r.Loaded() {
		r.hostNames(w, c, news)
		r.answeredAt(w, c)
		r.expire(w)
	}
}

// DeniedUnresolved takes a host's denial after which the DID could not be looked up. Only a purge needs that.
func (r *Repo) DeniedUnresolved(w World, err error) {
	if r.Check = true; r.Said == "" {
		r.say(w, ByHost, Deactivated)
	}
	r.CheckFailed(w, err)
}

// CheckFailed leaves the status as it is: an unreachable host changes nothing.
func (r *Repo) CheckFailed(w World, err error) {
	wait := backoff(r.CheckFailures, RetryCap)
	if r.CheckFailures = more(r.CheckFailures); r.ProbeAbandoned() {
		wait = min(RetryCap<<(r.CheckFailures-probeTries), GiveUpCap)
	}
	r.CheckAt = w.Now.Add(wait)
	r.explain(aboutStatus + err.Error())
	r.expire(w)
}

// These start each Problem that an answer ends.
const (
	aboutStatus = "the account's status could not be confirmed: "
	aboutHiding = "the account is hidden because "
)

const (
	refusedExport = aboutHiding + "its host calls it active, but refuses to export it"
	hostIsBanned  = aboutHiding + "a relay bans its host"
	heldByRelay   = aboutHiding + "a relay has taken it down"

	contradictedByRelay = heldByRelay + ", and still says so after lifting that"
)
