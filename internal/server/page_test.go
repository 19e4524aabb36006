//go:build interop

package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func shows(id, text string) string {
	return fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", id, text)
}

func TestStatusPage(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(4, 2*time.Second), atmirror.Config{Password: "sesame"})
	b.Open("http://admin:sesame@" + m.Addr() + "/status/")
	require.NoError(t, m.Net.Play(t.Context()))
	b.Await(shows("repos", "100% of 40 known repos"))
	b.Await(shows("hosts", m.Net.Hosts()[0].URL))
	b.Await(shows("health", "healthy"))
	b.Await("document.querySelectorAll('#shards .shard').length === 4 && document.querySelectorAll('.chart:has(.line)').length === 3")

	b.Enter("#query", m.Net.Repo(0).DID())
	b.Await(shows("detail", "synchronized"))
	exports := m.Net.Stats().Exports
	b.Click("#detail button")
	b.Await(shows("detail", "Resync done"))
	require.Greater(t, m.Net.Stats().Exports, exports)
	b.Screenshot("status")

	b.Click("#detail dd a")
	b.Await(shows("detail", "Allowance"))
	order := func(path, body string) {
		resp, err := http.Post("http://admin:sesame@"+m.Addr()+path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
	}
	order("/v1/hosts/hide?host="+m.Net.Hosts()[m.Net.Repo(0).State().Host].URL, "")
	b.Await(shows("detail", "blocked"))
	b.Enter("#query", m.Net.Repo(0).DID())
	b.Await(shows("detail", "the operator has hidden its host"))
	order("/v1/repos/erase", `{"dids": ["`+m.Net.Repo(0).DID()+`"]}`)
	b.Await(shows("detail", "done on every node that is up"))
	require.Empty(t, b.Console())

	b.Enter("#query", "<b>alice</b>")
	b.Await(shows("detail", `"<b>alice</b>" is not a DID`))
	b.Enter("#query", "Did:plc:abc")
	b.Await(shows("detail", `"Did:plc:abc" is not a DID`))
	require.NoError(t, m.Close())
	b.Await(shows("live", "no answer") + " && " + shows("health", "unknown"))
}

func TestThePageSaysWhenTheLoadEnds(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Launch(t, slowHost(12), atmirror.Config{})
	b.Open(m.URL + "/status/")
	b.Await(shows("repos", "The first load ends in") + " && " + shows("repos", m.Net.Hosts()[0].URL+" allows") + " && " + shows("repos", "Directory: polling"))
	b.Screenshot("load")
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0"}))
	b.Await(shows("repos", "no finish time") + " && " + shows("hosts", "503") + " && " + shows("alerts", "HostsUnreachable"))
	b.Enter("#query", m.Net.Hosts()[0].URL)
	b.Await(shows("detail", "unreachable"))
	b.Eval(`confirm = () => true; ""`)
	b.Click("#detail button")
	b.Await(shows("detail", "The resync waits"))
	require.Empty(t, b.Console())
}

func TestAnotherOriginGetsNothing(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(5, 0), atmirror.Config{})
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>Elsewhere") }))
	defer other.Close()
	did := m.Net.Repo(0).DID()
	connect := fmt.Sprintf(`new Promise(done => Object.assign(new WebSocket("ws://%s/v1/feed/page"), {onerror: () => done("refused"), onmessage: () => done("read")}))`, m.Addr())
	untrack := fmt.Sprintf(`fetch("%s/v1/repos/untrack", {method: "POST", mode: "no-cors", body: '{"dids":[%q]}'}).then(() => "sent", () => "failed")`, m.URL, did)
	status := func() string { return mirrortest.JSON[query.RepoInfo](m, "/v1/repos/"+did).Status }

	b.Open(other.URL)
	require.Equal(t, "refused", b.Eval(connect))
	b.Eval(untrack)
	require.Empty(t, mirrortest.JSON[[]server.Consumer](m, "/v1/consumers"))
	require.Empty(t, status())

	// The same scripts work from the node's own page.
	b.Open(m.URL + "/status/")
	require.Equal(t, "read", b.Eval(connect))
	b.Eval(untrack)
	require.Equal(t, "untracked", status())
}
