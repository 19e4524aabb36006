package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
)

func TestAFullNodeHasRoomForEachHigherRank(t *testing.T) {
	t.Parallel()
	for short, limits := range map[string][2]int{"sockets": {64, 64 << 20}, "memory": {1000, 2 << 20}} {
		pool := memory.NewPool(int64(limits[1]))
		l := &Listener{access: Access{Password: "secret", Public: []string{"/public/"}}, conns: newConnections(limits[0], pool), crowded: func() bool { return false }}
		l.route(needsWhileStarting, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}))
		server := httptest.NewUnstartedServer(l.guard.Load())
		server.Listener, server.Config.ConnContext = l.conns.accepting(server.Listener), withConn
		server.Start()
		t.Cleanup(server.Close)
		served := func(method, path, from string) bool {
			req, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, nil)
			require.NoError(t, err)
			if req.Header.Set("X-Forwarded-For", from); strings.HasPrefix(path, "/v1/") {
				req.SetBasicAuth("admin", "secret")
			}
			resp, err := server.Client().Do(req)
			require.NoError(t, err)
			t.Cleanup(func() { resp.Body.Close() })
			return resp.StatusCode == http.StatusOK
		}
		for served(http.MethodGet, "/public/", "192.0.2.1") {
		}
		require.True(t, served(http.MethodGet, "/public/", "192.0.2.2"), short)
		for served(http.MethodGet, "/v1/feed/a", "") {
		}
		require.True(t, served(http.MethodGet, "/v1/status", ""), short)
		require.True(t, served(http.MethodPost, "/v1/repos/hide", ""), short)
		require.True(t, served(http.MethodGet, "/restartz", ""), short)
	}
}

func TestOnlyAProxyNamesAStrangersAddress(t *testing.T) {
	for peer, want := range map[string]string{"10.0.0.1:1": "192.0.2.2/32", "192.0.2.3:1": "192.0.2.3/32", "[2001:db8::5]:1": "2001:db8::/64"} {
		r := &http.Request{RemoteAddr: peer, Header: http.Header{"X-Forwarded-For": {"192.0.2.1, 192.0.2.2"}}}
		require.Equal(t, want, addressOf(r).String())
	}
}
