package guard

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARequestIsNotSentAgainWhenAReusedConnectionBreaks(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if requests.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	c := NewClient(prefixes("127.0.0.0/8"), 8)
	defer c.Close()
	_, err := fetch(c, server.URL, false, 1)
	require.NoError(t, err)
	_, err = fetch(c, server.URL, false, 1)
	require.ErrorIs(t, err, ErrReusedConnection)
	require.EqualValues(t, 2, requests.Load())
}
