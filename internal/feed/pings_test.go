package feed

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// onePipe is a listener with one connection, which buffers nothing.
type onePipe struct {
	net.Listener
	conn net.Conn
}

func (l *onePipe) Close() error { return nil }

func (l *onePipe) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		err = net.ErrClosed
	}
	return conn, err
}

func TestAPingWhileTheSocketIsFullKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
			if assert.NoError(t, err) {
				defer conn.Close()
				defer AnswerPings(conn)()
				time.AfterFunc(time.Minute, func() { _ = conn.WriteMessage(websocket.TextMessage, nil); conn.Close() })
				_, _, _ = conn.ReadMessage()
				time.Sleep(time.Minute)
			}
		})}
		require.ErrorIs(t, server.Serve(&onePipe{conn: far}), net.ErrClosed)
		dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return near, nil }}
		conn, resp, err := dialer.Dial("ws://node/", nil)
		require.NoError(t, err)
		resp.Body.Close()
		require.NoError(t, conn.WriteMessage(websocket.PingMessage, nil))
		time.Sleep(10 * time.Second)
		_, _, err = conn.ReadMessage()
		require.NoError(t, err)
		time.Sleep(time.Hour)
	})
}
