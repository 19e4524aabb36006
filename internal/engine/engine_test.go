package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/sim"
)

func TestMirrorsAndFollowsAcrossARestart(t *testing.T) {
	network := small(1, 100)
	network.Traffic = traffic(200, 4*time.Second)
	network.Faults = []sim.Fault{{Kind: "drop", Share: 0.02}, {Kind: "duplicate", Share: 0.02}, {Kind: "reorder", Share: 0.02}}
	w := newWorld(t, network)
	require.NoError(t, w.node.AddConsumer(t.Context(), "all", nil))
	played := make(chan error)
	go func() { played <- w.net.Play(t.Context()) }()
	time.Sleep(2 * time.Second)
	w.start()
	require.NoError(t, <-played)
	w.converge()
	w.audit()
	consumed := w.consume("all")
	for _, repo := range w.repos() {
		require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), consumed[repo.DID()])
	}
}

func TestAccountLife(t *testing.T) {
	w := newWorld(t, small(2, 20))
	w.converge()
	for i, kind := range []string{"deactivate", "takedown", "delete", "rotate-key", "migrate"} {
		require.NoError(t, w.net.Inject(sim.Fault{Kind: kind, Repo: fmt.Sprint(i + 1)}))
	}
	w.eventually(func() error {
		if !slices.ContainsFunc(w.net.Repo(5).History(0), func(e sim.Event) bool { return len(e.Ops) > 0 }) {
			return errors.New("the migrated account has not made its first write")
		}
		return nil
	})
	w.converge()
	w.audit()
	_, err := w.node.Export(t.Context(), w.net.Repo(1).DID())
	require.ErrorIs(t, err, query.ErrInactive)
}

// A change too large for one entry is seen whole or not at all, while its
// stage is merged and commits land on top.
func TestLargeChangeIsAtomic(t *testing.T) {
	network := sim.Config{Seed: 3, Repos: sim.ReposConfig{Count: 1, MedianRecords: 60000, MaxRecords: 60000, Active: 1, ActiveRecords: 60000}}
	network.Traffic = traffic(100, 4*time.Second)
	w := newWorld(t, network, func(c *Config) {
		// Two counters at the far ends of the app's keys, which must move together.
		c.Apps = append(c.Apps, app.Config{Name: "ends", App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
			for op := range c.Ops {
				b.Add([]byte{0}, 1)
				b.Add([]byte(op.Path), 1)
				b.Add([]byte{0xff}, 1)
			}
			return nil
		})})
	})
	require.NoError(t, w.node.AddConsumer(t.Context(), "all", nil))
	played := make(chan error, 1)
	go func() { played <- w.net.Play(t.Context()) }()
	for last := int64(0); last == 0 || len(played) == 0; time.Sleep(time.Millisecond) {
		sums, err := w.node.Reader("ends").Sum(t.Context(), [][]byte{{0}, {0xff}})
		if !errors.Is(err, query.ErrLoading) {
			require.NoError(t, err)
			require.Equal(t, sums[0], sums[1])
			require.GreaterOrEqual(t, sums[0], last)
			last = sums[0]
		}
	}
	require.NoError(t, <-played)
	w.converge()
	w.audit()
	repo := w.net.Repo(0)
	want := truth(t, repo, atp.Rev(repo.State().Rev))
	require.Greater(t, len(want), 10000, "too small to be staged")
	require.Equal(t, want, w.consume("all")[repo.DID()])

	export, err := w.node.Export(t.Context(), repo.DID())
	require.NoError(t, err)
	defer export.Close()
	x := verify.NewExport(verify.Spool{Dir: t.TempDir()})
	defer x.Close()
	head, err := x.Add(export)
	require.NoError(t, err)
	wantHead, _ := repo.Head()
	require.Equal(t, wantHead.String(), head.String())

	require.NoError(t, w.net.Inject(sim.Fault{Kind: "delete", Repo: "0"}))
	w.converge()
	w.audit()
}

