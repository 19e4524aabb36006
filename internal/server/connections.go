package server

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	// Requests, WebSockets among them, may take three quarters of the sockets. A stranger's is refused once half are taken.
	knownQuarters, strangerQuarters = 3, 2
	// The operator's and a modest stranger's have an eighth more.
	operatorQuarters, modestQuarters = 3.5, 2.5
	// connBytes is what an open connection costs: a goroutine and two buffers.
	connBytes = 16 << 10
	// A byte of a request's head is held in a growing buffer and in a string, and each line is an entry in a map.
	headBytesPerByte, headBytesPerLine = 3, 128
)

var errTooManyClients = errors.New("this node has as many clients as its limit of open files allows; try again, or raise ulimit -n")

// connections keeps clients within a number of sockets, and charges to a pool those that wait:
// that are idle, are sending a request's head, or have been answered. These may have an eighth
// of the pool. Past either limit they are closed, the oldest first.
type connections struct {
	limit    int
	maxBytes int64
	pool     *memory.Pool
	claim    *memory.Claim

	mu       sync.Mutex
	requests int
	waiting  list.List // of *conn
	bytes    int64
}

func newConnections(limit int, pool *memory.Pool) *connections {
	return &connections{limit: limit, maxBytes: pool.Stats().Size / 8, pool: pool, claim: pool.Open()}
}

// conn is a client's connection.
type conn struct {
	net.Conn
	all     *connections
	serving atomic.Bool
	// These are guarded by the lock of all.
	place  *list.Element // while it waits
	bytes  int64
	closed bool
	// takenOver is set once a handler has the connection for a WebSocket, which may outlive it.
	takenOver bool
}

type acceptor struct {
	net.Listener
	all *connections
}

// accepting returns a listener whose connections are counted. Its server must use withConn and noteTakeover.
func (c *connections) accepting(l net.Listener) net.Listener { return acceptor{l, c} }

func (a acceptor) Accept() (net.Conn, error) {
	socket, err := a.Listener.Accept()
	if err != nil {
		return nil, err
	}
	k := &conn{Conn: socket, all: a.all}
	a.all.wait(k, 0)
	return k, nil
}

type connKey struct{}

func withConn(ctx context.Context, k net.Conn) context.Context {
	return rpc.ForClient(context.WithValue(ctx, connKey{}, k), func() bool { return hasHungUp(k.(*conn).Conn) })
}

// noteTakeover is for [http.Server.ConnState].
func noteTakeover(socket net.Conn, state http.ConnState) {
	if k := socket.(*conn); state == http.StateHijacked {
		k.all.mu.Lock()
		defer k.all.mu.Unlock()
		k.takenOver = true
	}
}

func (k *conn) Read(p []byte) (int, error) {
	n, err := k.Conn.Read(p)
	if n > 0 && !k.serving.Load() {
		k.all.wait(k, int64(headBytesPerByte*n+headBytesPerLine*bytes.Count(p[:n], []byte("\n"))))
	}
	return n, err
}

func (k *conn) Close() error {
	k.all.mu.Lock()
	k.closed = true
	k.all.removeLocked(k)
	k.all.mu.Unlock()
	return k.Conn.Close()
}

// CloseWrite lets the http package deliver a refusal before it hangs up on an unread body.
func (k *conn) CloseWrite() error {
	if tcp, ok := k.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// wait counts a connection as waiting, and as holding n more bytes.
func (c *connections) wait(k *conn, n int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.closed || k.serving.Load() || k.takenOver {
		return
	}
	if k.place == nil {
		k.place, n = c.waiting.PushBack(k), n+connBytes
	}
	k.bytes, c.bytes = k.bytes+n, c.bytes+n
	c.claim.Add(n)
	for c.requests+c.waiting.Len() > c.limit || c.bytes > c.maxBytes {
		oldest := c.waiting.Front().Value.(*conn)
		oldest.closed = true
		c.removeLocked(oldest)
		oldest.Conn.Close()
	}
}

func (c *connections) removeLocked(k *conn) {
	if k.place != nil {
		c.waiting.Remove(k.place)
		c.claim.Add(-k.bytes)
		c.bytes, k.place, k.bytes = c.bytes-k.bytes, nil, 0
	}
}

// begin counts a request if fewer than most are running.
func (c *connections) begin(k *conn, most int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.requests >= most {
		return false
	}
	c.requests++
	k.serving.Store(true)
	c.removeLocked(k)
	return true
}

func (c *connections) end(k *conn) {
	c.mu.Lock()
	c.requests--
	k.serving.Store(false)
	c.mu.Unlock()
	c.wait(k, 0)
}

// bounded refuses a request once so many quarters of the sockets serve others. Probes always pass.
func (c *connections) bounded(quarters float64, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		k, most := r.Context().Value(connKey{}).(*conn), int(float64(c.limit)*quarters/4)
		if isProbe(r) {
			most = c.limit
		}
		if !c.begin(k, most) {
			w.Header().Set("Connection", "close")
			refuseForNow(w, r, errTooManyClients)
			return
		}
		defer c.end(k)
		next.ServeHTTP(w, r)
	})
}

// headBytes is what a request's head holds, once it has been read.
func headBytes(r *http.Request) int64 {
	n := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			n += len(name) + len(value) + headBytesPerLine
		}
	}
	return int64(n)
}
