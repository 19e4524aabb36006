package engine

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// oneHost is a network of small repos with no traffic.
func oneHost(seed uint64, repos int, faults ...sim.Fault) sim.Config {
	return sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: repos, MaxRecords: 10, Active: 1}, Hosts: []sim.HostGroup{{Count: 1}}, Faults: faults}
}

// hit applies a fault to a repo.
func (w *world) hit(repo int, f sim.Fault) {
	w.t.Helper()
	f.Repo = strconv.Itoa(repo)
	require.NoError(w.t, w.net.Inject(f))
}

// requests counts what the first host was asked.
func (w *world) requests(endpoint string) (n int) {
	for _, r := range w.net.Hosts()[0].Requests() {
		if r.Endpoint == endpoint {
			n++
		}
	}
	return n
}

// awaitListing has the first host listed from start to end.
func (w *world) awaitListing() {
	w.t.Helper()
	ctx, host := w.t.Context(), w.net.Hosts()[0].URL
	asked := time.Now()
	w.eventually(func() error { return w.node.Hosts().Sweep(ctx, host) })
	w.eventually(func() error {
		sum, err := w.node.Hosts().Hosts(ctx, hosts.Query{Host: host})
		if err == nil && (len(sum.Hosts) == 0 || sum.Hosts[0].LastSweep.Before(asked)) {
			err = fmt.Errorf("not listed yet: %+v", sum)
		}
		return err
	})
}

func TestALostCommitIsFoundByItsHeadAlone(t *testing.T) {
	for _, kind := range []string{"host-empty-rev", "host-number-rev", "host-first-rev"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t, oneHost(1, 10, sim.Fault{Kind: kind, Host: "0", Early: true}))
			w.converge()
			w.hit(3, sim.Fault{Kind: "lose-last"})
			w.awaitListing()
			w.converge()
			w.awaitListing()
			progress, err := w.node.Progress(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 10, progress.Synchronized)
			require.Equal(t, 11, w.requests("getRepo"))
			require.Zero(t, w.requests("getRepoStatus"))
		})
	}
}

func TestARepoIsBehindUntilALateExportCatchesUpWithTheListing(t *testing.T) {
	w := newWorld(t, oneHost(2, 5))
	w.converge()
	repo := w.net.Repo(3)
	for range 3 { // Each spoils one export, and two used to end the search.
		w.hit(3, sim.Fault{Kind: "export-stale", Silent: true})
	}
	w.hit(3, sim.Fault{Kind: "lose-last"})
	w.awaitListing()
	reasons := map[string]bool{}
	w.awaitRepo(repo.DID(), func(info query.RepoInfo) bool {
		if info.Rev == atp.Rev(repo.State().Rev) {
			return true
		}
		require.Equal(t, query.StateDesynchronized, info.State)
		require.EqualValues(t, repo.State().Rev, info.Newest)
		reasons[info.Why] = true
		return false
	})
	require.Contains(t, reasons, "the host's export is no newer than our copy")
	require.NotContains(t, reasons, "")
	w.audit()
}

func TestAccountsThatTheHostDoesNotListAreFoundAmongJunkAtABoundedCost(t *testing.T) {
	for name, junk := range map[string]int{"little junk": 20, "much junk": 1500} {
		t.Run(name, func(t *testing.T) {
			const listed, hidden = 5, 10
			network := oneHost(3, listed+hidden+junk)
			network.Relay.ListedShare = 1e-9 // Only the directory knows of them.
			if junk > 1000 {
				network.Relay.ListedShare = 1
			}
			for i := listed; i < network.Repos.Count; i++ {
				f := sim.Fault{Kind: "unlisted", Repo: strconv.Itoa(i), Early: true, Silent: true}
				if i >= listed+hidden {
					f.Kind = "delete"
				}
				network.Faults = append(network.Faults, f)
			}
			w := newWorld(t, network)
			w.converge(w.repos()[:listed+hidden]...)
			w.hit(listed, sim.Fault{Kind: "lose-last"})
			w.awaitListing()
			w.converge(w.repos()[:listed+hidden]...)

			const probes = 1024
			w.eventually(func() error {
				asked := map[int]bool{}
				for _, r := range w.net.Hosts()[0].Requests() {
					if r.Repo >= listed+hidden {
						require.False(t, asked[r.Repo], "a junk DID was asked about twice")
						asked[r.Repo] = true
					}
				}
				require.LessOrEqual(t, len(asked), probes+4*hidden)
				if len(asked) < min(junk, probes-hidden) {
					return fmt.Errorf("%d junk DIDs were asked about", len(asked))
				}
				return nil
			})
		})
	}
}

