//go:build interop

package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestAnOperatorFindsTroubleOnThePage(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	network := mirrortest.Small(9, 0)
	network.Repos.Count, network.Hosts = 60, []sim.HostGroup{{Count: 2}}
	m := mirrortest.Start(t, network, atmirror.Config{})
	host := m.Net.Hosts()[0]
	b.Resize(500, 800)
	b.Open(m.URL + "/status/")

	// The table changes with every refresh, since it says how long ago each sweep was.
	b.Await("hosts.querySelector('td a')")
	b.Eval("hosts.querySelector('td a').focus(), window.focused = document.activeElement, ''")
	b.Enter("#query", strings.TrimPrefix(host.URL, "http://"))
	b.Await(shows("detail", "Allowance"))
	b.Eval("focused.focus(), detail.querySelector('.scroll').scrollLeft = 120, window.before = detail.innerText, ''")
	b.Await("detail.innerText !== before")
	require.Equal(t, "120 true", b.Eval("`${detail.querySelector('.scroll').scrollLeft} ${document.activeElement === focused}`"))

	exports := m.Net.Stats().Exports
	b.Eval("window.confirm = () => true, ''")
	b.Click("#detail button")
	b.Await(shows("detail", "Resync done"))
	require.GreaterOrEqual(t, m.Net.Stats().Exports, exports+int64(host.Repos))

	var behind []string
	for i := range 52 {
		require.NoError(t, m.Net.Inject(sim.Fault{Kind: "export-501", Repo: strconv.Itoa(i), For: sim.Duration(time.Hour)}))
		behind = append(behind, m.Net.Repo(i).DID())
	}
	slices.Sort(behind)
	b.Click(`#repos a[href="#list=behind"]`)
	b.Await(shows("detail", behind[0]) + " && " + shows("detail", behind[49]) + " && !" + shows("detail", behind[50]) + " && " + shows("detail", "Next page"))
	b.Screenshot("behind")
	b.Click("#detail > a")
	b.Await(shows("detail", behind[50]) + " && " + shows("detail", behind[51]) + " && !" + shows("detail", behind[0]) + " && !" + shows("detail", "Next page"))

	b.Enter("#query", "at://"+behind[0]+"/app.bsky.feed.post/3k")
	b.Await(shows("detail", "desynchronized"))
	b.Click("#detail button")
	b.Await(shows("detail", "Resync has not") + " && " + shows("detail", "501"))

	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0"}))
	b.Eval(fmt.Sprintf(`fetch("/v1/hosts/resync?host=%s", {method: "POST"}).then(() => "")`, host.URL))
	b.Click(`#hosts a[href="#list=unreachable"]`)
	b.Await(shows("detail", "hosts that are unreachable") + " && " + shows("detail", host.URL))
	require.Empty(t, b.Console())
}

func TestAnotherOriginReadsOnlyWhatIsPublic(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(10, 0), atmirror.Config{Password: "sesame", Public: []string{"/xrpc/"}})
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>Elsewhere") }))
	defer other.Close()
	b.Open(other.URL)
	read := func(path string) string { // The header makes the browser ask first.
		return b.Eval(fmt.Sprintf(`fetch(%q, {headers: {"atproto-accept-labelers": "x"}}).then(r => r.text(), () => "refused")`, m.URL+path))
	}
	require.Contains(t, read("/xrpc/com.atproto.sync.listRepos"), m.Net.Repo(0).DID())
	require.Contains(t, read("/xrpc/com.atproto.sync.getRepoStatus"), "InvalidRequest")
	require.Equal(t, "refused", read("/v1/status"))
}
