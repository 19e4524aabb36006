package server

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/jetstream"
	"github.com/larkfeed/atmirror/internal/nodeapi"
)

// level is what a client may do, and what a route asks of it.
type level uint8

const (
	anyone level = iota
	reader
	admin
)

// watchRoutes are open to the reader, beside the protocol's reads and the pages' shared files. Any other route of the
// engine needs the admin. A feed is not here, since reading one creates a consumer and moves its cursor.
var watchRoutes = []string{
	"GET /status/", "GET /metrics", "GET /v1/status", "GET /v1/history", "GET /v1/cluster", "GET /v1/hosts", "GET /v1/consumers", "GET /v1/apps",
	"GET /v1/collections", "GET /v1/partial", "GET /v1/repos", "GET /v1/repos/{did}", "GET /v1/repos/{did}/handle", "GET /v1/repos/{did}/erasure", "POST /v1/identities", "GET /health", "GET /info/{did}", "GET /stats/{name}",
}

// tapRoutes are all that Tap's password opens, as they are in Tap itself. Webhooks send that password out.
var tapRoutes = func() *http.ServeMux {
	mux := http.NewServeMux()
	for _, pattern := range []string{"GET /channel", "POST /repos/add", "POST /repos/remove", "GET /resolve/{did}", "GET /info/{did}", "GET /stats/{name}", "GET /health"} {
		mux.Handle(pattern, http.NotFoundHandler())
	}
	return mux
}()

const (
	protocolPath = "/xrpc/"
	otherMethods = protocolPath + "{method}"
	sharedFiles  = "GET /ui/"
)

// Access says who may use a node's routes. Its zero value lets loopback do everything, and nobody else anything.
type Access struct {
	Password, ReadPassword, TapPassword string
	// Public holds the paths under which the protocol's reads and an app's need no password.
	Public []string
}

// Validate reports the settings that could not do what was meant.
func (a Access) Validate() error {
	switch {
	case a.Password == "" && (a.ReadPassword != "" || len(a.Public) > 0):
		return errors.New("a read password or public paths need a password for everything else: set ATMIRROR_PASSWORD")
	case a.Password == "" && a.TapPassword != "":
		return errors.New("TAP_ADMIN_PASSWORD covers only Tap's routes, and the others need a password too: set ATMIRROR_PASSWORD")
	case a.Password != "" && a.Password == a.ReadPassword:
		return errors.New("the read password must differ from the password")
	}
	for _, p := range a.Public {
		if !strings.HasPrefix(p, "/") || strings.ContainsAny(p, "*?{} ") {
			return fmt.Errorf("the public path %q must be the start of a path, like /xrpc/ or /myapp/, with no wildcard", p)
		}
	}
	return nil
}

// granted returns the level of a request's credentials on its route. The read password goes with any
// user name, so that it works in every client that logs in as the admin. byApp says that an app's handler will answer.
func (a Access) granted(r *http.Request, byApp bool) level {
	switch user, password, _ := r.BasicAuth(); {
	case a.Password == "" || equalSecrets(user+":"+password, nodeapi.AdminUser+":"+a.Password):
		return admin
	case a.ReadPassword != "" && equalSecrets(password, a.ReadPassword): // Even if Tap's is the same.
		return reader
	case a.TapPassword != "" && equalSecrets(user+":"+password, nodeapi.AdminUser+":"+a.TapPassword) && isTaps(r) && !byApp:
		return admin
	}
	return anyone
}

func isTaps(r *http.Request) bool {
	_, pattern := tapRoutes.Handler(r)
	return pattern != ""
}

func equalSecrets(a, b string) bool {
	x, y := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(x[:], y[:]) == 1
}

// publishes reports whether a request is under a public path, both as the router reads it and as a handler might.
func (a Access) publishes(r *http.Request) bool {
	return slices.ContainsFunc(a.Public, func(p string) bool { return under(p, r.URL.EscapedPath()) && under(p, path.Clean(r.URL.Path)) })
}

