package handles

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
)

const name = "name.example.com"

// world has two accounts that claim one handle, which names alice. Nothing under dead.com answers.
type world struct {
	Accounts
	t       *testing.T
	points  map[string]string
	repos   map[string]*query.RepoInfo
	lookups atomic.Int32
}

func inAWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, points: map[string]string{name: alice}, repos: map[string]*query.RepoInfo{
			alice: {Active: true, Loaded: true, Handle: "Name.example.com"}, bob: {Active: true, Loaded: true, Handle: name},
		}}
		w.Checker = NewChecker(Config{TrustFor: ReadsTrustFor, Rate: ReadsRate, Lookup: func(ctx context.Context, handle string) (string, error) {
			if w.lookups.Add(1); strings.HasSuffix(handle, "dead.com") {
				<-ctx.Done()
				return "", ctx.Err()
			}
			return w.points[handle], nil
		}})
		defer w.Close()
		w.Repo = func(_ context.Context, did string) (query.RepoInfo, error) {
			if w.repos[did] == nil {
				return query.RepoInfo{}, query.ErrUnknownRepo
			}
			return *w.repos[did], nil
		}
		test(t, w)
	})
}

func (w *world) resolves(name, want string, wantErr error) {
	w.t.Helper()
	did, err := w.Resolve(w.t.Context(), name)
	require.ErrorIs(w.t, err, wantErr)
	require.Equal(w.t, want, did)
}

func (w *world) verdict(did, claimed string) Verdict {
	return VerdictOf(w.Check(w.t.Context(), did, claimed))
}

func TestBothSidesMustAgree(t *testing.T) {
	inAWorld(t, func(t *testing.T, w *world) {
		w.resolves("@NAME.example.com", alice, nil)
		require.Equal(t, Verified, w.verdict(alice, "Name.example.com"))
		require.Equal(t, Invalid, w.verdict(bob, name))
		w.resolves(bob, bob, nil)
		for _, never := range []string{"printer.local", "alice.test", None} {
			w.resolves(never, "", ErrNotFound)
		}
		for _, malformed := range []string{"", "nodot", "a/b.com", "a.com:80", "127.0.0.1", "did:"} {
			w.resolves(malformed, "", query.ErrInvalid)
			require.Equal(t, Invalid, w.verdict(alice, malformed))
		}

		w.repos[alice].Active = false
		w.resolves(name, "", ErrNotFound)
		did, err := w.ResolveAny(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, alice, did)
		*w.repos[alice] = query.RepoInfo{Active: true, Loaded: true, Handle: "other.example.com"}
		w.resolves(name, "", ErrNotFound)
		*w.repos[alice] = query.RepoInfo{Active: true}
		w.resolves(name, "", query.ErrNotLoaded)
		delete(w.repos, alice)
		w.resolves(name, "", query.ErrUnknownRepo)
		require.EqualValues(t, 1, w.lookups.Load())
	})
}

func TestAHandlePassesToAnotherAccount(t *testing.T) {
	for how, notice := range map[string]func(*world){
		"in time":                 func(*world) { time.Sleep(ReadsTrustFor - askAgainAfter) },
		"the first gives it up":   func(w *world) { w.repos[alice].Handle = "other.example.com" },
		"the second is looked at": func(w *world) { require.Equal(w.t, Verified, w.verdict(bob, name)) },
	} {
		t.Run(how, func(t *testing.T) {
			inAWorld(t, func(t *testing.T, w *world) {
				w.resolves(name, alice, nil)
				w.points[name] = bob
				time.Sleep(askAgainAfter)
				notice(w)
				w.resolves(name, bob, nil)
				require.Equal(t, Invalid, w.verdict(alice, name))
			})
		})
	}
}

func TestSilenceLeavesAHandleUnchecked(t *testing.T) {
	inAWorld(t, func(t *testing.T, w *world) {
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, Unchecked, VerdictOf(w.Check(brief, alice, "dead.com")))
		w.resolves("dead.com", "", ErrNoAnswer)
		require.Equal(t, Unchecked, w.verdict(alice, "dead.com"))
		require.EqualValues(t, 1, w.lookups.Load())
	})
}

func TestAFloodOfNamesStaysWithinTheBudget(t *testing.T) {
	for pattern, most := range map[string]int{"a%d.dead.com": 5 * ReadsRate / 2, "a%d.one.com": 4 * ReadsRate, "a.many%d.com": 5 * ReadsRate} {
		inAWorld(t, func(t *testing.T, w *world) {
			var asking sync.WaitGroup
			var refused atomic.Int32
			for i := range 3000 {
				asking.Go(func() {
					if _, err := w.Resolve(t.Context(), fmt.Sprintf(pattern, i)); errors.Is(err, ErrBusy) {
						refused.Add(1)
					}
				})
				time.Sleep(time.Millisecond)
			}
			require.GreaterOrEqual(t, int(refused.Load()), 3000-most)
			require.LessOrEqual(t, int(w.lookups.Load()), most)
			if !strings.Contains(pattern, "many") {
				w.resolves(name, alice, nil)
				for i := range ReadsRate - 2 {
					w.resolves(fmt.Sprintf("other%d.com", i), "", ErrNotFound)
				}
			}
			asking.Wait()
		})
	}
}

func TestOneDomainMayHaveTheWholeRateWhileNoOtherNeedsIt(t *testing.T) {
	inAWorld(t, func(_ *testing.T, w *world) {
		for i := range 30 * ReadsRate {
			w.resolves(fmt.Sprintf("a%d.one.com", i), "", ErrNotFound)
			time.Sleep(time.Second / ReadsRate)
		}
	})
}
