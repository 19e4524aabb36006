package server

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// serveWithin starts a server on which "stay" answers until its client leaves. Strangers ask under /public/.
func serveWithin(t *testing.T, sockets int, pool *memory.Pool) *httptest.Server {
	conns := newConnections(sockets, pool)
	route := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/stay") {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	})
	mux := http.NewServeMux()
	mux.Handle("/", conns.bounded(knownQuarters, budgeted(pool.Open, route)))
	mux.Handle("/public/", conns.bounded(strangerQuarters, budgeted(pool.OpenForStranger, route)))
	server := httptest.NewUnstartedServer(mux)
	server.Listener, server.Config.ConnContext = conns.accepting(server.Listener), withConn
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func statusOf(t *testing.T, server *httptest.Server, path string) int {
	resp, err := server.Client().Get(server.URL + path)
	require.NoError(t, err)
	t.Cleanup(func() { resp.Body.Close() })
	return resp.StatusCode
}

func TestRequestsPastTheShareOfFilesAreRefusedButProbesPass(t *testing.T) {
	server := serveWithin(t, 4, memory.NewPool(64<<20))
	for range 3 {
		require.Equal(t, http.StatusOK, statusOf(t, server, "/stay"))
	}
	require.Equal(t, http.StatusServiceUnavailable, statusOf(t, server, "/stay"))
	require.Equal(t, http.StatusOK, statusOf(t, server, "/healthz"))
}

func TestStrangersLeaveRoomForThoseWithAPassword(t *testing.T) {
	t.Parallel()
	for short, server := range map[string]*httptest.Server{
		"sockets": serveWithin(t, 16, memory.NewPool(64<<20)),
		"memory":  serveWithin(t, 1000, memory.NewPool(1<<20)),
	} {
		served := 0
		for statusOf(t, server, "/public/stay") == http.StatusOK {
			served++
		}
		require.GreaterOrEqual(t, served, 8, short)
		for range 3 {
			require.Equal(t, http.StatusOK, statusOf(t, server, "/stay"), short)
		}
	}
}

func TestWaitingConnectionsKeepWithinTheBudget(t *testing.T) {
	t.Parallel()
	for name, sent := range map[string]string{
		"silent":        "",
		"idle":          "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
		"a long header": "GET / HTTP/1.1\r\nCookie: " + strings.Repeat("a", 100_000),
		"many headers":  "GET / HTTP/1.1\r\n" + strings.Repeat("a: b\r\n", 2000),
		"a body owed":   "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			const size, clients = 8 << 20, 100
			pool := memory.NewPool(size)
			server := serveWithin(t, 1000, pool)
			cutOff := make(chan struct{}, clients)
			var sockets []net.Conn
			for range clients {
				socket, err := net.Dial("tcp", server.Listener.Addr().String())
				require.NoError(t, err)
				defer socket.Close()
				sockets = append(sockets, socket)
				go func() {
					_, _ = io.WriteString(socket, sent) // It may be cut off already.
					_, _ = io.Copy(io.Discard, socket)
					cutOff <- struct{}{}
				}()
			}
			held := len(sent) * headBytesPerByte / 2
			if name == "idle" { // It has been answered, and its head is gone.
				held = 0
			}
			room := size / 8 / (connBytes + held)
			require.Eventually(t, func() bool { return len(cutOff) >= clients-room && pool.Stats().Held <= size/8 }, testenv.Patience, time.Millisecond)

			for _, socket := range sockets {
				socket.Close()
			}
			require.EventuallyWithT(t, func(c *assert.CollectT) { assert.Zero(c, pool.Stats().Held) }, testenv.Patience, time.Millisecond)
		})
	}
}
