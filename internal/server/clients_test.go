package server

import (
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
)

// oneConn is a listener with one connection.
type oneConn struct {
	net.Listener
	conns chan net.Conn
	close func()
}

func (l oneConn) Close() error { l.close(); return nil }

func (l oneConn) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// send starts a request on a connection that buffers nothing.
func send(t *testing.T, pool *memory.Pool, request string, handler http.HandlerFunc) net.Conn {
	near, far := net.Pipe()
	conns := make(chan net.Conn, 1)
	conns <- far
	server := &http.Server{Handler: budgeted(pool.Open, handler)}
	go func() { _ = server.Serve(oneConn{conns: conns, close: sync.OnceFunc(func() { close(conns) })}) }()
	t.Cleanup(func() { server.Close() })
	_, err := io.WriteString(near, request)
	require.NoError(t, err)
	return near
}

func TestAClientIsCutOffOnlyOnceItStalls(t *testing.T) {
	const get, post = "GET / HTTP/1.1\r\nHost: a\r\n\r\n", "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n"
	synctest.Test(t, func(t *testing.T) {
		pool := memory.NewPool(64 << 20)
		held := func() int64 { synctest.Wait(); return pool.Stats().Held }
		conn := send(t, pool, get, func(w http.ResponseWriter, _ *http.Request) {
			_, err := w.Write(make([]byte, 8<<20))
			assert.Error(t, err)
		})
		for range 10 {
			time.Sleep(clientPatience / 2)
			_, err := io.CopyN(io.Discard, conn, 2*pieceBytes)
			require.NoError(t, err)
		}
		require.Greater(t, held(), int64(8<<20))
		time.Sleep(clientPatience)
		require.Zero(t, held())

		send(t, pool, post+"1", func(_ http.ResponseWriter, r *http.Request) {
			_, err := io.ReadAll(r.Body)
			assert.Error(t, err)
		})
		require.Positive(t, held())
		time.Sleep(clientPatience)
		require.Zero(t, held())

		// A handler may take as long as it likes, as a drain does.
		conn = send(t, pool, post+"12", func(w http.ResponseWriter, r *http.Request) {
			_, err := io.ReadAll(r.Body)
			assert.NoError(t, err)
			w.(http.Flusher).Flush()
			time.Sleep(10 * clientPatience)
			assert.NoError(t, r.Context().Err())
			_, _ = io.WriteString(w, "done")
		})
		time.AfterFunc(11*clientPatience, func() { conn.Close() })
		reply, _ := io.ReadAll(conn)
		require.Contains(t, string(reply), "done")
	})
}

func TestAFullBudgetRefusesAllButTheOperatorsRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := memory.NewPool(1 << 20)
		for range 8 { // One large claim would leave the small ones their quarter.
			pool.Open().Add(128 << 10)
		}
		for path, want := range map[string]string{"/readyz": "200 OK", "/v1/status": "200 OK", "/v1/hosts": "Retry-After: 1"} {
			reply, err := io.ReadAll(send(t, pool, "GET "+path+" HTTP/1.0\r\n\r\n", func(http.ResponseWriter, *http.Request) {}))
			require.NoError(t, err)
			require.Contains(t, string(reply), want, path)
		}
	})
}
