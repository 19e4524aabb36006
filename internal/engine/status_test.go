package engine

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/sim"
)

// Who may say what about an account, against servers that disagree. docs/internals/accounts.md has the rules.

// early is a fault, named after its kind, that is there before the mirror starts.
func early(kind, repo, host string) sim.Fault {
	return sim.Fault{Kind: kind, Name: kind, Repo: repo, Host: host, Early: true, Silent: true}
}

// disputed is a network of six repos: three on each of two hosts.
func disputed(faults ...sim.Fault) sim.Config {
	return sim.Config{Seed: 12, Repos: sim.ReposConfig{Count: 6, MaxRecords: 20, Active: 6}, Hosts: []sim.HostGroup{{Count: 2}}, Faults: faults}
}

func (w *world) cause(kind string, repo int) {
	w.t.Helper()
	require.NoError(w.t, w.net.Inject(sim.Fault{Kind: kind, Name: kind, Repo: strconv.Itoa(repo)}))
}

func (w *world) causeSilently(kind string, repo int) {
	w.t.Helper()
	require.NoError(w.t, w.net.Inject(sim.Fault{Kind: kind, Name: kind, Repo: strconv.Itoa(repo), Silent: true}))
}

func (w *world) end(kind string) { require.NoError(w.t, w.net.End(kind)) }

// awaitState waits for a repo's stored state.
func (w *world) awaitState(repo int, cond func(actor.State) bool) (s actor.State) {
	w.t.Helper()
	did := w.net.Repo(repo).DID()
	w.eventually(func() (err error) {
		if s, err = w.node.local(w.node.cluster.ShardOf(did)).State(did); err == nil && !cond(s) {
			err = fmt.Errorf("repo %d is %+v", repo, s)
		}
		return err
	})
	return s
}

// settlesAs waits until a repo has a status, with nothing left to ask.
func (w *world) settlesAs(repo int, status string) actor.State {
	w.t.Helper()
	return w.awaitState(repo, func(s actor.State) bool { return s.Status == status && !s.Check && !s.NeedsFetch() && !s.NeedsPurge() })
}

// requestsFor counts those to one method about a repo, or about any if that is -1.
func requestsFor(requests []sim.Request, endpoint string, repo int) (n int) {
	for _, r := range requests {
		if r.Endpoint == endpoint && (repo < 0 || r.Repo == repo) {
			n++
		}
	}
	return n
}

func (w *world) fetchesOf(repo int) int {
	return requestsFor(w.net.Hosts()[w.net.Repo(repo).State().Host].Requests(), "getRepo", repo)
}

// listAgain returns once the first host has been listed so many more times.
func (w *world) listAgain(times int) {
	w.t.Helper()
	h := w.net.Hosts()[0]
	want := requestsFor(h.Requests(), "listRepos", -1) + 2*times + 1 // A listing ends with an empty page.
	w.eventually(func() error {
		if have := requestsFor(h.Requests(), "listRepos", -1); have < want {
			return fmt.Errorf("%d pages of %d: %w", have, want, w.node.hosts.Sweep(w.t.Context(), h.URL))
		}
		return nil
	})
}

// listening returns once the stream's events reach the mirror.
func (w *world) listening() {
	w.t.Helper()
	w.eventually(func() error {
		if !w.node.Stats().Streams[0].Connected {
			return fmt.Errorf("not connected to %s", w.net.RelayURL())
		}
		return nil
	})
}

func (w *world) readRelay() {
	w.t.Helper()
	w.eventually(func() error {
		if state := w.node.hosts.Relay(w.net.RelayURL()); !state.Done {
			return fmt.Errorf("the relay is at %+v", state)
		}
		return nil
	})
}

// awaitSavedReading waits until the store shows the relay's list as read since a gap. A restart before that rightly reads it again.
func (w *world) awaitSavedReading() {
	w.t.Helper()
	relay := w.net.RelayURL()
	w.eventually(func() error {
		var read bool
		err := w.node.local(w.node.cluster.ShardOf(relay)).HostRows(func(name string, row []byte) {
			var s hosts.RelayState
			if name != relay && strings.HasSuffix(name, relay) && cbor.Unmarshal(row, &s) == nil {
				read = read || s.Done && s.Gaps > 0 && s.Round > s.Gaps
			}
		})
		return cmp.Or(err, unless(read, "the reading has not been saved"))
	})
}

