package server

import (
	"fmt"
	"net/http"
	"strings"
)

// opensPage reports whether a browser is going to one of the pages.
func opensPage(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/") && strings.Contains(r.Header.Get("Accept"), "text/html")
}

// writeWaitPage stands in for a page until that can be served.
func writeWaitPage(w http.ResponseWriter, why error) {
	w.Header().Set("Refresh", "2")
	w.Header().Set("Retry-After", "2")
	http.Error(w, fmt.Sprintf("Not available just now: %v.\n\nThis page tries again by itself.", why), http.StatusServiceUnavailable)
}
