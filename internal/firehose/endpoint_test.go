package firehose

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/verify"
)

func TestHostsThatDripLargeFramesHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const drippers, room, frameBytes = 40, 8, smallFrameBytes * 5 / 2
		network := memnet.New(memnet.Config{Delay: time.Millisecond})
		server, client := network.Process(0), network.Process(1)
		defer server.End()
		defer client.End()
		listener, err := server.Listen("127.0.0.1:0")
		require.NoError(t, err)
		go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck,gosec // It ends with its sockets.
			if ws, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
				defer ws.Close()
				frame, _ := ws.NextWriter(websocket.BinaryMessage)
				if _, _ = frame.Write(make([]byte, frameBytes)); r.URL.Path == "/honest"+streamPath {
					frame.Close()
				}
				_, _, _ = ws.ReadMessage()
			}
		}))

		large := &LargeFrames{Bytes: room * 2 * smallFrameBytes}
		read := func(path string) (bytes int) {
			_ = HostEndpoint("http://"+listener.Addr().String()+path, func(ctx context.Context, ws machine.WebSocket, url string) (*websocket.Conn, *http.Response, error) {
				ws.Net = client
				return ws.Open(ctx, url)
			}, large).Read(t.Context(), 0, Handler{Opened: func() {}, Frame: func(_ context.Context, _ *verify.Header, data []byte) error {
				bytes = len(data)
				return io.EOF
			}})
			return bytes
		}
		var ended atomic.Int32
		for range drippers {
			go func() {
				read("/drip")
				ended.Add(1)
			}()
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		require.EqualValues(t, drippers-room, ended.Load())

		began := time.Now()
		require.Equal(t, frameBytes, read("/honest"))
		require.Less(t, time.Since(began), 50*time.Millisecond)
	})
}