// wrongClock is a machine's clock that a test can set.
type wrongClock struct{ by atomic.Int64 }

func (c *wrongClock) set(by time.Duration) { c.by.Store(int64(by)) }

func (c *wrongClock) install(cfg *Config) {
	cfg.Clock = func() time.Time { return time.Now().Add(time.Duration(c.by.Load())) }
}

func (w *world) awaitSkew(want time.Duration) {
	w.t.Helper()
	w.eventually(func() error {
		if have := time.Duration(w.node.Stats().ClockSeconds) * time.Second; (have - want).Abs() > 30*time.Second {
			return fmt.Errorf("the clock is said to be %v ahead", have)
		}
		return nil
	})
}

func TestNoRepairWaitsForAClockThatWasFast(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			var machine wrongClock
			machine.set(time.Hour)
			w := newWorld(t, oneHost(4, 5), machine.install)
			w.converge()
			w.awaitSkew(time.Hour)
			w.hit(1, sim.Fault{Kind: "lose-last"})
			w.awaitListing() // The stream is now given 3 s to bring the commit.
			if machine.set(0); restart {
				w.start()
			}
			w.awaitRepo(w.net.Repo(1).DID(), func(info query.RepoInfo) bool { return time.Until(info.NextAt) < time.Minute })
			w.converge()
			w.awaitSkew(0)
		})
	}
}

func TestASlowClockIsNoticedAndHoldsNoCommitBack(t *testing.T) {
	var machine wrongClock
	machine.set(-10 * time.Minute)
	w := newWorld(t, oneHost(5, 5), machine.install)
	w.converge()
	w.awaitSkew(-10 * time.Minute)
	w.hit(1, sim.Fault{Kind: "commits", Count: 3})
	w.converge()
	require.Zero(t, w.node.Stats().Rejected)
	require.Equal(t, 5, w.requests("getRepo"))
}

func TestABrokenExportStartsTheLongBackoffAndAHostThatIsDownDoesNot(t *testing.T) {
	w := newWorld(t, oneHost(6, 5))
	w.converge()
	for repo, kind := range []string{"export-cut", "export-cut-between", "account-503"} {
		w.hit(repo, sim.Fault{Kind: kind, For: sim.Duration(time.Hour), Silent: true})
		w.hit(repo, sim.Fault{Kind: "sync-reset"})
		did := w.net.Repo(repo).DID()
		w.awaitRepo(did, func(info query.RepoInfo) bool { return info.Retries > 0 })
		s, err := w.node.local(w.node.cluster.ShardOf(did)).State(did)
		require.NoError(t, err)
		require.Equal(t, kind != "account-503", s.FailingSince != 0, kind)
	}
}

func TestLostCommitsOfManyChosenReposAreFoundByAListing(t *testing.T) {
	const chosen = 30
	w := newWorld(t, oneHost(7, 2*chosen), func(c *Config) { c.Chosen = true })
	var dids []string
	for _, repo := range w.repos()[:chosen] {
		dids = append(dids, repo.DID())
	}
	w.hit(0, sim.Fault{Kind: "unlisted"})
	require.NoError(t, w.node.Track(t.Context(), dids))
	w.converge(w.repos()[:chosen]...)
	// A listing that passes a repo before its host is known takes it for missing, and asks about it once.
	w.awaitListing()
	for repo := range chosen {
		w.awaitState(repo, func(s actor.State) bool { return repo == 0 || !s.Check })
	}
	loading := len(w.net.Hosts()[0].Requests())
	for repo := 1; repo < chosen; repo++ {
		require.LessOrEqual(t, requestsFor(w.net.Hosts()[0].Requests(), "getRepoStatus", repo), 1)
	}
	for repo := range 5 {
		w.hit(repo, sim.Fault{Kind: "lose-last"})
	}
	w.awaitListing()
	w.converge(w.repos()[:chosen]...)
	for i, r := range w.net.Hosts()[0].Requests() {
		require.Less(t, r.Repo, chosen, "a repo that is not chosen was asked about")
		require.False(t, i >= loading && r.Endpoint == "getRepoStatus" && r.Repo != 0, "a listed repo was polled")
	}
	progress, err := w.node.Progress(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, chosen, progress.Known)
}
