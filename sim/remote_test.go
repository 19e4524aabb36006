package sim

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireRelaysCarryTheTruth plays a network of three relays. Each commit of the history must be on
// its host's relay and no other, and the last must be the head that the host serves.
func requireRelaysCarryTheTruth(t *testing.T, cfg Config) *Network {
	cfg.Hosts, cfg.Relay.Parts = []HostGroup{{Count: 5}}, 3
	cfg.Traffic = []Phase{{Rate: 2000, For: Duration(100 * time.Millisecond)}, {Rate: 3000, For: Duration(100 * time.Millisecond)}}
	cfg.Repos.Active = cfg.Repos.Count
	n := mustStart(t, cfg)
	played := make(chan error, 1)
	go func() { played <- n.Play(t.Context()) }()
	for len(played) == 0 {
		requireExportIsSound(t, n.Active()[0])
	}
	require.NoError(t, <-played)
	require.EqualValues(t, 500, n.Stats().Commits)
	require.EqualValues(t, 500, n.Stats().Frames)

	for part, url := range n.RelayURLs() {
		pending, commits := map[string][]Event{}, 0
		for _, r := range n.Changed() {
			if r.State().Host%3 == part {
				pending[r.DID()] = r.History(0)
				commits += len(r.History(0))
			} else {
				require.Equal(t, http.StatusNotFound, get(t, url+syncPrefix+"getRepoStatus?did="+r.DID()).status)
			}
		}
		require.Positive(t, commits)
		for stream := subscribe(t, url, "?cursor=0"); commits > 0; commits-- {
			commit, err := verifyCommit(t.Context(), resolver(n), stream.next())
			require.NoError(t, err)
			require.NotEmpty(t, pending[commit.Repo])
			want := pending[commit.Repo][0]
			require.Equal(t, want.Rev.String(), commit.Rev)
			require.Equal(t, want.Ops[0].Path, commit.Ops[0].Path)
			if pending[commit.Repo] = pending[commit.Repo][1:]; len(pending[commit.Repo]) == 0 {
				r, _ := n.Lookup(commit.Repo)
				head, _ := r.Head()
				require.Equal(t, head.String(), commit.Commit.String())
				requireExportIsTruth(t, r)
			}
		}
		hosts := decode[struct{ Hosts []object }](t, get(t, url+syncPrefix+"listHosts")).Hosts
		require.Len(t, hosts, []int{2, 2, 1}[part])
	}
	return n
}

// requireExportIsSound is for a repo under traffic.
func requireExportIsSound(t *testing.T, r Repo) {
	text, records, err := loadExport(t.Context(), r.net, get(t, r.url("getRepo")).body)
	require.NoError(t, err)
	rev, _ := ParseRev(text)
	require.Equal(t, trueRecords(t, r, rev), records)
}

func TestEachRelayCarriesItsHosts(t *testing.T) {
	t.Parallel()
	requireRelaysCarryTheTruth(t, small())
}

func startRelayServers(t *testing.T, count int) (urls []string) {
	for range count {
		relay := new(RelayServer)
		server := httptest.NewServer(relay)
		t.Cleanup(func() { relay.Close(); server.Close() })
		urls = append(urls, server.URL)
	}
	return urls
}

func TestRemoteHostsServeTheCommitsThatWereLost(t *testing.T) {
	t.Parallel()
	cfg := small()
	cfg.RemoteRelays, cfg.RemoteHosts = startRelayServers(t, 2), true
	n := mustStart(t, cfg)
	repos, err := n.InjectOnRepos(Fault{Kind: "lose-last", Repo: "idle", Count: 20})
	require.NoError(t, err)
	require.Len(t, repos, 20)
	for _, index := range repos {
		requireExportIsTruth(t, n.Repo(index))
	}
	require.Zero(t, n.Stats().Frames)
	require.ErrorIs(t, n.Inject(Fault{Kind: "drop"}), errRemoteFault)
}

func TestALogOfSeveralChunksIsCollectedWhole(t *testing.T) {
	relay := new(RelayServer)
	server := httptest.NewServer(relay)
	defer server.Close()
	defer relay.Close()
	cfg := small()
	cfg.RemoteRelays, cfg.RemoteHosts = []string{server.URL}, true
	n := mustStart(t, cfg)
	there := relay.loaded.Load().hosts
	for host, length := range []int{2 * logChunk, logChunk + 1} {
		for i := range length {
			there[host].Log().addRequest(Request{At: time.Unix(int64(i), 0), Endpoint: "getRepo", Repo: i, Whole: i%2 == 0})
		}
	}
	require.NoError(t, n.CollectRequests(t.Context()))
	for i, h := range n.hosts {
		require.True(t, slices.Equal(there[i].Requests(), h.Requests()))
		require.Equal(t, logChunk, h.Log().At(logChunk).Repo)
	}
}

func TestExportsWaitForMemory(t *testing.T) {
	n := mustStart(t, small())
	r := mustInject(t, n, Fault{Kind: "export-hang", Repo: "1", Silent: true})
	require.True(t, n.exportMemory.TryAcquire(maxExportMemory-2*chunkBytes))
	hung, err := http.Get(r.url("getRepo"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = fetch(ctx, r.url("getRepo"))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	hung.Body.Close()
	requireExportIsTruth(t, r)
}

func TestRemoteRelaysMakeTheCommitsThatTheTruthHas(t *testing.T) {
	t.Parallel()
	cfg := small()
	cfg.RemoteRelays = startRelayServers(t, 3)
	requireRelaysCarryTheTruth(t, cfg)
	cfg.Repos.MaxRecords = 200 // The same servers take another network.
	cfg.RemoteHosts = true
	n := requireRelaysCarryTheTruth(t, cfg)
	require.Empty(t, n.hosts[0].Requests(), "the hosts are served elsewhere")
	require.NoError(t, n.CollectRequests(t.Context()))
	for _, r := range n.Changed() {
		require.True(t, slices.ContainsFunc(n.hosts[r.State().Host].Requests(), func(q Request) bool {
			return q.Repo == r.Index && q.Whole && q.Rev == r.State().Rev && q.At.Before(time.Now())
		}), "the last export of repo %d is in its host's log", r.Index)
	}

	cfg.Hosts, cfg.Traffic = []HostGroup{{Count: 3}}, []Phase{{Rate: 100, For: Duration(clockDrift)}}
	n = mustStart(t, cfg)
	n.started.Store(new(time.Now()))
	n.Changed()
	require.EqualValues(t, 100, n.Stats().Commits, "a relay whose clock is fast could have sent them")

	cfg.Hosts, cfg.Faults = []HostGroup{{Count: 3}}, []Fault{{Kind: "drop"}}
	require.ErrorIs(t, cfg.Validate(), errRemoteFault)
}
