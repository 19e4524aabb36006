package engine

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

const forGood = sim.Duration(time.Hour)

func (w *world) injectEach(f sim.Fault, repos []sim.Repo) {
	for _, repo := range repos {
		f.Repo = strconv.Itoa(repo.Index)
		require.NoError(w.t, w.net.Inject(f))
	}
}

func (w *world) storedState(did string) actor.State {
	s, err := w.node.local(w.node.cluster.ShardOf(did)).State(did)
	require.NoError(w.t, err)
	return s
}

// awaitExport returns once each shard has had the directory's export to its end.
func (w *world) awaitExport() {
	for s := range w.node.Shards() {
		w.eventually(func() error {
			header, err := w.node.local(s).Header()
			if err == nil && !header.DirectoryRead {
				err = fmt.Errorf("shard %d has not had the whole export", s)
			}
			return err
		})
	}
}

// awaitStream returns once a live commit has been applied.
func (w *world) awaitStream() {
	w.eventually(func() error {
		if w.node.env.Stats.Commits.Load() > 0 {
			return nil
		}
		return errors.Join(errors.New("no commit yet"), w.net.Inject(sim.Fault{Kind: "commits", Host: "1"}))
	})
}

func choose(w *world) func(*Config) {
	return func(c *Config) {
		c.Chosen, c.Dir = true, w.t.TempDir()
		for _, repo := range w.repos() {
			c.DIDs = append(c.DIDs, repo.DID())
		}
	}
}

// The new key's #sync is never sent, so the forgery follows the held revision.
func TestAKeyThatOnlyOneSourceHasRetiredSignsNothing(t *testing.T) {
	t.Parallel()
	for _, lagging := range []string{"documents", "export"} {
		t.Run("lagging "+lagging, func(t *testing.T) {
			w := newWorld(t, small(81, 8))
			w.converge()
			w.awaitExport()
			require.NoError(t, w.net.Inject(sim.Fault{Kind: "directory-lag-" + lagging, Delay: forGood}))
			old := map[string]actor.State{}
			for _, repo := range w.repos() {
				old[repo.DID()] = w.storedState(repo.DID())
			}
			w.injectEach(sim.Fault{Kind: "rotate-key", Silent: true}, w.repos())
			w.injectEach(sim.Fault{Kind: "change-handle"}, w.repos())
			for did, was := range old {
				w.eventually(func() error {
					if s := w.storedState(did); s.Key == was.Key || s.Distrusted > s.Answered {
						return fmt.Errorf("the new key is not in use: %+v", s)
					}
					return nil
				})
			}
			w.injectEach(sim.Fault{Kind: "forge-retired"}, w.repos())
			w.eventually(func() error {
				// Each forgery waits for a lookup of its own, unless it is applied.
				for did, was := range old {
					require.Equal(t, was.Rev, w.storedState(did).Rev, "a forgery was applied")
				}
				if n := w.node.env.Stats.Buffered.Load(); n < int64(len(old)) {
					return fmt.Errorf("%d forgeries have been met", n)
				}
				return nil
			})
			w.injectEach(sim.Fault{Kind: "commits"}, w.repos())
			w.converge()
			w.audit()
		})
	}
}

func TestAnExportWhoseKeyIsRetiredDuringItsLoadIsNotPublished(t *testing.T) {
	w := newWorld(t, small(88, 1))
	repo, building, release := w.net.Repo(0), make(chan struct{}), make(chan struct{})
	began, retired := sync.OnceFunc(func() { close(building) }), atp.Rev(repo.State().Rev)
	w.start(func(c *Config) {
		c.Dir = t.TempDir()
		c.Apps = []app.Config{{Name: "revs", Version: 1, App: app.Func(func(ctx context.Context, c *app.Change, b *app.Batch) error {
			began()
			select {
			case <-release:
			case <-ctx.Done():
			}
			b.Add([]byte(c.Rev.String()), 1)
			return nil
		})}}
	})
	<-building
	w.awaitExport()
	was := w.storedState(repo.DID()).Key
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "rotate-key", Repo: "0", Silent: true}))
	w.eventually(func() error {
		if w.storedState(repo.DID()).Key == was {
			return errors.New("the rotation has not been seen")
		}
		return nil
	})
	close(release)
	w.converge()
	sums, err := w.node.Reader("revs").Sum(t.Context(), [][]byte{[]byte(retired.String())})
	require.NoError(t, err)
	require.Zero(t, sums[0])
}

func TestMigrationsAreFollowedWhileTheDocumentsAreStale(t *testing.T) {
	w := newWorld(t, small(82, 20))
	w.converge()
	w.awaitExport()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "directory-lag-documents", Delay: forGood}))
	w.injectEach(sim.Fault{Kind: "migrate"}, w.repos())
	w.injectEach(sim.Fault{Kind: "commits"}, w.repos())
	w.converge()
	w.audit()
}

func TestAKeyThatIsRotatedBackSignsAgain(t *testing.T) {
	w := newWorld(t, small(83, 4))
	w.converge()
	w.awaitExport()
	for _, kind := range []string{"rotate-key", "rotate-back"} {
		w.injectEach(sim.Fault{Kind: kind}, w.repos())
		w.converge()
	}
	w.audit()
}

