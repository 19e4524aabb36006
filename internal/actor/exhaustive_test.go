package actor

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// These tests visit every state that some moves can reach in a small world. It has no signatures, so that a state costs microseconds.

var depth = flag.Int("depth", 4, "moves in the longest history of the exhaustive tests")

const (
	hostOne, hostTwo = "https://one.test", "https://two.test"
	smallStart       = Time(1_750_000_000_000)
)

var smallCommit = verify.Commit{Rev: 1, Data: verify.EmptyRoot}

// small is a repo in its world. G is what a test notes beside them.
type small[G comparable] struct {
	Repo
	w         World
	exportUp  bool
	wasPurged bool
	noted     G
}

type move[G comparable] struct {
	name string
	do   func(*small[G])
}

// newSmall returns a repo that is in step at its DID's first operation.
func newSmall[G comparable](first Operation, chosen bool) small[G] {
	s := small[G]{Repo: Repo{DID: "did:plc:small", State: State{ID: 1, Known: true}}, exportUp: true}
	s.w = World{Now: smallStart, DirectoryRead: true, VouchedUntil: smallStart, Chosen: chosen}
	return s.after(func(s *small[G]) {
		s.Exported(s.w, Entry{Identity: first.Identity, Seq: 1, Made: first.Made})
		s.Applied(s.w, smallCommit)
	})
}

// after returns the state after a move, and the leader's work that needs nobody else.
func (s small[G]) after(do func(*small[G])) small[G] {
	wasGone := s.Gone()
	do(&s)
	if s.Settle(s.w); s.NeedsPurge() {
		s.Purged()
		s.wasPurged = true
	}
	s.Forget(s.w, wasGone)
	s.Settle(s.w)
	s.TellStatus, s.TellIdentity, s.Withdraw, s.Review, s.Epoch, s.Problem = false, false, false, false, 0, ""
	// Only the order of these numbers matters.
	s.Asked, s.Distrusted, s.Answered = min(s.Asked-s.Answered, 1), min(max(s.Distrusted, s.Answered)-s.Answered, 1), 0
	return s
}

func (s *small[G]) pass(d time.Duration) {
	if s.w.Now = s.w.Now.Add(d); s.exportUp {
		s.w.VouchedUntil = s.w.Now
	}
	s.Wake(s.w)
}

// lookUp has a replica with this log answer. The export has every operation.
func (s *small[G]) lookUp(log ...Operation) {
	a := Answer{Identity: log[len(log)-1].Identity, Log: log, Began: s.w.Now}
	if _, sought := s.SoughtInExport(s.w, &a); sought {
		a.Export = ExportHas
	}
	s.take(a)
}

func (s *small[G]) take(a Answer) {
	err := s.Resolved(s.w, s.BeginLookup(), a)
	if s.EndLookup(false); err != nil {
		s.LookupFailed(s.w, err)
	}
}

// explore checks each state once, breadth first, so a failure comes with a shortest history. It returns their number.
func explore[G comparable](t *testing.T, start small[G], moves []move[G], flaw func(small[G]) string) int {
	t.Helper()
	seen := map[small[G]]string{start: ""}
	level := []small[G]{start}
	for range *depth {
		var next []small[G]
		for _, from := range level {
			for _, m := range moves {
				s := from.after(m.do)
				if _, known := seen[s]; known {
					continue
				}
				seen[s], next = seen[from]+m.name+"; ", append(next, s)
				if what := flaw(s); what != "" {
					t.Fatalf("%s, after: %s\n%+v", what, seen[s], s)
				}
			}
		}
		level = next
	}
	return len(seen)
}

