package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// stopPatience is how long running requests get to finish.
const stopPatience = 2 * time.Second

// Listener is a node's HTTP port. It opens before the engine starts, so that a
// busy port is reported at once and probes are answered during a long start.
type Listener struct {
	addr    net.Addr
	http    *http.Server
	handler atomic.Pointer[http.Handler]
	cancel  context.CancelFunc
	// running holds every request. The http package stops tracking a
	// WebSocket at its upgrade, but the engine must outlive those too.
	running syncx.Gate
}

// Listen binds addr. An address beyond loopback needs a password.
func Listen(network machine.Network, addr, password string, logger *slog.Logger) (*Listener, error) {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("the listen address must be HOST:PORT, like 127.0.0.1:2480: %w", err)
	}
	if password == "" && !tcp.IP.IsLoopback() {
		return nil, fmt.Errorf("listening on %s would open this node to other machines: set ATMIRROR_PASSWORD, or listen on 127.0.0.1:%d", addr, tcp.Port)
	}
	socket, err := network.Listen(tcp.String())
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	if tcp, ok := socket.(*net.TCPListener); ok {
		limitUnsent(tcp)
	}

	ctx, cancel := context.WithCancel(context.Background())
	l := &Listener{addr: socket.Addr(), cancel: cancel}
	conns := newConnections(files.Clients)
	l.http = &http.Server{
		Handler:           conns.bounded(guard(password, budgeted(memory.Clients, http.HandlerFunc(l.serve)))),
		ConnState:         conns.track,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := l.http.Serve(socket); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the HTTP listener failed", "err", err)
		}
	}()
	return l, nil
}

// Addr returns the address that was bound.
func (l *Listener) Addr() net.Addr { return l.addr }

// Serve hands requests to h from now on.
func (l *Listener) Serve(h http.Handler) { l.handler.Store(&h) }

func (l *Listener) serve(w http.ResponseWriter, r *http.Request) {
	var h *http.Handler
	if l.running.Enter() {
		defer l.running.Leave()
		h = l.handler.Load()
	}
	switch {
	case r.URL.Path == "/healthz":
		httpjson.Write(w, http.StatusOK, okReply)
	case h == nil:
		refuseForNow(w, r, errors.New("this node is starting or stopping; if that lasts, its log says what it waits for"))
	default:
		(*h).ServeHTTP(w, r)
	}
}

// Close lets short requests finish, ends the rest, and waits for their handlers.
func (l *Listener) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	_ = l.http.Shutdown(ctx) // What outlasts it is cut off next.
	l.cancel()
	l.http.Close()
	l.running.Close()
}
