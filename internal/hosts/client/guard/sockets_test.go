package guard

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsMakeWayAndBusyOnesDoNot(t *testing.T) {
	c := NewClient(prefixes("127.0.0.0/8"), 4)
	defer c.Close()
	serve := func(handler http.HandlerFunc) string {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)
		if c.secure.TLSClientConfig == nil || c.secure.TLSClientConfig.RootCAs == nil {
			c.secure.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
		}
		return server.URL
	}
	for range 10 {
		_, err := fetch(c, serve(func(_ http.ResponseWriter, r *http.Request) { assert.Equal(t, 2, r.ProtoMajor) }), false, 1)
		require.NoError(t, err)
	}
	for i := range 4 {
		req, err := http.NewRequest(http.MethodGet, serve(func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}), nil)
		require.NoError(t, err)
		resp, err := c.Do(req, false, 1)
		if i == 3 {
			require.ErrorIs(t, err, ErrNoSocket)
			break
		}
		require.NoError(t, err)
		defer resp.Body.Close()
	}
}