// The directory has any log of four operations. Its entries come in any order and any number of times, and each
// lookup meets a replica that ends anywhere, among events, gaps, outages of the export and the passing of time.
func TestTheLatestOperationWinsInEveryOrderAndNoOlderKeySigns(t *testing.T) {
	t.Parallel()
	values := []Identity{{Key: "a", Host: hostOne}, {Key: "b", Host: hostOne}, {Key: "b", Host: hostTwo}, {Gone: true}}
	states := 0
	for n := range 4 * 4 * 4 {
		var log []Operation
		for i, value := range []int{0, n % 4, n / 4 % 4, n / 16} {
			log = append(log, Operation{Identity: values[value], Made: smallStart + Time(2000*(i-3))})
		}
		states += exploreLog(t, log)
	}
	t.Log(states, "states")
}

func exploreLog(t *testing.T, log []Operation) int {
	type shown struct {
		latest   int  // of the operations
		unheard  bool // there has been a gap, and no word from the directory since
		promised bool // there has been an event, and no lookup since
	}
	type world = small[shown]
	moves := []move[shown]{
		{"event", func(s *world) { s.Announced(s.w); s.noted.promised = true }},
		{"gap", func(s *world) { s.exportUp = false; s.pass(time.Minute); s.w.GapAt, s.noted.unheard = s.w.Now, true }},
		{"the export's end", func(s *world) { s.exportUp, s.noted.unheard = true, false; s.pass(0) }},
		{"six minutes", func(s *world) { s.pass(6 * time.Minute) }},
	}
	for i, op := range log {
		moves = append(moves, move[shown]{fmt.Sprint("entry ", i), func(s *world) {
			s.Exported(s.w, Entry{Identity: op.Identity, Seq: int64(i + 1), Made: op.Made})
			s.noted.latest = max(s.noted.latest, i)
		}}, move[shown]{fmt.Sprint("log up to ", i), func(s *world) {
			s.lookUp(log[:i+1]...)
			s.noted = shown{latest: max(s.noted.latest, i)}
		}})
	}
	return explore(t, newSmall[shown](log[0], false), moves, func(s world) string {
		switch latest := log[s.noted.latest].Identity; {
		case s.held() != latest:
			return fmt.Sprintf("the latest that has been shown of %v is not held", log)
		case s.HasKey(s.w) && s.Key != latest.Key:
			return "a retired key signs"
		case s.HasKey(s.w) && (s.noted.unheard || s.noted.promised):
			return "a key signs on evidence from before an event that may have retired it"
		case !s.trusted() && !s.LookupDue() && s.LookupAt == 0:
			return "the key waits for a lookup that is not coming"
		case s.ChangedAt != 0 && s.FormerKeys+s.FormerHosts != "" && !s.LookupDue() && s.LookupAt == 0:
			return "nothing would show that the change has been removed"
		case !s.Loaded() && !slices.ContainsFunc(log[:s.noted.latest+1], func(op Operation) bool { return op.Gone }):
			return "it was purged with no tombstone"
		}
		return ""
	})
}

// spoken is what each party has said of the account.
type spoken struct {
	takedowns                   [2]bool // each relay's, until it lifts that
	hidden                      bool    // by the operator
	hostObjects                 bool    // in its last answer
	announced, unlisted, noHost bool    // each has at some time borne a deletion out
	neverHosted                 bool    // its present host has not answered that it has it
	abandoned                   bool    // it has had no host for two weeks, and got none before a purge
	deniedAt                    Time    // first, by the host
}

type accountWorld = small[spoken]

func (s *small[G]) lookUpHeld() { s.lookUp(Operation{Identity: s.held(), Made: s.OperatedAt}) }

// hostAnswers is a check as a job makes it.
func hostAnswers(s *accountWorld, c Claim) {
	if s.Host == "" {
		return
	}
	if c.Status == Deleted {
		if s.lookUpHeld(); s.noted.deniedAt == 0 {
			s.noted.deniedAt = s.w.Now
		}
	}
	s.noted.neverHosted = s.noted.neverHosted && c.Status == Deleted
	if s.noted.hostObjects = !c.Active; c.Active && s.noted.takedowns == [2]bool{} { // A takedown must hold although its relay is not heard.
		s.NoRelayObjects(s.w)
	}
	s.Decided(s.w, c, ByHost)
}