func TestAServerThatTheHostRedirectsToDeletesNothing(t *testing.T) {
	for _, kind := range []string{"redirect-repo", "redirect-all"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t, disputed(early(kind, "2", "")))
			w.converge(w.net.Repo(0), w.net.Repo(1))
			w.listening()
			held := w.settlesAs(1, "")
			require.NoError(t, w.net.Inject(sim.Fault{Kind: kind, Name: "later", Repo: "1"}))
			w.cause("replay-delete", 1)
			w.cause("lose-last", 1)
			w.listAgain(1)
			for _, repo := range []int{1, 2} {
				s := w.awaitState(repo, func(s actor.State) bool {
					require.NotEqual(t, actor.Deleted, s.Status)
					return s.Active() && strings.Contains(s.Problem, "redirected to another server")
				})
				require.Equal(t, repo == 1, s.Root == held.Root)
			}
			w.end(kind)
			w.end("later")
			w.converge()
			w.audit()
		})
	}
}

func TestAListingThatIsRedirectedHidesNothing(t *testing.T) {
	w := newWorld(t, disputed(early("host-redirect-list", "", "0")), func(c *Config) {
		c.Apps = []app.Config{{Name: "ledger", App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
			b.Add([]byte(c.Kind.String()), 1)
			return nil
		})}}
	})
	w.converge()
	w.listAgain(1)
	w.converge()
	require.Equal(t, []int64{0}, w.sums(app.Status.String()))
}

func TestAHostThatContradictsItsListingIsFetchedAtMostTwice(t *testing.T) {
	w := newWorld(t, disputed(early("host-lists-active", "", "0"), early("deactivate", "0", ""),
		early("refuse-export", "1", ""), early("store-gone", "2", "")))
	w.listening()
	w.listAgain(5)
	for repo, status := range []string{actor.Deactivated, actor.Deactivated, actor.Deactivated} {
		w.settlesAs(repo, status)
		require.LessOrEqual(t, w.fetchesOf(repo), 2, "repo %d", repo)
	}
	w.end("refuse-export")
	w.end("store-gone")
	for repo := range 3 {
		w.cause("activate", repo)
	}
	w.converge()
	w.audit()
}

func TestNotFoundDeletesAnAccountOnlyIfGetRepoSaysIt(t *testing.T) {
	w := newWorld(t, disputed(early("host-no-status", "", "0")))
	w.converge()
	w.listening()
	w.cause("replay-delete", 0)
	w.cause("store-gone", 1)
	w.cause("replay-delete", 1)
	w.causeSilently("delete", 2)
	w.listAgain(1)
	require.Zero(t, w.settlesAs(1, actor.Deleted).Records)
	require.Zero(t, w.settlesAs(2, actor.Deleted).Records)
	<-w.net.Fired("host-no-status")
	w.settlesAs(0, "")
	require.EqualValues(t, 6, w.node.Stats().Loads)
}

// However the relay answers, the account is never even fetched.
func TestANewMirrorServesNothingThatItsRelayHasTakenDown(t *testing.T) {
	for _, kind := range []string{"relay-no-status", "relay-list-hang", "relay-list-500", "relay-no-list", "relay-lists-active", "chosen"} {
		t.Run(kind, func(t *testing.T) {
			network := disputed(early("relay-hold", "1", ""))
			if kind != "chosen" {
				network.Faults = append(network.Faults, early(kind, "", ""))
			}
			w := newWorld(t, network, func(c *Config) { c.Chosen = kind == "chosen" })
			if kind == "chosen" {
				require.NoError(t, w.node.Track(t.Context(), []string{w.net.Repo(0).DID(), w.net.Repo(1).DID()}))
			}
			w.converge(w.net.Repo(0))
			w.listening()
			w.settlesAs(1, actor.Takendown)
			require.Zero(t, w.fetchesOf(1))
			w.end("relay-hold")
			w.cause("activate", 1) // The hold was silent, and so is its end.
			w.converge(w.net.Repo(1))
		})
	}
}

func TestARelayThatAnswersNothingHoldsNothingUpAndIsHeardLater(t *testing.T) {
	for _, kind := range []string{"relay-list-500", "relay-status-500"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t, disputed(early("relay-hold", "1", ""), early("relay-list-500", "", ""), early("relay-status-500", "", "")))
			w.converge()
			w.eventually(func() error { return unless(len(w.node.Stats().UnheardRelays) == 1, "the relay is not reported") })
			w.end(kind)
			require.Positive(t, w.awaitState(1, func(s actor.State) bool { return s.Status == actor.Takendown }).Records)
			w.eventually(func() error { return unless(len(w.node.Stats().UnheardRelays) == 0, "the relay is still reported") })
		})
	}
}

