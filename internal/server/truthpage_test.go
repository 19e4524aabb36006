//go:build interop

package server_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestAHostsResyncIsNotDoneIfANodesFailuresAreUnknown(t *testing.T) {
	t.Parallel()
	began := time.Now()
	node := func(started time.Time, failures int64) server.NodeStats {
		return server.NodeStats{Stats: engine.Stats{Started: started, Failures: failures}}
	}
	before := map[string]server.NodeStats{"a": node(began, 200), "b": node(began, 200)}
	for name, after := range map[string]map[string]server.NodeStats{
		"stopped":   {"a": node(began, 300)},
		"restarted": {"a": node(began, 200), "b": node(began.Add(time.Minute), 0)},
	} {
		t.Run(name, func(t *testing.T) {
			var ended atomic.Bool
			b, set := openStatusWith(t, server.Status{Nodes: before}, map[string]httpjson.Handler{
				"/v1/hosts": func(*http.Request) (any, error) {
					return server.Hosts{Repairing: !ended.Load(), Hosts: []server.Host{{HostStatus: hosts.HostStatus{Host: "https://pds.test", State: "idle"}}}}, nil
				},
				"/v1/hosts/resync": func(*http.Request) (any, error) { return struct{}{}, nil },
			})
			b.Eval(`confirm = () => true; ""`)
			b.Enter("#query", "https://pds.test")
			b.Await(shows("detail", "Allowance"))
			b.Click("#detail button")
			b.Await(shows("detail", "Resync ordered"))
			set(server.Status{Nodes: after})
			ended.Store(true)
			b.Await(`/Resync (done|ended)/.test(detail.innerText)`)
			require.Contains(t, b.Eval("detail.innerText"), map[string]string{"stopped": "at least 100 downloads failed", "restarted": "outcome is unknown"}[name])
		})
	}
}

func TestAddedCollectionsHaveNoFinishTimeWhileTheyStandStill(t *testing.T) {
	t.Parallel()
	changing := func(toFetch int64, state string) server.Status {
		return server.Status{
			Repos: &query.Progress{Kept: query.Kept{Changes: 1, Changing: true, Checked: 1, ToFetch: toFetch}},
			Hosts: &server.Hosts{Hosts: []server.Host{{HostStatus: hosts.HostStatus{Host: "https://pds.test", State: state}, Mirrored: query.Counts{Synchronized: 9}}}},
		}
	}
	b, set := openStatus(t, changing(1200, "idle"))
	b.Eval(`performance.now = () => 1e6; ""`)
	set(changing(1100, "idle"))
	b.Await(shows("repos", "1,100 repos"))
	b.Eval(`performance.now = () => 1e6 + 20_000; ""`)
	set(changing(1000, "idle"))
	b.Await(shows("repos", "1,000 repos are still to be fetched again, which takes about"))
	set(changing(999, "unreachable"))
	b.Await(shows("repos", "999 repos"))
	require.Contains(t, b.Eval("repos.innerText"), "no finish time while https://pds.test is unreachable")
	set(changing(998, "idle"))
	b.Await(shows("repos", "998 repos are still to be fetched again, which takes about"))
	b.Eval(`performance.now = () => 1e6 + 40_000; ""`)
	b.Await(shows("repos", "998 repos are still to be fetched again, with no finish time"))
}

func TestAReposResyncAgreesWithItsCard(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(4, 0), atmirror.Config{})
	b.Open(m.URL + "/status/")
	b.Enter("#query", "https://bsky.app/profile/"+m.Net.Repo(0).DID()+"?ref=share")
	b.Await(shows("detail", "synchronized"))
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "all", For: sim.Duration(5 * time.Second)}))
	b.Click("#detail button")
	b.Await(`/Resync (has not worked|done)/.test(detail.innerText)`)
	b.Await(shows("detail", "Resync done"))
}

func TestAFailedResyncsWordsFollowTheRepo(t *testing.T) {
	t.Parallel()
	var repo atomic.Pointer[query.RepoInfo]
	repo.Store(&query.RepoInfo{DID: "did:plc:a", State: query.StateSynchronized, Why: "HTTP 404"})
	b, _ := openStatusWith(t, server.Status{}, map[string]httpjson.Handler{"/v1/repos/": func(*http.Request) (any, error) { return repo.Load(), nil }})
	b.Enter("#query", "did:plc:a")
	b.Await(shows("detail", "synchronized"))
	b.Click("#detail button")
	b.Await(shows("detail", "the mirror keeps the copy that it had"))
	repo.Store(&query.RepoInfo{DID: "did:plc:a", State: query.StateSynchronized})
	b.Await(shows("detail", "Resync done") + " && " + shows("detail", "not verified again"))
}

func TestTheHeaderIsNotHealthyBesideALateConsumer(t *testing.T) {
	t.Parallel()
	consumer := func(state string) server.Status {
		return server.Status{Consumers: []server.Consumer{{Consumer: engine.Consumer{Name: "sink", Behind: 600}, State: state}}}
	}
	b, set := openStatus(t, consumer("behind"))
	b.Await(shows("consumers", "sink"))
	require.Equal(t, "consumers behind", b.Eval("health.innerText"))
	set(consumer("lapsed"))
	b.Await(shows("consumers", "over 10 min"))
}