func moveTo(host string) func(*accountWorld) {
	return func(s *accountWorld) {
		if s.Host != host {
			s.Exported(s.w, Entry{Identity: Identity{Key: "a", Host: host}, Seq: s.DirectorySeq + 1, Made: s.OperatedAt + 1})
			s.noted.neverHosted = s.Loaded()
			s.noted.abandoned = s.noted.abandoned && !s.Loaded()
			s.noted.noHost = s.noted.noHost || host == ""
		}
	}
}

// words returns the moves of each party that speaks without being asked.
func words() (parties [][]move[spoken]) {
	var rows []move[spoken]
	var events [2][]move[spoken]
	for _, status := range []string{"", Takendown, Deleted} {
		c := Claim{Active: status == "", Status: status, Rev: 1}
		rows = append(rows, move[spoken]{"row " + status, func(s *accountWorld) {
			s.Listed(s.w, hostOne, c)
			s.noted.unlisted = s.noted.unlisted || status == Deleted
		}})
		for i, relay := range []string{relayA, relayB} {
			events[i] = append(events[i], move[spoken]{relay + " " + status, func(s *accountWorld) {
				s.Account(s.w, Claim{Active: c.Active, Status: status, Relay: relay})
				s.noted.takedowns[i] = status == Takendown || status == Deleted && s.noted.takedowns[i]
				s.noted.announced = s.noted.announced || status == Deleted
			}})
		}
	}
	rows = append(rows, move[spoken]{"left out", func(s *accountWorld) { s.Vanished(); s.noted.unlisted = true }})
	hide := move[spoken]{"hide or unhide", func(s *accountWorld) { s.noted.hidden = !s.noted.hidden; s.Hide(s.noted.hidden) }}
	return [][]move[spoken]{rows, events[0], events[1], {hide}}
}

func accountMoves() []move[spoken] {
	moves := append(slices.Concat(words()...), []move[spoken]{
		{"event", func(s *accountWorld) { s.Announced(s.w) }},
		{"lookup", (*accountWorld).lookUpHeld},
		{"move", moveTo(hostTwo)},
		{"no host", moveTo("")},
		{"ban", func(s *accountWorld) { s.Banned(s.w) }},
		{"host fails", func(s *accountWorld) { s.CheckFailed(s.w, errDown) }},
		{"six minutes", func(s *accountWorld) { s.pass(6 * time.Minute) }},
		{"a day", func(s *accountWorld) { s.pass(24 * time.Hour) }},
		{"two weeks and a lookup", func(s *accountWorld) {
			s.pass(arrivalLasts)
			s.lookUpHeld()
			s.noted.abandoned = s.noted.abandoned || s.Host == ""
		}},
		{"a dated activation", func(s *accountWorld) {
			s.Account(s.w, Claim{Active: true, Relay: relayA, Date: s.w.Now})
			s.noted.takedowns[0] = false
		}},
		{"an old deactivation", func(s *accountWorld) { s.Account(s.w, Claim{Status: Deactivated, Relay: relayB, Date: 1}) }},
		{"an old takedown", func(s *accountWorld) {
			s.Account(s.w, Claim{Status: Takendown, Relay: relayB, Date: 1})
			s.noted.takedowns[1] = true
		}},
		{"a relay carries a commit", func(s *accountWorld) { s.noteCarried(s.w, relayA, atp.RevAt(s.w.Now.Std(), 0)) }},
		{"a relay lists it as deleted", func(s *accountWorld) {
			s.Relayed(s.w, Claim{Status: Deleted, Relay: relayA})
			s.noted.announced = true
		}},
	}...)
	for _, status := range []string{"", Deactivated, Takendown, Deleted} {
		moves = append(moves, move[spoken]{"host " + status, func(s *accountWorld) { hostAnswers(s, Claim{Active: status == "", Status: status, Rev: 1}) }})
	}
	return moves
}

