// Package server is a node's HTTP face: the protocol's reads, the feed, the
// operator's routes, metrics and the status page. Every node answers for the
// whole cluster, so it does not matter which one a request reaches.
//
// [Listener] owns the port and the checks that stand before every route, an
// app's own included. [Server] holds the routes.
package server

import (
	"context"
	"embed"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/jetstream"
)

//go:embed web
var web embed.FS

var okReply = map[string]string{"status": "ok"}

// Server routes requests to one node.
type Server struct {
	// Mux takes further routes until the server is in use.
	Mux *Mux
	// Feed reads the change log for all of them.
	Feed *feed.Service

	node     *engine.Node
	accounts handles.Accounts
	log      *slog.Logger
	history  history
	scraped  scrapedStatus
	surveys  surveys
	backups  atomic.Int32 // being written
	stop     context.CancelFunc
	done     sync.WaitGroup
}

// New returns a node's routes. Close it before the node.
func New(node *engine.Node, accounts handles.Accounts, logger *slog.Logger) *Server {
	s := &Server{Mux: &Mux{Apps: http.NewServeMux()}, Feed: feed.NewService(node), node: node, accounts: accounts, log: logger}
	node.Erasures().Await(s.Feed.HoldsErased)
	s.routes()

	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.done.Go(func() { s.history.run(ctx, node) })
	return s
}

// routes uses the node only when a request comes.
func (s *Server) routes() {
	node, logger := s.node, s.log
	s.json("GET /readyz", func(*http.Request) (any, error) { return okReply, node.Ready() })
	s.json("GET /restartz", func(r *http.Request) (any, error) { return okReply, node.SafeToRestart(r.Context()) })
	s.Mux.HandleFunc("GET /v1/feed/{name}", func(w http.ResponseWriter, r *http.Request) {
		feed.Handler{Service: s.Feed, Kept: node.Collections(r.Context()), Logger: logger}.ServeHTTP(w, r)
	})
	streams := &jetstream.Handler{Feed: s.Feed, Node: node, Logger: logger}
	s.Mux.Handle("GET "+jetstream.Path, streams)
	s.Mux.HandleFunc("GET "+jetstream.EventsPath, streams.ServeEvents)
	s.Mux.HandleFunc("GET "+jetstream.DictionaryPath, jetstream.ServeDictionary)
	s.Mux.HandleFunc("POST "+export.Path+"{name}", s.export)
	s.json("GET /v1/labels", s.labelChanges)
	s.xrpcRoutes()
	s.adminRoutes()
	s.exclusionRoutes()
	s.statusRoutes()

	pages, _ := fs.Sub(web, "web") // The name is valid.
	s.Mux.Handle("GET /status/", http.FileServerFS(pages))
	s.Mux.Handle(sharedFiles, http.FileServerFS(pages))

	s.Mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	s.Mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	s.Mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}

// Routes returns a Mux that lists the routes of every node, and can serve none.
func Routes() *Mux {
	s := &Server{Mux: &Mux{Apps: http.NewServeMux()}, node: new(engine.Node)}
	s.routes()
	return s.Mux
}

func (s *Server) json(pattern string, fn httpjson.Handler) { s.Mux.Handle(pattern, explained(fn)) }

// ServeHTTP sends the root to the status page, unless an app has claimed it.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/" || strings.HasPrefix(r.URL.Path, protocolPath) {
		if h, pattern := s.Mux.route(r); pattern == otherMethods {
			h.ServeHTTP(w, r)
			return
		} else if pattern == "" && r.URL.Path == "/" {
			http.Redirect(w, r, "/status/", http.StatusFound)
			return
		}
	}
	s.Mux.Apps.ServeHTTP(w, r)
}

// Close stops the server's background work.
func (s *Server) Close() {
	s.stop()
	s.done.Wait()
}
