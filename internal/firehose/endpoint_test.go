package firehose

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/verify"
)

func TestAHostThatDripsALargeFrameGivesWay(t *testing.T) {
	dripping := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ws, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			defer ws.Close()
			frame, err := ws.NextWriter(websocket.BinaryMessage)
			for size := 2 * smallFrameBytes; err == nil; size = 1 << 10 {
				_, err = frame.Write(make([]byte, size))
				time.Sleep(50 * time.Millisecond)
			}
		}
	}))
	defer dripping.Close()
	honest := newRelay(t)
	honest.do(func() { honest.size = 2 * smallFrameBytes; honest.add(1) })

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	large := semaphore.NewWeighted(1)
	read := func(url string) error {
		e := HostEndpoint(url, func(ctx context.Context, ws machine.WebSocket, url string) (*websocket.Conn, *http.Response, error) {
			return ws.Open(ctx, url)
		}, large)
		if e.time.dead = 2 * patience; url == honest.URL {
			e.time.progress = patience
		}
		return e.Read(ctx, 0, Handler{Opened: func() {}, Frame: func(context.Context, *verify.Header, []byte) error { return io.EOF }})
	}
	ended := make(chan error, 1)
	go func() { ended <- read(dripping.URL) }()
	for len(ended) == 0 && large.TryAcquire(1) {
		large.Release(1)
		time.Sleep(time.Millisecond)
	}
	require.ErrorIs(t, read(honest.URL), io.EOF)
	require.Error(t, <-ended)
}
