package guard

import (
	"errors"
	"net/http"
	"net/url"
)

// ErrReusedConnection means that a request was sent on a connection that had been idle, which then broke
// without a reply. That is no fault of the host, but it may have counted the request. Left alone, the
// http package would send it again at once, outside any rate limit.
var ErrReusedConnection = errors.New("a reused connection broke before the reply")

// refuseRepeat names no proxy. It is a transport's Proxy because no other hook can stop an attempt before it is made.
func refuseRepeat(req *http.Request) (*url.URL, error) {
	if a, ok := req.Context().Value(attemptKey{}).(*attempt); ok && a.sent.Load() {
		return nil, ErrReusedConnection
	}
	return nil, nil //nolint:nilnil // This is how a transport is told to connect directly.
}
