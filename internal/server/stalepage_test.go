//go:build interop

package server_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/staleness"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestThePageSaysWhenTheMirrorIsStale(t *testing.T) {
	t.Parallel()
	var status atomic.Pointer[server.Status]
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("web")))
	mux.Handle("/v1/status", httpjson.Handler(func(*http.Request) (any, error) { return status.Load(), nil }))
	mux.Handle("/v1/history", httpjson.Handler(func(*http.Request) (any, error) { return []server.Point{}, nil }))
	node := httptest.NewServer(mux)
	defer node.Close()

	status.Store(&server.Status{
		Alerts:    []server.Alert{{Name: "ReposBehind", Severity: server.Critical}},
		Staleness: server.Staleness{Report: staleness.Report{Active: 3000, Behind: 1500, Overdue: 1400, OldestSeconds: 75}, Why: "<b>a cause"},
		Repos:     &query.Progress{Kept: query.Kept{Collections: []string{"a.b.c"}}},
		Consumers: []server.Consumer{{State: "away"}},
	})
	b := testenv.StartBrowser(t)
	b.Open(node.URL + "/status/")
	b.Await(shows("live", "behind") + " && " + shows("repos", "1,400 of the 3,000 active repos are over a minute behind: <b>a cause"))
	b.Await(shows("repos", "Collections kept: a.b.c"))
	require.Equal(t, "away", b.Eval("document.querySelector('#consumers .pill.warn').innerText"))
	status.Store(&server.Status{Alerts: []server.Alert{{Name: "RelaySilent", Severity: server.Warning}}})
	b.Await(shows("live", "not live") + " && " + shows("health", "has warnings"))
	live := server.Staleness{Live: true}
	for _, stopped := range []*server.Status{{Alerts: []server.Alert{}}, {Alerts: []server.Alert{{Name: "Unavailable"}}, Staleness: live}} {
		status.Store(&server.Status{Alerts: []server.Alert{}, Staleness: live})
		b.Await(shows("live", "● live"))
		status.Store(stopped)
		b.Await(shows("live", "not live"))
	}
	require.Empty(t, b.Console())
}