func TestAFailingAppParksOneRepoAndSkipsNothing(t *testing.T) {
	network := small(4, 20)
	network.Traffic = traffic(100, 2*time.Second)
	var victim atomic.Value
	victim.Store("")
	var commits atomic.Int64
	w := newWorld(t, network, func(c *Config) {
		c.Logger = nil
		c.Apps = append(c.Apps, app.Config{Name: "moody", App: app.Func(func(_ context.Context, c *app.Change, _ *app.Batch) error {
			if c.DID == victim.Load() {
				panic("not today")
			} else if c.Kind == app.Commit {
				commits.Add(1)
			}
			return nil
		})})
	})
	w.converge()
	busiest := w.net.Active()[0]
	victim.Store(busiest.DID())
	require.NoError(t, w.net.Play(t.Context()))
	w.converge(w.net.Active()[1:]...)
	info, err := w.node.Repo(t.Context(), busiest.DID())
	require.NoError(t, err)
	require.Contains(t, info.Why, "not today")
	require.Empty(t, busiest.History(0)[0].Damage)
	base, _ := busiest.Base()
	require.Equal(t, atp.Rev(base), info.Rev)

	victim.Store("")
	w.converge()
	w.audit()
	require.Equal(t, w.net.Stats().Commits, commits.Load(), "each commit comes once, by itself")
}

func TestNewVersionsAndConsumersStartFromTheLocalCopy(t *testing.T) {
	network := small(5, 60)
	network.Traffic = traffic(200, 3*time.Second)
	w := newWorld(t, network)
	w.converge()
	hidden := w.net.Repo(7)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "deactivate", Repo: "7"}))
	w.converge()
	exports := w.net.Stats().Exports

	w.start(func(c *Config) { c.Apps[0].Version = 2 })
	played := make(chan error)
	go func() { played <- w.net.Play(t.Context()) }()
	require.NoError(t, w.node.AddConsumer(t.Context(), "late", nil))
	require.ErrorIs(t, w.node.AddConsumer(t.Context(), "late", []byte("other")), changelog.ErrConsumerDiffers)
	require.NoError(t, <-played)
	w.eventually(func() error {
		_, err := w.node.Reader("ledger").Sum(t.Context(), [][]byte{{0}})
		return err
	})
	w.converge()
	w.audit()
	require.NotContains(t, w.consume("late"), hidden.DID(), "a hidden account's records stay in the mirror")

	require.NoError(t, w.net.Inject(sim.Fault{Kind: "activate", Repo: "7"}))
	w.converge()
	w.eventually(func() error {
		if w.consume("late")[hidden.DID()] == nil {
			return errors.New("the account has not been replayed")
		}
		return nil
	})
	consumed := w.consume("late")
	for _, repo := range w.repos() {
		require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), consumed[repo.DID()])
	}
	require.Equal(t, exports, w.net.Stats().Exports, "nothing is fetched again")
	apps, err := w.node.Apps(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"ledger 2 complete"}, describeApps(apps))
}

func TestANodeWithoutTheAppSkipsNothing(t *testing.T) {
	network := small(6, 20)
	network.Traffic = traffic(50, time.Second)
	w := newWorld(t, network)
	w.converge()
	apps := w.cfg.Apps
	w.start(func(c *Config) { c.Apps = nil })
	require.NoError(t, w.net.Play(t.Context()))
	require.Zero(t, w.node.Stats().Commits)
	w.eventually(func() error {
		return unless(w.node.Ready() != nil && w.node.cluster.Ready() == nil, "it claims to be ready")
	})
	w.start(func(c *Config) { c.Apps = apps })
	w.converge()
	w.audit()

	require.ErrorIs(t, w.node.DropApp(t.Context(), "ledger", AllVersions), ErrInvalid)
	w.start(func(c *Config) { c.Apps = nil })
	require.NoError(t, w.node.DropApp(t.Context(), "ledger", AllVersions))
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "delete", Repo: "1"}))
	w.converge()
}

