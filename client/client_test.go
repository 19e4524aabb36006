package client

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// oneConn is a listener that has a single connection.
type oneConn chan net.Conn

func (l oneConn) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (oneConn) Close() error   { return nil }
func (oneConn) Addr() net.Addr { return new(net.TCPAddr) }

func TestOnlySilenceEndsTheWaitForAMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		listener := make(oneConn, 1)
		listener <- far
		close(listener)
		upgraded := make(chan struct{})
		_ = http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = new(websocket.Upgrader).Upgrade(w, r, nil)
			close(upgraded)
		}))
		dialer := websocket.Dialer{NetDialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
		socket, resp, err := dialer.DialContext(t.Context(), "ws://node/", nil)
		require.NoError(t, err)
		defer resp.Body.Close()
		defer socket.Close()

		// One message and half of another, a byte a second.
		cursor := strings.Repeat("c", 100)
		text := `{"cursor":"` + cursor + `"}`
		frame := append([]byte{0x81, byte(len(text))}, text...)
		go func() {
			<-upgraded
			for _, b := range append(frame, frame[:50]...) {
				time.Sleep(time.Second)
				if _, err := far.Write([]byte{b}); err != nil {
					return
				}
			}
		}()
		conn := &Conn{socket: socket}
		msg, err := conn.Next()
		require.NoError(t, err)
		require.Equal(t, cursor, msg.Cursor)
		began := time.Now()
		_, err = conn.Next()
		require.ErrorContains(t, err, "timeout")
		require.Equal(t, 50*time.Second+patience, time.Since(began))
	})
}

func TestAnExistingConsumerIsNeverCreated(t *testing.T) {
	require.Equal(t, "ack", Feed{Existing: true}.query("").Get("from"))
	require.Equal(t, "ack", Feed{Existing: true, FromNow: true}.query("").Get("from"))
	require.Equal(t, "now", Feed{FromNow: true}.query("").Get("from"))
}
