//go:build interop

package server_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// openStatus opens the page on a status that the test sets.
func openStatus(t *testing.T, first server.Status) (*testenv.Browser, func(server.Status)) {
	return openStatusWith(t, first, nil)
}

func openStatusWith(t *testing.T, first server.Status, routes map[string]httpjson.Handler) (*testenv.Browser, func(server.Status)) {
	var status atomic.Pointer[server.Status]
	set := func(s server.Status) {
		s.Alerts = []server.Alert{}
		status.Store(&s)
	}
	set(first)
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("web")))
	mux.Handle("/v1/status", httpjson.Handler(func(*http.Request) (any, error) { return status.Load(), nil }))
	mux.Handle("/v1/history", httpjson.Handler(func(*http.Request) (any, error) { return []server.Point{}, nil }))
	for path, handler := range routes {
		mux.Handle(path, handler)
	}
	node := httptest.NewServer(mux)
	t.Cleanup(node.Close)
	b := testenv.StartBrowser(t)
	b.Open(node.URL + "/status/")
	return b, set
}

func TestThePageSaysWhenAddedCollectionsAreFetched(t *testing.T) {
	t.Parallel()
	changing := func(checked float64, toFetch int64) server.Status {
		return server.Status{Repos: &query.Progress{Kept: query.Kept{Changes: 1, Changing: true, Checked: checked, ToFetch: toFetch}}}
	}
	b, set := openStatus(t, changing(0.5, 300))
	b.Await(shows("repos", "50% of the repos checked, 300 found so far to fetch again"))
	b.Eval(`performance.now = () => 0; ""`)
	set(changing(1, 1100))
	b.Await(shows("repos", "1,100 repos are still to be fetched again, with no finish time"))
	require.Equal(t, "false", b.Eval("String("+shows("repos", "100%")+")"))
	set(changing(1, 1000))
	b.Eval(`performance.now = () => 60_000; ""`)
	b.Await(shows("repos", "1,000 repos are still to be fetched again, which takes about 10 min"))
	b.Eval(`performance.now = () => 600_000; ""`)
	b.Await(shows("repos", "1,000 repos are still to be fetched again, with no finish time"))
	require.Empty(t, b.Console())
}

func TestThePageWarnsOfAConsumerThatNeverAcks(t *testing.T) {
	t.Parallel()
	loading := func(acked time.Time) server.Status {
		return server.Status{Consumers: []server.Consumer{{Consumer: engine.Consumer{Name: "sink", AckedAt: acked}, State: "loading"}}}
	}
	b, set := openStatus(t, loading(time.Time{}))
	b.Await(shows("consumers", "never") + " && document.querySelector('#consumers .pill.warn')")
	set(loading(time.Now()))
	b.Await(shows("consumers", " ago") + " && document.querySelector('#consumers .pill:not(.warn, .bad)')")
}

func TestThePageCountsWhatAHostsResyncHasLeft(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	network := mirrortest.Small(4, 0)
	network.Repos.Count, network.Hosts = 400, []sim.HostGroup{{}}
	m := mirrortest.Start(t, network, atmirror.Config{})
	b.Open(m.URL + "/status/")
	b.Eval(`confirm = () => true; ""`)
	b.Enter("#query", m.Net.Hosts()[0].URL)
	b.Await(shows("detail", "Allowance"))
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0"})) // That holds the queue.
	b.Click("#detail button")
	b.Await(`/Repos waiting to be fetched again: \d{3}\./.test(detail.innerText)`)
}

func TestAStartingNodeTellsABrowserInWords(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	l, err := server.Listen(machine.TCP, "127.0.0.1:0", server.Access{}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer l.Close()
	b.Open("http://" + l.Addr().String() + "/healthz")
	// The page reloads itself, which would end a script that ran in it.
	b.Eval(`window.page = open("/status/"); ""`)
	b.Await(`page.document.body?.innerText.startsWith("Not available just now: this node is starting") && (page.first = true)`)
	b.Await(`!page.first`)
	require.Equal(t, "Unavailable", b.Eval(`fetch("/status/").then(r => r.json()).then(body => body.error)`))
}
