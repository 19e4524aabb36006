//go:build interop

package interop

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestTheTypeScriptSinkLeavesASilentNode(t *testing.T) {
	t.Parallel()
	node, left := testenv.InstallNode(t), make(chan struct{})
	silent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			defer conn.Close()
			_, _, _ = conn.ReadMessage()
			close(left)
		}
	}))
	defer silent.Close()
	testenv.Start(t, node.Command(t, "../examples/typescript/sink.ts", silent.Listener.Addr().String(), testenv.StartPostgres(t).URL))
	select {
	case <-left:
	case <-time.After(testenv.Patience):
		require.Fail(t, "it is still waiting")
	}
}

func TestTheTypeScriptSinkWaitsWhileAMessageArrives(t *testing.T) {
	t.Parallel()
	node, acks := testenv.InstallNode(t), make(chan string, 1)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			defer conn.Close()
			const text = `{"changes":[],"cursor":"slow"}`
			for _, b := range append([]byte{0x81, byte(len(text))}, text...) {
				time.Sleep(400 * time.Millisecond) // The whole takes longer than the example's 10 s.
				_, _ = conn.NetConn().Write([]byte{b})
			}
			_, ack, _ := conn.ReadMessage()
			acks <- string(ack)
		}
	}))
	defer slow.Close()
	testenv.Start(t, node.Command(t, "../examples/typescript/sink.ts", slow.Listener.Addr().String(), testenv.StartPostgres(t).URL))
	select {
	case ack := <-acks:
		require.JSONEq(t, `{"ack":"slow"}`, ack)
	case <-time.After(testenv.Patience):
		require.Fail(t, "it has not acked")
	}
}
