package hoststream

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/sim/wire"
)

// forgetfulHost has the frames from first to last, which all bear one date.
type forgetfulHost struct {
	crowd
	net                 machine.Network
	date                time.Time
	first, last, sweeps atomic.Int64
}

func (h *forgetfulHost) Sweep(context.Context, string) error {
	h.sweeps.Add(1)
	return nil
}

func (h *forgetfulHost) OpenStream(ctx context.Context, ws machine.WebSocket, url string) (*websocket.Conn, *http.Response, error) {
	ws.Net = h.net
	return ws.Open(ctx, url)
}

func (h *forgetfulHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	cursor, _ := strconv.ParseInt(r.FormValue("cursor"), 10, 64)
	for seq := max(cursor+1, h.first.Load()); seq <= h.last.Load(); seq++ {
		b := wire.AppendField([]byte{wire.Map | 2}, "t", "#commit")
		b = append(wire.AppendText(b, "op"), 1, wire.Map|3)
		b = wire.AppendHead(wire.AppendText(b, "seq"), wire.Uint, uint64(seq))
		b = wire.AppendField(wire.AppendField(b, "repo", "did:web:a.test"), "time", h.date.UTC().Format(time.RFC3339Nano))
		_ = conn.WriteMessage(websocket.BinaryMessage, b)
	}
	_, _, _ = conn.ReadMessage()
}

func TestOldDatesHideNoGapInAHostsStream(t *testing.T) {
	for name, c := range map[string]struct {
		saved       atp.Seq
		first, last int64 // after the first connection, which had 30 to 33
		gap         bool
	}{
		"after a search":        {first: 37, last: 38, gap: true},
		"after a frame":         {saved: 33, first: 37, last: 38, gap: true},
		"nothing was forgotten": {first: 30, last: 33},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := memnet.New(memnet.Config{Delay: time.Millisecond})
				host := &forgetfulHost{net: network.Process(0), date: time.Now().Add(-time.Hour)}
				listener, err := network.Process(1).Listen("127.0.0.1:80")
				require.NoError(t, err)
				server := &http.Server{Handler: host}
				go server.Serve(listener) //nolint:errcheck // It ends with the test.
				defer time.Sleep(time.Minute)
				defer server.Close()

				s := New(Config{Shards: 1, ShardOf: func(string) int { return 0 }, Hosts: host, Date: time.Now, Logger: slog.New(slog.DiscardHandler)})
				st := newStream(s, candidate{name: "ws://127.0.0.1:80", sure: true}, Saved{Seq: c.saved, Date: time.Now().UnixMilli()})
				connect := func(first, last int64) {
					host.first.Store(first)
					host.last.Store(last)
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					require.Error(t, st.connect(ctx))
				}
				if c.saved == 0 {
					connect(30, 33)
				} else {
					connect(c.first, c.last) // The saved frame does not come again.
				}
				require.False(t, st.look().HadGap)
				connect(c.first, c.last)
				require.Equal(t, c.gap, st.look().HadGap)
				require.Equal(t, c.gap, host.sweeps.Load() > 0)
			})
		})
	}
}
