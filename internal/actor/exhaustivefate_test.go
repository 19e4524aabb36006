package actor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// In this small world nobody lies, and the moves are what truly happens to the account. No event need tell of it.

// fate is the truth about the account and its directory.
type fate struct {
	log              [8]Operation
	logged, exported int           // how many operations there are, and how many of them the export has shown
	lag              time.Duration // of lookups
	deleted          bool
	formerHostServes bool
	wasDead          bool
	calledDeleted    bool // by an event, which may be a former host's
	mayPurge         bool // at some time it was deleted or dead, or had no host and was called deleted
}

type fateWorld = small[fate]

// A host bears an answer out by a signature, so this world has one.
var fateKey, fateHead = func() (verify.Key, verify.Commit) {
	repo := verifytest.NewRepo("did:plc:small")
	repo.Commit()
	return repo.Key(), repo.Head()
}()

func (f *fate) identity() Identity { return f.log[f.logged-1].Identity }

func (f *fate) claim(host string) Claim {
	if id := f.identity(); id.Gone && !f.deleted || host == id.Host && !f.deleted || host != id.Host && f.formerHostServes {
		return Claim{Active: true, Rev: 1}
	}
	return Claim{Status: Deleted, Unlisted: true}
}

func operate(id Identity) func(*fateWorld) {
	return func(s *fateWorld) {
		if f := &s.noted; id != f.identity() && f.logged < len(f.log) {
			s.w.Now++ // No two have one date.
			f.log[f.logged], f.wasDead = Operation{Identity: id, Made: s.w.Now}, f.wasDead || id.Gone
			f.logged, f.mayPurge = f.logged+1, f.mayPurge || id.Gone || id.Host == "" && f.calledDeleted
		}
	}
}

// strikeOut makes an operation that lasts for one lookup. journal/purges-without-the-export.md says why none follows a tombstone.
func strikeOut(id Identity) func(*fateWorld) {
	return func(s *fateWorld) {
		if f := &s.noted; f.identity() == s.held() && s.Host != "" && !f.wasDead && f.logged < len(f.log) {
			*s = s.after(operate(id)).after(lookUpFate)
			f.logged--
		}
	}
}

func callDeleted(s *fateWorld) {
	s.Account(s.w, Claim{Status: Deleted, Relay: relayA})
	s.noted.calledDeleted, s.noted.mayPurge = true, s.noted.mayPurge || s.noted.identity().Host == ""
}

func lookUpFate(s *fateWorld) {
	f := &s.noted
	log := f.log[:f.logged]
	for len(log) > 1 && s.w.Now < log[len(log)-1].Made.Add(f.lag) {
		log = log[:len(log)-1]
	}
	a := Answer{Identity: log[len(log)-1].Identity, Log: log, Began: s.w.Now, Deleted: f.deleted}
	if op, sought := s.SoughtInExport(s.w, &a); sought && s.exportUp {
		a.Export = ExportLacks
		for _, logged := range f.log[:f.logged] {
			if logged == op {
				a.Export = ExportHas
			}
		}
	}
	if host := s.Witness(s.w, &a); host != "" {
		if a.Refused = !f.claim(host).Active; !a.Refused {
			a.Head = &fateHead
		}
	}
	s.take(a)
}

// runFate is the shard's work for some minutes, or until the mirror is right.
func runFate(s *fateWorld, minutes int, untilRight bool) {
	const step = 15 * time.Second
	for i := 1; i <= 4*minutes && (!untilRight || !isRight(s)); i++ {
		answerRequests(s)
		*s = s.after(func(s *fateWorld) {
			for f := &s.noted; s.exportUp && f.exported < f.logged; f.exported++ {
				s.Exported(s.w, Entry{Identity: f.log[f.exported].Identity, Seq: int64(f.exported + 1), Made: f.log[f.exported].Made})
			}
			if s.exportUp {
				s.w.PolledAt, s.w.ExportedUntil = s.w.Now.Add(step), s.w.Now.Add(step)
			}
			if s.pass(step); i%4 == 0 && s.NeedsRenewal(s.w) {
				lookUpFate(s)
			}
			if c := s.noted.claim(s.Host); i%8 != 0 || s.w.Chosen || s.Host == "" {
				return
			} else if c.Active {
				s.Listed(s.w, s.Host, c)
			} else {
				s.Vanished()
			}
		})
		answerRequests(s)
	}
}