func TestNoWordsInAnyOrderShowOrPurgeWronglyOrLeaveARepoStuck(t *testing.T) {
	for _, chosen := range []bool{false, true} {
		t.Run(fmt.Sprint("chosen ", chosen), func(t *testing.T) {
			t.Parallel()
			start := newSmall[spoken](Operation{Identity: Identity{Key: "a", Host: hostOne}, Made: 1}, chosen)
			t.Log(explore(t, start, accountMoves(), accountFlaw), "states")
		})
	}
}

func accountFlaw(s accountWorld) string {
	n := s.noted
	denied := n.deniedAt != 0
	switch {
	case s.Served() && (n.hidden || n.hostObjects || n.takedowns != [2]bool{}):
		return "it is shown over an objection"
	case !s.Loaded() && !n.abandoned && (!n.announced || !n.noHost) && (!denied || !n.announced && !n.unlisted && s.w.Now < n.deniedAt.Add(24*time.Hour)):
		return "one party's word has purged it"
	case !s.Loaded() && n.neverHosted && !n.announced && !n.abandoned && s.w.Now < n.deniedAt.Add(14*24*time.Hour):
		return "a host that never had it has purged it"
	case !settlesAs(s, "").Served():
		return "a living account is not shown within ten minutes"
	case settlesAs(s, Deleted).Loaded():
		return "a deleted account is not purged within ten minutes"
	}
	return ""
}

// settlesAs has every party tell the truth for ten minutes. The host and the directory speak only if the repo asks them,
// but for a listing every other minute, which a chosen repo does not get.
func settlesAs(s accountWorld, status string) *accountWorld {
	truth := Claim{Active: status == "", Status: status, Rev: 1, Unlisted: s.w.Chosen}
	s.noted.takedowns = [2]bool{}
	s = s.after(func(s *accountWorld) { s.Hide(false) }).after(moveTo(hostOne))
	for minute := 0; minute < 10 && (s.Status != status || s.Loaded() != truth.Active); minute++ {
		s = s.after(func(s *accountWorld) {
			if s.pass(time.Minute); s.w.Chosen || minute%2 != 0 {
				return
			} else if truth.Active {
				s.Listed(s.w, hostOne, truth)
			} else {
				s.Vanished()
			}
		})
		for turns := 0; turns < 5 && (s.LookupDue() || s.Decide(s.w).Request != NoRequest); turns++ {
			s = s.after(func(s *accountWorld) {
				switch request := s.Decide(s.w).Request; {
				case s.LookupDue() || request == Resolve:
					s.lookUpHeld()
				case request == AskHost || !truth.Active:
					truth.Deleted = status == Deleted && s.MayBeArriving() // Only then are the relays asked.
					hostAnswers(s, truth)
				default:
					s.Fetched(s.w, Attempt{}, smallCommit)
				}
			})
		}
	}
	return &s
}

func TestWhetherAnAccountIsShownDoesNotDependOnWhoSpokeFirst(t *testing.T) {
	t.Parallel()
	start, moves, parties := newSmall[spoken](Operation{Identity: Identity{Key: "a", Host: hostOne}, Made: 1}, false), accountMoves(), words()
	for n := range len(moves) * len(moves) {
		first, second := moves[n%len(moves)], moves[n/len(moves)]
		s := start.after(first.do).after(second.do)
		for i, party := range parties {
			for _, a := range party {
				for _, b := range slices.Concat(parties[:i]...) {
					if ab, ba := s.after(a.do).after(b.do), s.after(b.do).after(a.do); ab.Served() != ba.Served() {
						require.Fail(t, "the order matters", "%s; %s; and then %s with %s", first.name, second.name, a.name, b.name)
					}
				}
			}
		}
	}
}
