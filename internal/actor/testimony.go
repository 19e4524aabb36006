package actor

import (
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// What hosts and relays say of an account. None of it is signed. docs/internals/accounts.md gives the reasons for the rules.

// Claim is someone's word on a repo.
type Claim struct {
	Active bool
	Status string
	Rev    atp.Rev // 0 if not given
	Head   atp.ShortCID

	Date       Time   // an event's own, if it has one
	Relay      string // whose word it is, if a relay's
	Redirected bool   // the server that was asked left it to another
	Unlisted   bool   // the host's listing was read for the purpose, and lacks the account
	Deleted    bool   // a relay was asked about the host's denial, and knows of a deletion
	Doubted    bool   // the relay no longer says so, but its answer may be older than its takedown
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

// Party is someone who speaks of an account. Each may say all that those before it may.
type Party uint8

const (
	// ByStranger is a server that the host redirects to. It can only have the host asked.
	ByStranger Party = iota
	// ByRelay is a source's stream, its listing, its getRepoStatus or its list of banned hosts. It can hide.
	ByRelay
	// ByListing is a row of the current host's listRepos, which may be stale.
	ByListing
	// ByHearsay is the latest event or row, once the host has turned out to give no answer of its own. It can show.
	ByHearsay
	// ByHost is the current host's own reply to getRepoStatus or getLatestCommit. It can deny that it has the account.
	ByHost
	// ByExport is its own reply to getRepo.
	ByExport
	// ByOmission is its failure to list or to confirm this account, while it does both for others.
	ByOmission
)

// Witnesses is a set of those who bear out a host's denial that it has an account.
type Witnesses uint8

// The witnesses.
const (
	byStream   Witnesses = 1 << iota // the latest event announced the deletion
	byListing                        // the host's listing calls it deleted, or lacks it
	byPatience                       // the host has denied it for long enough
	// promptly goes with byStream if the host bore an event out at once. It is stored from version.Eighth.
	promptly
)

// A denial is its own witness once it has lasted for denialLasts, or for arrivalLasts if the host may never have had the account.
const denialLasts, arrivalLasts = 24 * time.Hour, 14 * 24 * time.Hour

// Testimony is the evidence of an account's status.
type Testimony struct {
	// Said is the status in the present host's last answer. If that is active, another's objection stands in until the next.
	Said string
	// Heard is what the host is to be asked about: the status in the latest event or row, or one of the prompts below.
	Heard     string
	Takedowns Takedowns

	DeniedAt  Time // since when Said has been Deleted, or else when a relay told of a deletion
	Witnesses Witnesses
	// Hosted is set once the present host has shown that it has the account.
	Hosted bool
	// TakenDownAt is when an event last told of one of Takedowns.
	TakenDownAt Time
	// ActivatedOn is the latest date of an event that called the account active at its present host.
	ActivatedOn Time

	Omissions uint8 // whole listings running that have left the account out, since its host last confirmed it

	Disputes   uint8 // checks running that a listing has caused by calling a hidden account active
	DisputedAt Time
	Refusals   uint8   // of getRepo running, that no other word of the host has borne out
	RefusedRev atp.Rev // what the host claimed before the last of them
}

// None of these can be a status, which is valid text.
const (
	heardActive   = "\xffa"
	heardUnlisted = "\xffu" // a whole listing has left it out
	heardNothing  = "\xffn" // no listing has reached it, and one that does will do for an answer
	heardBadRow   = "\xffb" // its row may be wrong
)

// isPolled reports whether the host is to be asked only because no listing has reached the account.
func (s *State) isPolled() bool { return s.Heard == heardNothing }

// DenialMatters reports whether the host's next denial would be news, or may purge the account.
func (s *State) DenialMatters(w World) bool {
	return s.Said != Deleted || s.hasWitness() || s.Omissions > 0 && !s.MayBeArriving() || s.denialEnds() <= w.Now
}

// SeeksWitness reports whether a party's denial is worth reading the host's listing for.
func (s *State) SeeksWitness(w World, by Party) bool {
	if s.Witnesses != 0 || s.Omissions > 0 {
		return s.Witnesses == 0 && by == ByExport
	}
	return w.Chosen && (s.Said != Deleted || w.Now < s.DeniedAt.Add(4*PollEvery)) // No sweep may come.
}

// say records as much of a party's word as it has the power to give.
func (r *Repo) say(w World, by Party, status string) {
	if status == Deleted && by < ByHost && r.Said != Deleted {
		status = Deactivated
	}
	if status == r.Said || by == ByStranger || status == "" && by < ByHearsay {
		return
	}
	if r.Said = status; status == Deleted && r.Loaded() {
		if r.DeniedAt.Add(promptDenial) < w.Now {
			r.Hasten()
		}
		r.DeniedAt = w.Now
	} else if status == "" || r.Witnesses&byStream == 0 {
		r.DeniedAt = 0
	}
	if status != "" {
		r.unconfirm()
	}
	r.Epoch++
}

// askHost has the status checked at once.
func (s *State) askHost() {
	if s.Check, s.CheckAt = true, 0; s.Heard == heardNothing || s.Heard == heardBadRow {
		s.Heard = ""
	}
}

// moved drops what the last host has said, but for its hiding, which lasts until the new one answers.
// first says that the repo has had no host.
func (r *Repo) moved(w World, first bool) {
	r.Epoch++
	r.Disputes, r.Refusals, r.Omissions, r.Hosted, r.ActivatedOn = 0, 0, 0, false, 0
	if r.Said == Deleted && r.Status != Deleted {
		r.Said, r.DeniedAt = Deactivated, 0
	}
	switch r.Witnesses &= byStream; {
	case r.Tombstoned:
		r.Check = false
	case r.Host == "":
		if r.Witnesses != 0 {
			r.DeniedAt = w.Now // A new host may have yet to show.
		}
		if r.Witnesses != 0 || r.Loaded() {
			r.NeedKey(w) // A purge needs a lookup, which also asks the relays.
		}
	default:
		// A relay's row that comes before the DID's first entry must cost no more than one that comes after it.
		onlyRelayed := first && r.Takedowns != "" && (Claim{Status: r.Said}).TakenDown() && !w.Chosen
		if r.Witnesses = 0; (r.Check || r.Rev != 0 || !r.Active() && !onlyRelayed) && !r.ignores(w) {
			r.askHost()
		}
	}
}