func under(prefix, p string) bool {
	return strings.HasPrefix(p+"/", strings.TrimSuffix(prefix, "/")+"/")
}

// ReadOnly marks an app's handler as one that changes nothing, whatever the method.
type ReadOnly struct{ http.Handler }

// Mux holds a node's routes, and knows which are the engine's own.
type Mux struct {
	// Apps is the same routes. Those that are added through it are an app's.
	Apps *http.ServeMux
	own  []string
}

// Handle adds a route of the engine.
func (m *Mux) Handle(pattern string, h http.Handler) {
	m.Apps.Handle(pattern, h)
	m.own = append(m.own, pattern)
}

// HandleFunc is Handle for a function.
func (m *Mux) HandleFunc(pattern string, h func(http.ResponseWriter, *http.Request)) {
	m.Handle(pattern, http.HandlerFunc(h))
}

// route returns what answers a request. The answer to unknown methods has no pattern in the router, where it would clash with an app's "GET /".
func (m *Mux) route(r *http.Request) (h http.Handler, pattern string) {
	h, pattern = m.Apps.Handler(r)
	method, ok := strings.CutPrefix(r.URL.EscapedPath(), protocolPath)
	if at := pattern[strings.LastIndexAny(pattern, " \t")+1:]; ok && method != "" && !strings.Contains(method, "/") &&
		(at == "" || at[0] == '/' && !strings.HasPrefix(at, protocolPath)) {
		return unknownMethod, otherMethods
	}
	return h, pattern
}

// byApp reports whether one of an app's handlers answers a request.
func (m *Mux) byApp(r *http.Request) bool {
	_, pattern := m.route(r)
	return pattern != "" && pattern != otherMethods && !slices.Contains(m.own, pattern)
}

// AddApps lets add register an app's routes. The router panics at a pattern that it cannot take, and that becomes an error.
func (m *Mux) AddApps(add func(*http.ServeMux)) (err error) {
	defer func() {
		cause := recover()
		if refusal, ok := cause.(error); ok && refusedPattern.MatchString(refusal.Error()) {
			err = fmt.Errorf("an app's route cannot be added; give it a path of its own, like /myapp/: %w", refusal)
		} else if cause != nil {
			panic(cause)
		}
	}()
	add(m.Apps)
	return nil
}

var refusedPattern = regexp.MustCompile(`^(pattern|parsing) "`)

// needs returns the level that a request's route asks for.
func (m *Mux) needs(a Access, r *http.Request) level {
	h, pattern := m.route(r)
	_, marked := h.(ReadOnly)
	switch {
	case pattern == sharedFiles && len(a.Public) > 0:
		return anyone
	case pattern == sharedFiles || slices.Contains(watchRoutes, pattern):
		return reader
	case slices.Contains(m.own, pattern) && !publishable(pattern):
		return admin
	case r.Method != http.MethodGet && r.Method != http.MethodHead && !marked:
		return admin
	case a.publishes(r):
		return anyone
	}
	return reader
}

// publishable reports whether a route of the engine gives only the network's data, and stores nothing.
func publishable(pattern string) bool {
	return strings.Contains(pattern, protocolPath) || pattern == "GET "+jetstream.Path
}

// CheckPublic refuses a path that is meant to open routes which never can be.
func (m *Mux) CheckPublic(a Access) error {
	for _, p := range a.Public {
		for _, pattern := range m.own {
			route := pattern[strings.Index(pattern, "/"):]
			stem, _, wild := strings.Cut(route, "{")
			if p != "/" && (under(p, route) || wild && stem != "/" && under(stem, p)) && pattern != sharedFiles && !publishable(pattern) {
				return fmt.Errorf("%s cannot be public: only the protocol's reads under %s, %s and an app's can. For watching, use the read password", route, protocolPath, jetstream.Path)
			}
		}
	}
	return nil
}
