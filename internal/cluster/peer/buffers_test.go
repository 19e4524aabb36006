package peer

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosingWaitsForNoPeerThatHasStoppedReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		creds := newCredentials(mustTLS(t, "a secret for tests only"))
		near, far := net.Pipe() // It has no buffer, like a socket whose buffer is full.
		defer far.Close()
		dialed := make(chan net.Conn)
		go func() {
			conn, _, _ := creds.ClientHandshake(t.Context(), certName, far)
			if conn != nil {
				_, _ = conn.Read(make([]byte, 1))
			}
			dialed <- conn
		}()
		conn, _, err := creds.ServerHandshake(near)
		require.NoError(t, err)
		_, err = conn.Write([]byte{1})
		require.NoError(t, err)
		peer := <-dialed

		began := time.Now()
		_ = conn.Close()
		require.Zero(t, time.Since(began))
		_, err = peer.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
