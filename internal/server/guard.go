package server

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/nodeapi"
)

// guard stands before every route. It stops three kinds of stranger:
//
//   - A page on another origin, which a browser lets send any request, and read a
//     WebSocket. The browser says where a request comes from, and it is refused.
//   - A page whose own name has been pointed at 127.0.0.1, and so is the same
//     origin. Without a password, only loopback names are served. With one, the
//     browser has no credentials for that name.
//   - Anyone who lacks the password. Only the two probes are open.
func guard(password string, next http.Handler) http.Handler {
	want := sha256.Sum256([]byte(nodeapi.AdminUser + ":" + password))
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'self'")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store")

		// The library lets every GET pass, but reads are private here too.
		asWrite := *r
		asWrite.Method = http.MethodPost
		if !followsLink(r) && origins.Check(&asWrite) != nil {
			httpjson.WriteError(w, httpjson.Errorf(http.StatusForbidden, "Forbidden", "requests from a page on another origin are refused"))
			return
		}
		switch {
		case password == "":
			if !loopbackName(r.Host) {
				httpjson.WriteError(w, httpjson.Errorf(http.StatusForbidden, "Forbidden",
					"without a password this node answers only to localhost; set ATMIRROR_PASSWORD to reach it by another name"))
				return
			}
		case r.URL.Path != "/healthz" && r.URL.Path != "/readyz":
			user, pass, _ := r.BasicAuth()
			if got := sha256.Sum256([]byte(user + ":" + pass)); subtle.ConstantTimeCompare(got[:], want[:]) != 1 {
				h.Set("WWW-Authenticate", `Basic realm="atmirror", charset="UTF-8"`)
				httpjson.WriteError(w, httpjson.Errorf(http.StatusUnauthorized, "Unauthorized", "this node needs Basic authentication as user admin"))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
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
