//go:build interop

package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestAHostsResyncIsDoneOnlyIfItsDownloadsWork(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(4, 0), atmirror.Config{})
	b.Open(m.URL + "/status/")
	b.Await(shows("repos", "100% of 40"))
	b.Eval(`confirm = () => true; ""`)
	b.Enter("#query", `"@`+m.Net.Repo(0).DID()+`"`)
	b.Await(shows("detail", "synchronized"))
	b.Enter("#query", m.Net.Hosts()[0].URL)
	b.Await(shows("detail", "Allowance"))
	b.Click("#detail button")
	b.Await(shows("detail", "Resync done"))

	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "export-cut", Share: 1}))
	b.Click("#detail button")
	b.Await(shows("detail", "downloads failed"))
}

func TestThePageNamesAHostThatHoldsUpAddedCollections(t *testing.T) {
	t.Parallel()
	b := testenv.StartBrowser(t)
	m := mirrortest.Start(t, mirrortest.Small(4, 0), atmirror.Config{Collections: []string{"app.bsky.feed.like"}})
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0"}))
	resp, err := http.Post(m.URL+"/v1/collections", "application/json", strings.NewReader(`{"collections": ["app.bsky.feed.*"]}`))
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	require.Less(t, resp.StatusCode, 300)
	b.Open(m.URL + "/status/")
	b.Await(shows("alerts", m.Net.Hosts()[0].URL+" is unreachable"))
}