func TestChosenReposAndCollections(t *testing.T) {
	network := small(8, 30)
	network.Traffic = traffic(100, time.Second)
	const likes = "app.bsky.feed.like"
	w := newWorld(t, network, func(c *Config) { c.Chosen, c.Collections = true, []string{likes} })
	chosen := w.net.Active()[0]
	count := func() int64 {
		sums, err := w.node.Reader("ledger").Sum(t.Context(), [][]byte{[]byte(likes), []byte("app.bsky.feed.post"), []byte("broken")})
		require.NoError(t, err)
		require.Equal(t, []int64{0, 0}, sums[1:])
		return sums[0]
	}
	require.NoError(t, w.node.Track(t.Context(), []string{chosen.DID()}))
	w.converge(chosen)
	require.NoError(t, w.net.Play(t.Context()))
	w.converge(chosen)
	var want int64
	for path := range truth(t, chosen, atp.Rev(chosen.State().Rev)) {
		if strings.HasPrefix(path, likes+"/") {
			want++
		}
	}
	require.Positive(t, want)
	require.Equal(t, want, count())
	require.EqualValues(t, 1, w.net.Stats().Exports)
	_, err := w.node.Export(t.Context(), chosen.DID())
	require.ErrorIs(t, err, query.ErrPartial)

	require.NoError(t, w.node.Untrack(t.Context(), []string{chosen.DID()}))
	w.eventually(func() error {
		if n := count(); n != 0 {
			return fmt.Errorf("%d likes are left", n)
		}
		return nil
	})
	require.NoError(t, w.node.Track(t.Context(), []string{chosen.DID()}))
	w.eventually(func() error {
		if n := count(); n != want {
			return fmt.Errorf("%d likes, want %d", n, want)
		}
		return nil
	})

	require.NoError(t, w.node.Close())
	other := w.cfg
	other.Collections = []string{"*"}
	_, err = Start(t.Context(), other)
	require.ErrorContains(t, err, "was created for the collections")

	kept := w.cfg.Collections
	w.start(func(c *Config) { c.Collections = nil })
	require.ElementsMatch(t, kept, w.node.Collections(t.Context()))
}

func TestASwappedRelayIsFollowedAndTheGapSwept(t *testing.T) {
	network := small(10, 30)
	network.Traffic = traffic(20, time.Second)
	w := newWorld(t, network)
	w.converge()
	require.NoError(t, w.node.Close())
	require.NoError(t, w.net.Play(t.Context()))

	w.start(func(c *Config) { c.Relays = []string{w.net.SpareRelayURL()} })
	w.converge()
	w.audit()
}

// The seed is believed only as far as signatures go: a stale copy is brought up
// to date, and another repo's export is refused.
func TestSeedFromAnotherMirror(t *testing.T) {
	network := small(9, 60)
	network.Traffic = traffic(20, time.Second)
	network.Hosts = []sim.HostGroup{{PageDelay: sim.Duration(2 * time.Second)}}
	w := newWorld(t, network)
	w.converge()
	exports := map[string][]byte{}
	var listing []string
	for _, repo := range w.repos() {
		body, err := w.node.Export(t.Context(), repo.DID())
		require.NoError(t, err)
		exports[repo.DID()], err = io.ReadAll(body)
		require.NoError(t, errors.Join(err, body.Close()))
		listing = append(listing, fmt.Sprintf(`{"did":%q}`, repo.DID()))
	}
	exports[w.net.Repo(1).DID()] = exports[w.net.Repo(2).DID()]
	seed := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "admin" || password != "sesame" {
			rw.WriteHeader(http.StatusUnauthorized)
		} else if strings.HasSuffix(r.URL.Path, "listRepos") {
			fmt.Fprintf(rw, `{"repos":[%s]}`, strings.Join(listing, ","))
		} else {
			_, _ = rw.Write(exports[r.URL.Query().Get("did")])
		}
	}))
	defer seed.Close()
	require.NoError(t, w.node.Close())
	require.NoError(t, w.net.Play(t.Context()))

	before := w.net.Stats().Exports
	w.start(func(c *Config) {
		c.Dir, c.SeedFrom, c.SeedLogin = t.TempDir(), seed.URL, url.UserPassword("admin", "sesame")
	})
	w.converge()
	w.audit()
	require.LessOrEqual(t, w.net.Stats().Exports-before, int64(len(w.net.Changed())+1))
}
