package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestsPastTheShareOfFilesAreRefusedButProbesPass(t *testing.T) {
	conns := newConnections(4)
	server := httptest.NewUnstartedServer(conns.bounded(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stay" {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	})))
	server.Config.ConnState = conns.track
	server.Start()
	t.Cleanup(server.Close)
	get := func(path string) int {
		resp, err := server.Client().Get(server.URL + path)
		require.NoError(t, err)
		t.Cleanup(func() { resp.Body.Close() })
		return resp.StatusCode
	}
	for range 3 {
		require.Equal(t, http.StatusOK, get("/stay"))
	}
	require.Equal(t, http.StatusServiceUnavailable, get("/stay"))
	require.Equal(t, http.StatusOK, get("/healthz"))
}
