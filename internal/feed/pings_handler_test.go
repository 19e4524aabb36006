package feed

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func TestTheFeedAnswersAPingThatCameWhileItsSocketWasFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // The handler ends.
		node := &memNode{shards: make([]*changelogtest.Shard, 1), down: map[int]chan struct{}{}}
		node.takeDown(0)
		mux := http.NewServeMux()
		mux.Handle("/{name}", Handler{Service: NewService(node), Logger: slog.New(slog.DiscardHandler)})
		near, far := net.Pipe()
		defer near.Close()
		require.ErrorIs(t, (&http.Server{Handler: mux}).Serve(&onePipe{conn: far}), net.ErrClosed)
		dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return near, nil }}
		conn, resp, err := dialer.Dial("ws://node/c", nil)
		require.NoError(t, err)
		resp.Body.Close()

		var pong string
		conn.SetPongHandler(func(text string) error { pong = text; return nil })
		require.NoError(t, conn.WriteMessage(websocket.PingMessage, []byte("there?")))
		time.Sleep(1500 * time.Millisecond)
		_, _, err = conn.ReadMessage()
		require.NoError(t, err)
		require.Equal(t, "there?", pong)
	})
}
