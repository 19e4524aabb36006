package server

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/larkfeed/atmirror/httpjson"
)

// guard stands before every route. Unless that is public, it stops three kinds of stranger:
//
//   - A page on another origin, which a browser lets send any request, and read a
//     WebSocket. The browser says where a request comes from, and it is refused.
//   - A page whose own name has been pointed at 127.0.0.1, and so is the same
//     origin. Without a password, only loopback names are served. With one, the
//     browser has no credentials for that name.
//   - Anyone who lacks the password that the route needs. Only the two probes are open.
type guard struct {
	access Access
	needs  func(Access, *http.Request) level
	// apps, unless nil, has routes of an app. Those may lie under the paths of Tap and of the probes.
	apps *Mux
	// strangers serves those who come to a public route without a password, and known all others.
	strangers, known http.Handler
}

var origins = http.NewCrossOriginProtection()

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'self'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-store")

	if method := r.Header.Get("Access-Control-Request-Method"); r.Method == http.MethodOptions && method != "" && g.needs(g.access, withMethod(r, method)) == anyone {
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Access-Control-Allow-Methods", "*")
		h.Set("Access-Control-Allow-Headers", "*, Authorization") // The wildcard leaves that one out.
		h.Set("Access-Control-Max-Age", "600")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	byApp := g.apps != nil && (isProbe(r) || g.access.TapPassword != "") && g.apps.byApp(r)
	needed, granted := g.needs(g.access, r), g.access.granted(r, byApp)
	if needed == anyone {
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Access-Control-Expose-Headers", "*")
	}
	switch {
	case needed == anyone && granted == anyone:
		g.strangers.ServeHTTP(w, r)
	// The library lets every GET pass, but reads are private here too.
	case needed != anyone && !followsLink(r) && origins.Check(withMethod(r, http.MethodPost)) != nil:
		forbid(w, "requests from a page on another origin are refused")
	case g.access.Password == "" && !loopbackName(r.Host):
		forbid(w, "without a password this node answers only to localhost; set ATMIRROR_PASSWORD to reach it by another name")
	case granted >= needed || isProbe(r) && (!byApp || r.URL.Path == "/healthz"): // The listener answers that itself.
		g.known.ServeHTTP(w, r)
	case granted == reader:
		forbid(w, "the read password does not allow this; it needs the password of the user admin")
	default:
		h.Set("WWW-Authenticate", `Basic realm="atmirror", charset="UTF-8"`)
		httpjson.WriteError(w, httpjson.Errorf(http.StatusUnauthorized, "Unauthorized", "this node needs Basic authentication as user admin"))
	}
}

func forbid(w http.ResponseWriter, why string) {
	httpjson.WriteError(w, httpjson.Errorf(http.StatusForbidden, "Forbidden", "%s", why))
}

func withMethod(r *http.Request, method string) *http.Request {
	other := *r
	other.Method = method
	return &other
}

func isProbe(r *http.Request) bool {
	p := r.URL.EscapedPath()
	return p == "/healthz" || (p == "/readyz" || p == "/restartz") && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

// followsLink reports whether a person is opening one of the pages, all of which
// end in a slash. The page that linked to it learns nothing.
func followsLink(r *http.Request) bool {
	return r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document" && strings.HasSuffix(r.URL.Path, "/")
}

func loopbackName(hostport string) bool {
	host := (&url.URL{Host: hostport}).Hostname()
	addr, err := netip.ParseAddr(host)
	return err == nil && addr.IsLoopback() || strings.EqualFold(host, "localhost")
}
