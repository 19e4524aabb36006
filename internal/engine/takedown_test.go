package engine

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func TestARelaysOwnTakedownLastsUntilTheRelayLiftsIt(t *testing.T) {
	w := newWorld(t, small(9, 5))
	target, err := url.Parse(w.net.RelayURL())
	require.NoError(t, err)
	var reply atomic.Int32 // to getRepoStatus; 0 passes it on
	relay := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if code := int(reply.Load()); code != 0 && strings.HasSuffix(r.URL.Path, "getRepoStatus") {
			out.WriteHeader(code)
			fmt.Fprintf(out, `{"did":%q,"active":false,"status":"takendown"}`, r.FormValue("did"))
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(out, r)
	}))
	t.Cleanup(relay.Close)
	w.start(func(c *Config) { c.Relays = []string{relay.URL} })
	w.converge()
	did := w.net.Repo(1).DID()
	w.eventually(func() error {
		if !w.node.Stats().Streams[0].Connected {
			return fmt.Errorf("not connected to %s", relay.URL)
		}
		return nil
	})

	reply.Store(http.StatusInternalServerError)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "relay-takedown", Repo: "1"}))
	info := w.awaitRepo(did, func(info query.RepoInfo) bool { return strings.Contains(info.Why, "could not be confirmed") })
	require.Equal(t, "takendown", info.Status)

	reply.Store(http.StatusOK)
	info = w.awaitRepo(did, func(info query.RepoInfo) bool { return !strings.Contains(info.Why, "could not be confirmed") })
	require.Equal(t, "takendown", info.Status)

	reply.Store(0)
	require.NoError(t, w.node.Resync(t.Context(), did))
	w.converge()
}
