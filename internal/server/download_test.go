package server_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestOnlyAFewBackupsAreWrittenAtOnce(t *testing.T) {
	t.Parallel()
	network := mirrortest.Small(8, 0)
	network.Repos.BigRecords = 100_000 // More than these connections buffer.
	m := mirrortest.Start(t, network, atmirror.Config{})
	client := http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, network, addr string) (net.Conn, error) {
		conn, err := net.Dial(network, addr)
		if err == nil {
			err = conn.(*net.TCPConn).SetReadBuffer(64 << 10)
		}
		return conn, err
	}}}
	var stalled []io.Closer
	for range 4 {
		resp, err := client.Get(m.URL + "/v1/backup")
		require.NoError(t, err)
		defer resp.Body.Close()
		require.Equal(t, http.StatusOK, resp.StatusCode)
		stalled = append(stalled, resp.Body)
	}
	require.Equal(t, "Unavailable", m.Refusal("/v1/backup"))
	stalled[0].Close()
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		code, _ := m.Get("/v1/backup")
		assert.Equal(c, http.StatusOK, code)
	})
}
