package atmirror_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/larkfeed"
	"github.com/larkfeed/atmirror/sim"
)

func TestAPlainRouteSaysThatItsAnswerIsPartial(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{
		Apps: []atmirror.AppConfig{larkfeed.Config}, Collections: []string{"app.bsky.feed.like"},
		Routes: func(mux *http.ServeMux, e *atmirror.Engine) {
			mux.HandleFunc("GET /plain", func(w http.ResponseWriter, r *http.Request) {
				sums, err := e.Reader(larkfeed.Config.Name).Sum(r.Context(), [][]byte{{1}})
				fmt.Fprint(w, sums, err)
			})
		},
	})
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0"}))
	require.NoError(t, m.SetCollections(t.Context(), []string{"*"}))
	require.Contains(t, m.Partial(), "collections")
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+m.Addr()+"/plain", nil)
	require.NoError(t, err)
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Contains(t, resp.Header.Get(httpjson.PartialHeader), "collections")
}
