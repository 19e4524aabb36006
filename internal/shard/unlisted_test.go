package shard

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

const namedHost = "https://host.test"

// The search's limits.
const freeProbes, probeRest, firstSearchRest = 1024, time.Minute, 30 * time.Minute

// announced notes the hosts that a node would have listed.
type announced struct {
	mute
	hosts *sync.Map
}

func (a announced) Found(_ int, host string, _ bool) { a.hosts.Store(host, true) }

// withNamedHost runs a leader that has read of so many DIDs which name one host. restart replaces it as a crash would.
func withNamedHost(t *testing.T, dids int, test func(t *testing.T, l *Leader, restart func() *sync.Map), options ...func(*Env)) {
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: logger})
		require.NoError(t, err)
		defer db.Close()
		var l *Leader
		var running sync.WaitGroup
		end := func() {}
		defer func() { end(); running.Wait() }()
		restart := func() *sync.Map {
			end()
			running.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			lead, seen := &shortLead{ctx: ctx, entries: make(chan func(), 1000), db: db}, new(sync.Map)
			env := &Env{
				DB: db, Shards: 1, Logger: logger, Hosts: announced{hosts: seen},
				Limits: LogLimits{Age: time.Hour, Bytes: 1 << 30}, Era: func(int) changelog.Era { return changelog.Era{} },
			}
			for _, option := range options {
				option(env)
			}
			l, err = New(env, 0, lead, func() bool { return false })
			require.NoError(t, err)
			end = cancel
			running.Go(func() { require.NoError(t, l.Run()) })
			running.Go(func() {
				for {
					select {
					case apply := <-lead.entries:
						apply()
					case <-ctx.Done():
						return
					}
				}
			})
			time.Sleep(time.Second)
			return seen
		}
		restart()
		key, entries := verifytest.NewRepo(verifytest.DID(0)).Key(), make([]Exported, dids)
		for i := range entries {
			entries[i] = Exported{DID: verifytest.DID(i), Seq: int64(i + 1), Key: []byte(key), Host: namedHost}
		}
		require.NoError(t, l.Export(t.Context(), entries, true, false))
		test(t, l, restart)
	})
}

func TestANewLeaderAnnouncesAHostThatOnlyTheDirectoryHasNamed(t *testing.T) {
	withNamedHost(t, 1, func(t *testing.T, _ *Leader, restart func() *sync.Map) {
		_, ok := restart().Load(namedHost)
		require.True(t, ok)
	})
}

func TestAHostIsAskedAboutEveryUnlistedDIDButSlowlyOnceThatIsInVain(t *testing.T) {
	const dids = 3 * freeProbes
	withNamedHost(t, dids, func(t *testing.T, l *Leader, _ func() *sync.Map) {
		require.NoError(t, l.ListingEnded(t.Context(), namedHost, sweep.End{}))
		asked := 0
		for began := time.Now(); asked < dids; time.Sleep(10 * time.Second) {
			var open []string
			require.NoError(t, l.view.States("", func(did string, s *actor.State) bool {
				if s.Check {
					open = append(open, did)
				}
				return true
			}))
			require.NoError(t, l.each(t.Context(), open, func(_ int, r *repo) { r.Check = false }))
			asked += len(open)
			require.LessOrEqual(t, asked, freeProbes*int(1+time.Since(began)/probeRest))
			require.Less(t, time.Since(began), 10*time.Minute, "only %d were asked about", asked)
		}
	})
}

func probed(t *testing.T, l *Leader) bool {
	s, err := l.view.State(verifytest.DID(0))
	require.NoError(t, err)
	return s.Probed
}

func TestANodeThatGotNoRowOfAListingAsksAboutUnlistedDIDs(t *testing.T) {
	for outcome, asks := range map[sweep.Outcome]bool{sweep.Whole: true, sweep.Exhausted: true, sweep.Failed: false} {
		withNamedHost(t, 1, func(t *testing.T, l *Leader, _ func() *sync.Map) {
			require.NoError(t, l.ListingEnded(t.Context(), namedHost, sweep.End{Outcome: outcome}))
			time.Sleep(time.Minute)
			require.Equal(t, asks, probed(t, l), "after outcome %d", outcome)
		})
	}
}

// loadingElsewhere is a cluster in which other shards have yet to fetch some of the host's listed repos.
type loadingElsewhere struct {
	mute
	seconds atomic.Int64
}

func (h *loadingElsewhere) Describe(context.Context, []string) (map[string]hosts.HostStatus, error) {
	return map[string]hosts.HostStatus{namedHost: {FinishSeconds: float64(h.seconds.Load())}}, nil
}

func TestUnlistedDIDsWaitWhileOtherShardsLoadTheHost(t *testing.T) {
	cluster := new(loadingElsewhere)
	cluster.seconds.Store(30)
	withNamedHost(t, 1, func(t *testing.T, l *Leader, _ func() *sync.Map) {
		require.NoError(t, l.ListingEnded(t.Context(), namedHost, sweep.End{}))
		time.Sleep(time.Minute)
		require.False(t, probed(t, l))
		cluster.seconds.Store(0)
		time.Sleep(time.Minute)
		require.True(t, probed(t, l))
	}, func(env *Env) { env.Hosts = cluster })
}

func TestANewLeaderOfALargeShardSearchesWithoutAWholeRest(t *testing.T) {
	withNamedHost(t, 1, func(t *testing.T, l *Leader, _ func() *sync.Map) {
		time.Sleep(time.Minute)
		l.log.Locked(func(h *store.Header) { h.LastRepo = 1_000_000 })
		time.Sleep(time.Minute) // Its own search has begun a rest of hours.
		require.NoError(t, l.ListingEnded(t.Context(), namedHost, sweep.End{}))
		l.log.Locked(func(h *store.Header) { h.SearchAt = 0 })
		go func() { _ = l.search.Run() }() // As a new leader does whose search is due.
		time.Sleep(firstSearchRest + time.Minute)
		require.True(t, probed(t, l))
	})
}
