package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnAckThatFailsGivesTheRefusalBehindUnreadMessages(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		defer socket.Close()
		for _, text := range []string{`{"cursor":"a"}`, `{"cursor":"b"}`, `{"error":"TakenOver"}`} {
			assert.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(text)))
		}
	}))
	defer node.Close()
	conn, err := Feed{Name: "c"}.Dial(t.Context(), node.URL, "")
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.socket.NetConn().(*net.TCPConn).CloseWrite())
	want := &Refusal{Name: "TakenOver"}
	require.Equal(t, want, conn.Ack("a"))
	_, err = conn.Next()
	require.Equal(t, want, err)
}