func answerRequests(s *fateWorld) {
	for turns := 0; turns < 5 && (s.LookupDue() || s.request(s.w) != NoRequest); turns++ {
		*s = s.after(func(s *fateWorld) {
			host, c := s.Host, s.noted.claim(s.Host)
			switch request := s.request(s.w); {
			case s.LookupDue() || request == Resolve:
				lookUpFate(s)
			case !c.Active:
				c.Deleted = s.noted.deleted && s.MayBeArriving()
				if lookUpFate(s); s.Host == host {
					s.Decided(s.w, c, ByHost)
				}
			case request == AskHost:
				s.Decided(s.w, c, ByHost)
			default:
				s.Fetched(s.w, Attempt{}, smallCommit)
			}
		})
	}
}

func isRight(s *fateWorld) bool {
	switch id := s.noted.identity(); {
	case id.Gone || s.noted.deleted:
		return !s.Loaded()
	case id.Host == "":
		return !s.Served()
	default:
		return s.Served() && s.Host == id.Host
	}
}

func fateMoves() []move[fate] {
	return []move[fate]{
		{"move", operate(Identity{Key: fateKey, Host: hostTwo})},
		{"move back", operate(Identity{Key: fateKey, Host: hostOne})},
		{"no host", operate(Identity{Key: fateKey})},
		{"tombstone", operate(Identity{Gone: true})},
		{"tombstone, struck out", strikeOut(Identity{Gone: true})},
		{"no host, struck out", strikeOut(Identity{Key: fateKey})},
		{"deletion", func(s *fateWorld) {
			if s.noted.deleted, s.noted.mayPurge = true, true; s.noted.identity().Host == "" {
				callDeleted(s) // Otherwise it only stays hidden, until the relays are asked again.
			}
		}},
		{"#identity", func(s *fateWorld) { s.Announced(s.w) }},
		{"#account", callDeleted},
		{"gap", func(s *fateWorld) { s.w.GapAt = s.w.Now }},
		{"the export fails or returns", func(s *fateWorld) { s.exportUp = !s.exportUp }},
		{"a minute", func(s *fateWorld) { runFate(s, 1, false) }},
		{"six minutes", func(s *fateWorld) { runFate(s, 6, false) }},
	}
}

func TestALivingAccountIsNeverPurgedAndEveryFateShowsWithinTenMinutes(t *testing.T) {
	first := Operation{Identity: Identity{Key: fateKey, Host: hostOne}, Made: 1}
	for n := range 8 {
		chosen, f := n&1 != 0, fate{log: [8]Operation{first}, logged: 1, exported: 1, formerHostServes: n&2 != 0, lag: time.Duration(n/4) * maxLag}
		t.Run(fmt.Sprint("chosen ", chosen, ", former host serves ", f.formerHostServes, ", lag ", f.lag), func(t *testing.T) {
			t.Parallel()
			start := newSmall[fate](first, chosen)
			start.noted, start.exportUp, start.w.PolledAt = f, false, start.w.Now
			t.Log(explore(t, start, fateMoves(), func(s fateWorld) string {
				switch runFate(&s, 10+int(f.lag/time.Minute), true); {
				case !s.noted.mayPurge && s.wasPurged:
					return "a living account is purged"
				case !isRight(&s):
					return fmt.Sprintf("ten minutes after the directory could tell, it is %q at %q, loaded: %t", s.Status, s.Host, s.Loaded())
				}
				return ""
			}), "states")
		})
	}
}

// While the export is down, a lookup shows an operation and later ones lack it. It was struck out, or a replica is stale.
// Both worlds share one history until the export returns.
func TestTheExportsReturnSettlesAnOperationThatLookupsHaveLost(t *testing.T) {
	first := Operation{Identity: Identity{Key: fateKey, Host: hostOne}, Made: 1}
	for _, id := range []Identity{{Key: "b", Host: hostTwo}, {Gone: true}} {
		s := newSmall[fate](first, false)
		s.noted, s.exportUp = fate{log: [8]Operation{first}, logged: 1, exported: 1, formerHostServes: true}, false
		s = s.after(operate(id)).after(lookUpFate)
		s.noted.logged--
		runFate(&s, 90, false)
		require.Equal(t, id.Gone, s.HasKey(s.w), "only a key that no other has replaced may sign meanwhile")

		for logged, world := range map[int]string{1: "struck out", 2: "stale"} {
			s := s
			s.noted.logged, s.exportUp = logged, true
			runFate(&s, 2, false)
			require.True(t, isRight(&s) && s.HasKey(s.w), "%s, tombstone: %t", world, id.Gone)
		}
	}
}
