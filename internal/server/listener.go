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
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/usage"
)

const (
	// stopPatience is how long running requests get to finish.
	stopPatience = 2 * time.Second
	// headPatience is for a request's headers, and for the body of one that is refused.
	headPatience = 10 * time.Second
)

// Listener is a node's HTTP port. It opens before the engine starts, so that a
// busy port is reported at once and probes are answered during a long start.
type Listener struct {
	addr   net.Addr
	http   *http.Server
	access Access
	conns  *connections
	guard  atomic.Pointer[guard]
	cancel context.CancelFunc
	// crowded reports whether the cores are.
	crowded func() bool
	// running holds every request. The http package stops tracking a
	// WebSocket at its upgrade, but the engine must outlive those too.
	running syncx.Gate
}

// Listen binds addr. An address beyond loopback needs a password.
func Listen(network machine.Network, addr string, access Access, logger *slog.Logger) (*Listener, error) {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if lookup, ok := errors.AsType[*net.DNSError](err); ok && !lookup.IsNotFound {
		return nil, err
	} else if err != nil {
		return nil, usage.Mistake(fmt.Errorf("the listen address must be HOST:PORT, like 127.0.0.1:2480: %w", err))
	}
	if access.Password == "" && !tcp.IP.IsLoopback() {
		return nil, usage.Mistake(fmt.Errorf("listening on %s would open this node to other machines: set ATMIRROR_PASSWORD, or listen on 127.0.0.1:%d", addr, tcp.Port))
	}
	socket, err := network.Listen(tcp.String())
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	if tcp, ok := socket.(*net.TCPListener); ok {
		limitUnsent(tcp)
	}

	ctx, cancel := context.WithCancel(context.Background())
	l := &Listener{addr: socket.Addr(), cancel: cancel, access: access, conns: newConnections(files.Clients, memory.Clients), crowded: coresCrowded}
	l.route(needsWhileStarting, http.HandlerFunc(notServing))
	l.http = &http.Server{
		Handler:           http.HandlerFunc(l.serve),
		ConnContext:       withConn,
		ConnState:         noteTakeover,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headPatience,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := l.http.Serve(l.conns.accepting(socket)); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the HTTP listener failed", "err", err)
		}
	}()
	return l, nil
}

func (l *Listener) serve(w http.ResponseWriter, r *http.Request) {
	if r.Body != http.NoBody { // The http package waits for it even after a refusal.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(headPatience)) // It fails only once closed.
	}
	l.guard.Load().ServeHTTP(w, r)
}

// Addr returns the address that was bound.
func (l *Listener) Addr() net.Addr { return l.addr }

// Serve hands requests to s from now on.
func (l *Listener) Serve(s *Server) { l.route(s.Mux.needs, s) }

// ServeRemedies lets the operator act on a node that waits for its shards before it serves anything else.
func (l *Listener) ServeRemedies(node *engine.Node, logger *slog.Logger) {
	s := &Server{Mux: &Mux{Apps: http.NewServeMux()}, node: node, log: logger}
	s.remedyRoutes()
	s.Mux.Apps.HandleFunc("/", notServing)
	l.route(func(a Access, r *http.Request) level {
		if _, pattern := s.Mux.Apps.Handler(r); pattern == "/" {
			return needsWhileStarting(a, r)
		}
		return s.Mux.needs(a, r)
	}, s.Mux.Apps)
}

// route replaces the routes together with the rules for them.
func (l *Listener) route(needs func(Access, *http.Request) level, routes http.Handler) {
	serve := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/healthz":
			httpjson.Write(w, http.StatusOK, okReply)
		case l.running.Enter():
			defer l.running.Leave()
			routes.ServeHTTP(w, r)
		default:
			notServing(w, r)
		}
	})
	within := func(quarters float64, rank memory.Rank, next http.Handler) http.Handler {
		return l.conns.bounded(quarters, budgeted(func() *memory.Claim { return l.conns.pool.OpenFor(rank) }, next))
	}
	inTurn := inTurns(l.crowded, serve)
	var apps *Mux
	if s, ok := routes.(*Server); ok {
		apps = s.Mux
	}
	l.guard.Store(&guard{
		access: l.access, needs: needs, apps: apps,
		known:     byPurpose(within(operatorQuarters, memory.Operator, serve), within(knownQuarters, memory.Known, serve)),
		strangers: byModesty(within(modestQuarters, memory.Modest, inTurn), within(strangerQuarters, memory.Stranger, inTurn)),
	})
}

// needsWhileStarting lets every client that may have a route learn that it should try again.
func needsWhileStarting(a Access, r *http.Request) level {
	if a.publishes(r) {
		return anyone
	}
	return reader
}

func notServing(w http.ResponseWriter, r *http.Request) {
	refuseForNow(w, r, errors.New("this node is starting or stopping; if that lasts, its log says what it waits for"))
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
