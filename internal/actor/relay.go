package actor

import (
	"cmp"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A relay's takedowns and bans hide an account whatever its host says. They never purge.

// Takedowns has each relay's own word. An entry is a takedown, the relay's name and a space.
// Format 1 did not record the relay, and its entry, which has no name, counts for all.
type Takedowns string

// takedown is how one relay's takedown stands.
type takedown byte

const (
	told    takedown = 't' // it may be the relay's own, or its copy of the host's. Nothing shows which
	carried takedown = 'c' // it stands, but the relay has since carried a new commit of the account. From version 6
	lifted  takedown = 'l' // by an event or a row, which may be an old one. The relay is still asked, but its silence keeps nothing hidden

	// Rows up to version 5 also have these, which count as told.
	own, echoed takedown = 'o', 'e'
)

// edit returns the list with each entry changed by fn, or dropped if that gives 0.
func (t Takedowns) edit(fn func(relay string, was takedown) takedown) (edited Takedowns) {
	for entry := range strings.FieldsSeq(string(t)) {
		if now := fn(entry[1:], takedown(entry[0])); now != 0 {
			edited += now.by(entry[1:])
		}
	}
	return edited
}

func (t takedown) by(relay string) Takedowns { return Takedowns(string(t) + relay + " ") }

func (t takedown) stands() bool { return t == told || t == carried || t == own || t == echoed }

func (t Takedowns) of(relay string) takedown {
	for entry := range strings.FieldsSeq(string(t)) {
		if entry[1:] == relay || entry[1:] == "" {
			return takedown(entry[0])
		}
	}
	return 0
}

func (t Takedowns) set(relay string, now takedown) Takedowns {
	return now.by(relay) + t.edit(func(other string, was takedown) takedown {
		if other == relay || other == "" {
			return 0
		}
		return was
	})
}

// stand reports whether any hides the account until its relay lifts it.
func (t Takedowns) stand() bool {
	for entry := range strings.FieldsSeq(string(t)) {
		if takedown(entry[0]).stands() {
			return true
		}
	}
	return false
}

func (r *Repo) noteRelay(c Claim) {
	switch {
	case c.TakenDown() && (!r.HeldBy(c.Relay) || r.CarriedBy(c.Relay)):
		r.Takedowns = r.Takedowns.set(c.Relay, told)
	case c.Active && r.HeldBy(c.Relay):
		r.Takedowns = r.Takedowns.set(c.Relay, lifted)
	}
}

// noteEvent is noteRelay for a relay's stream, which alone is in order.
func (r *Repo) noteEvent(w World, c Claim) {
	if r.noteRelay(c); c.TakenDown() {
		r.TakenDownAt = w.Now
	} else if !r.Takedowns.stand() {
		r.TakenDownAt = 0
	}
}

// noteCarried takes a commit that a relay has brought. One from after its takedown suggests that the lifting was lost.
func (r *Repo) noteCarried(w World, relay string, rev atp.Rev) {
	if r.TakenDownAt != 0 && r.HeldBy(relay) && min(At(rev.Time())+w.Ahead, w.Now) > r.TakenDownAt.Add(MaxFuture) {
		r.Takedowns = r.Takedowns.set(relay, carried)
	}
}

// CarriedBy reports whether that is so. It ends the takedown of a relay that has no way to answer.
func (s *State) CarriedBy(relay string) bool { return s.Takedowns.of(relay) == carried }

// relayObjects takes a relay's answer that it has taken the account down. If it has just lifted
// that, the answer may be the older word, so it is asked again until its lag is over.
func (r *Repo) relayObjects(w World, c Claim, tries uint8, wasContradicted bool) {
	contradicted := (wasContradicted || r.Takedowns.of(c.Relay) == lifted) && tries < triesToGiveUp
	r.noteRelay(c)
	r.say(w, ByRelay, c.status())
	if r.explain(heldByRelay); c.Doubted {
		r.askAfterLag(w)
	} else if contradicted {
		r.Check, r.CheckAt, r.CheckFailures = true, w.Now.Add(backoff(tries, RetryCap)), tries+1
		r.explain(contradictedByRelay)
	}
}

// pageAge is how old a row of a relay's list may be when it comes.
const pageAge = time.Minute

// DoubtsLifting reports whether a relay's answer or row may be from before its takedown, as a cache's or a replica's is.
// If only a row told of the takedown, just after an event had shown the account, the row is the more likely to be old.
func (s *State) DoubtsLifting(w World, relay string) bool {
	justShown := s.ActivatedOn != 0 && w.Wall() < s.ActivatedOn.Add(pageAge)
	return s.HeldBy(relay) && (recent(w, s.TakenDownAt) || s.TakenDownAt == 0 && (Claim{Status: s.Heard}).TakenDown() && !justShown)
}

// TakedownStatus is for a takedown that stands without a relay's answer: the status that caused the check, or else the present one, if that is one.
func (s *State) TakedownStatus() string {
	if (Claim{Status: s.Heard}).TakenDown() {
		return s.Heard
	} else if (Claim{Status: s.Said}).TakenDown() {
		return s.Said
	}
	return Takendown
}

// askAfterLag has the account checked when a relay's answer can no longer be from before its takedown.
func (r *Repo) askAfterLag(w World) {
	if !r.Check {
		r.Check, r.CheckAt = true, cmp.Or(r.TakenDownAt, w.Now).Add(maxLag)
	}
}

// NoRelayObjects says that every relay has just been asked, and that each whose takedown stood has answered.
//
// If no event told of the takedown, and one has lately shown the account, the answers may still be from before it.
// The account is then shown, but those relays stay on record, to be asked again.
func (r *Repo) NoRelayObjects(w World) {
	unsure := r.TakenDownAt == 0 && (r.Takedowns.stand() || r.Said == "") && w.Now < r.answersSettle(w)
	r.Takedowns, r.TakenDownAt = r.Takedowns.edit(func(string, takedown) takedown { return lifted }), 0
	if !unsure {
		r.Takedowns = ""
	}
}

// answersSettle is when a relay's answer can no longer be from before a row that was doubted.
func (s *State) answersSettle(w World) Time { return (s.ActivatedOn + w.Ahead).Add(pageAge + maxLag) }

// askRelaysAgain follows a check that has shown the account. Each wait is as long as all before it.
func (r *Repo) askRelaysAgain(w World) {
	if end := r.answersSettle(w); r.Takedowns != "" && !r.Check && w.Now < end {
		r.Check, r.CheckAt = true, min(max(2*w.Now-r.ActivatedOn-w.Ahead, w.Now.Add(lagGrace)), end)
	}
}

// HeldBy reports whether that takedown stands until the relay lifts it.
func (s *State) HeldBy(relay string) bool { return s.Takedowns.of(relay).stands() }

// HasWordOf reports whether a relay has told of a takedown that its answer has yet to end.
func (s *State) HasWordOf(relay string) bool { return s.Takedowns.of(relay) != 0 }

// HasVoidTakedown reports whether one stands whose source no longer has a say, and no check is about to end it.
func (s *State) HasVoidTakedown(hasSay func(source string) bool) bool {
	if s.Removed() || s.Check && s.CheckAt == 0 {
		return false
	}
	for entry := range strings.FieldsSeq(string(s.Takedowns)) {
		if source := entry[1:]; takedown(entry[0]).stands() && source != "" && !hasSay(source) {
			return true
		}
	}
	return false
}

// DoubtTakedowns has the host asked at once, and with it each relay that has a say.
func (r *Repo) DoubtTakedowns() { r.askHost() }

// ClearedBy reports whether a relay need not be asked before the account is loaded.
func (s *State) ClearedBy(relay string) bool {
	return s.Rev == 0 && s.Takedowns == "" && s.ListedBy == relay
}

// Relayed takes a relay's row or answer. Any status but a takedown is only its
// copy of what the host once said.
func (r *Repo) Relayed(w World, c Claim) {
	switch {
	case r.Removed() && c.TakenDown():
		r.noteRelay(c)
	case r.ignores(w):
	case c.Active && !c.Redirected && r.DoubtsLifting(w, c.Relay):
		r.askAfterLag(w)
	case c.Active && !c.Redirected && r.HeldBy(c.Relay):
		r.noteRelay(c)
		r.suspect(w, ByRelay, c)
	case c.status() == Deleted && !c.Redirected && r.Loaded() && r.Witnesses&byStream == 0:
		if r.Host == "" {
			r.askForLookup(w, disputeEvery) // That asks the relays.
		} else {
			r.toldOfDeletion(w) // The event was lost, or the relay is behind. So this hides nothing.
			r.checkSparingly(w)
		}
	case !c.TakenDown(), r.HeldBy(c.Relay):
	case r.Said == "" && (r.Rev != 0 || r.Fetching || r.Inbox > 0), r.Check:
		r.noteRelay(c)
		r.suspect(w, ByRelay, c)
	default:
		// A host that calls it active will cause a check.
		if r.noteRelay(c); r.Said == "" {
			r.say(w, ByRelay, c.status())
		}
	}
}

// Cleared notes that a relay lists the account as active, so that it need not be
// asked before the first load.
func (r *Repo) Cleared(w World, relay string) {
	if r.Rev == 0 && r.ListedBy == "" && r.Takedowns == "" && !r.ignores(w) {
		r.ListedBy = relay
	}
}

// Banned says that a relay bans the repo's host, which is then asked nothing. Once
// the ban is over, a listing or a poll brings the account back.
func (r *Repo) Banned(w World) {
	if r.Removed() || !r.Loaded() && !r.HasKey(w) {
		return // Its DID may yet name another host.
	}
	if r.Said == "" {
		r.say(w, ByRelay, Takendown)
		r.explain(hostIsBanned)
	}
	r.Check, r.CheckAt, r.Heard, r.Disputes = false, 0, "", 0
	if r.isWeb() && (r.Known || r.Rev != 0) { // No row and no check will have its document read again.
		if r.expire(w); r.Asked == r.Answered {
			r.lookBy(w, r.ResolvedAt.Add(webExpiry))
		}
	}
}

// RelaysMatter reports whether a takedown, or its end, that the stream lost would otherwise go unnoticed.
func (s *State) RelaysMatter() bool {
	return s.Loaded() || s.Takedowns.stand() || s.Rev == 0 && (s.ListedBy != "" || s.Takedowns != "")
}