func TestARepoThatLeavesADeadHostBeforeItsFirstLoadIsLoaded(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"host-down", "host-hang"} {
		for _, chosen := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, chosen %t", fault, chosen), func(t *testing.T) {
				network := small(84, 40)
				network.Hosts = []sim.HostGroup{{Count: 2}}
				network.Faults = []sim.Fault{{Kind: fault, Host: "0", Early: true}}
				w := newWorld(t, network)
				if chosen {
					w.start(choose(w))
				}
				var stranded []sim.Repo
				for _, repo := range w.repos() {
					if repo.State().Host == 0 {
						stranded = append(stranded, repo)
					}
				}
				for _, repo := range stranded {
					require.NoError(t, w.node.Track(t.Context(), []string{repo.DID()}))
					w.awaitRepo(repo.DID(), func(info query.RepoInfo) bool { return info.Host == w.net.Hosts()[0].URL })
				}
				w.awaitStream()
				require.NoError(t, w.net.Inject(sim.Fault{Kind: "directory-lag-documents", Delay: sim.Duration(time.Second)}))
				w.injectEach(sim.Fault{Kind: "migrate"}, stranded)
				w.injectEach(sim.Fault{Kind: "commits"}, stranded)
				w.converge()
				w.audit()
			})
		}
	}
}

func TestCommitsWithoutSinceApplyWithNoFetch(t *testing.T) {
	network := small(85, 10)
	network.Hosts = []sim.HostGroup{{NullSince: true}}
	w := newWorld(t, network)
	w.converge()
	w.awaitExport()
	exports := w.net.Stats().Exports
	w.injectEach(sim.Fault{Kind: "commits", Count: 20}, w.repos())
	w.converge()
	require.EqualValues(t, 200, w.node.env.Stats.Commits.Load())
	require.Equal(t, exports, w.net.Stats().Exports)

	// A loss still shows, and the commits behind it come out of the inbox.
	for _, kind := range []string{"reorder", "lose-last", "commits"} {
		w.injectEach(sim.Fault{Kind: kind}, w.repos())
	}
	w.converge()
	w.audit()
}

func TestLookupsWaitForTheirTurnAndDoNotFail(t *testing.T) {
	network := sim.Config{Seed: 86, Repos: sim.ReposConfig{Count: 400, MaxRecords: 1, Active: 1}}
	network.Directory.Latency = sim.Duration(20 * time.Millisecond)
	w := newWorld(t, network)
	w.start(choose(w), func(c *Config) { c.Shards = 1 })
	w.eventually(func() (err error) {
		for _, repo := range w.repos() {
			s := w.storedState(repo.DID())
			require.Zero(t, s.LookupFailures, s.Problem)
			if s.Rev != atp.Rev(repo.State().Rev) {
				err = fmt.Errorf("not loaded: %+v", s)
			}
		}
		return err
	})
	// A fetch that a listing has started may look its DID up beside the queued lookup.
	require.LessOrEqual(t, w.node.Stats().Lookups, int64(400+routineLookupsAtOnce))
}

const routineLookupsAtOnce = 16

func TestAPageOfTheExportOver16MiBIsRead(t *testing.T) {
	network := sim.Config{Seed: 87, Repos: sim.ReposConfig{Count: 20, MaxRecords: 1}}
	network.Directory.PadBytes = 1 << 20
	newWorld(t, network).awaitExport()
}

// A salvage takes each shard from a copy of another age.
func TestAShardThatIsOlderThanTheFirstGetsTheEntriesThatItLacks(t *testing.T) {
	network := small(89, 16)
	network.Directory.Handles = true
	w := newWorld(t, network, quiet)
	cursorAfter := func(than string) (cursor string) {
		for s := range w.node.Shards() {
			w.eventually(func() error {
				header, err := w.node.local(s).Header()
				cursor = header.Directory
				return errors.Join(err, unless(header.DirectoryRead && cursor != than, "shard %d has saved no new cursor", s))
			})
		}
		return cursor
	}
	w.converge()
	old, dir, handles := cursorAfter(""), w.cfg.Dir, map[string]string{}
	for _, repo := range w.repos() {
		if w.node.cluster.ShardOf(repo.DID()) != 0 {
			handles[repo.DID()] = w.storedState(repo.DID()).Handle
		}
	}
	require.NotEmpty(t, handles)
	w.closeSettled()
	w.injectEach(sim.Fault{Kind: "change-handle", Silent: true}, w.repos())
	w.start(func(c *Config) { c.Dir = t.TempDir() })
	w.converge()
	newer := cursorAfter(old)

	down := httptest.NewServer(http.NotFoundHandler())
	defer down.Close()
	w.cfg.Dir, w.cfg.PLCExport = dir, down.URL
	w.rewrite(func(v store.View, h *store.Header, _ *store.Writes) {
		if v.Shard == 0 {
			h.Directory = newer
		}
	})
	w.start(func(c *Config) { c.PLCExport = "" })
	for did, was := range handles {
		w.eventually(func() error { return unless(w.storedState(did).Handle != was, "%s still has its old handle", did) })
	}
}