func TestTakedownsThatAGapHidAreFoundAndTheRelayIsThenLeftAlone(t *testing.T) {
	for _, kind := range []string{"relay-status-500", "relay-lists-active"} {
		t.Run(kind, func(t *testing.T) {
			network := disputed(early("relay-hold", "1", ""), early(kind, "", ""))
			network.Relay.Notices = true
			w := newWorld(t, network)
			w.converge(w.net.Repo(0), w.net.Repo(2))
			w.awaitState(1, func(s actor.State) bool { return s.Status == actor.Takendown })
			w.readRelay()
			w.listAgain(3)
			require.Equal(t, 1, requestsFor(w.net.RelayRequests(), "listRepos", -1))

			w.end("relay-hold")
			w.causeSilently("relay-hold", 2)
			w.node.hosts.Suspect()
			held := w.awaitState(2, func(s actor.State) bool { return s.Status == actor.Takendown })
			require.True(t, held.Loaded())
			w.converge(w.net.Repo(0), w.net.Repo(1))

			w.awaitSavedReading()
			w.start()
			w.listAgain(3)
			require.Equal(t, 2, requestsFor(w.net.RelayRequests(), "listRepos", -1))
		})
	}
}

func TestALiftedTakedownEndsAlthoughTheRelaysStatusFails(t *testing.T) {
	w := newWorld(t, disputed(early("relay-status-500", "", "")))
	w.converge()
	w.listening()
	w.cause("relay-hold", 1)
	w.awaitState(1, func(s actor.State) bool { return strings.Contains(s.Problem, "could not be confirmed") })
	w.listAgain(1)
	require.Equal(t, actor.Takendown, w.awaitState(1, func(actor.State) bool { return true }).Status)
	w.end("relay-hold")
	w.converge()
}

func TestABannedHostIsAskedNothingAndItsAccountsAreHidden(t *testing.T) {
	w := newWorld(t, disputed(early("host-banned", "", "1")))
	w.converge(w.net.Repo(0))
	require.NoError(t, w.node.Track(t.Context(), []string{w.net.Repo(4).DID()}))
	w.settlesAs(4, actor.Takendown)
	require.Empty(t, w.net.Hosts()[1].Requests())

	w.converge(w.net.Repo(1), w.net.Repo(2))
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-banned", Host: "0"}))
	w.end("host-banned")
	for repo := range 3 {
		require.Positive(t, w.settlesAs(repo, actor.Takendown).Records)
		w.converge(w.net.Repo(3 + repo))
	}

	w.start(func(c *Config) { c.IgnoreBans = true })
	w.listAgain(1)
	w.converge()
	w.audit()
}

// At five loads a second, the last repo's turn is two minutes away.
func TestAFalseDeletionOfARepoThatIsNotLoadedIsCheckedAtOnce(t *testing.T) {
	network := small(13, 600)
	network.Hosts = []sim.HostGroup{{Limits: sim.Limits{Limit: 3000, RepoLimit: 5, Window: sim.Duration(time.Second)}}}
	w := newWorld(t, network)
	w.listening()
	last := 0
	for i, repo := range w.repos() {
		if repo.DID() > w.net.Repo(last).DID() {
			last = i
		}
	}
	w.awaitState(last, func(s actor.State) bool { return s.Known })
	w.cause("replay-delete", last)
	w.eventually(func() error {
		if requestsFor(w.net.Hosts()[0].Requests(), "getRepoStatus", last) == 0 {
			return fmt.Errorf("repo %d has not been asked after", last)
		}
		return nil
	})
	require.Zero(t, w.awaitState(last, func(s actor.State) bool { return s.Active() }).Rev)
	require.Less(t, w.node.Stats().Loads, int64(300))
}

func TestAMissingExportPurgesNothingWhileTheHostHasTheAccount(t *testing.T) {
	w := newWorld(t, disputed())
	w.converge()
	w.listening()
	w.cause("export-missing", 1)
	w.cause("lose-last", 1)
	w.listAgain(1)
	w.awaitState(1, func(s actor.State) bool {
		require.True(t, s.Served())
		return s.Behind && strings.Contains(s.Problem, "RepoNotFound")
	})
	w.end("export-missing")
	w.converge()
	w.audit()
}
