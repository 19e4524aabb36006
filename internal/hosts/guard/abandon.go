package guard

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// The http package goes on connecting after a request was given up, in case another can use the
// connection. At a host that hangs, that would keep a socket for 20 s with no request to account for it.

type setupKey struct{}

// setup is the making of a connection for one request.
type setup struct {
	failed    context.Context // ends if the request gets no reply
	secure    bool
	handshake atomic.Pointer[func() bool] // stops the watch over a handshake
}

// watchSetup returns a request whose unfinished connection is dropped by abandon.
func watchSetup(req *http.Request) (_ *http.Request, abandon func()) {
	s := &setup{secure: req.URL.Scheme == "https"}
	s.failed, abandon = context.WithCancel(context.Background())
	trace := &httptrace.ClientTrace{TLSHandshakeDone: func(tls.ConnectionState, error) {
		if stop := s.handshake.Load(); stop != nil {
			(*stop)()
		}
	}}
	return req.WithContext(httptrace.WithClientTrace(context.WithValue(req.Context(), setupKey{}, s), trace)), abandon
}

// connect runs dial for the request that ctx came from.
func connect(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	s := ctx.Value(setupKey{}).(*setup)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.failed, cancel)()
	conn, err := dial(ctx)
	if err == nil && s.secure {
		s.handshake.Store(new(context.AfterFunc(s.failed, func() { conn.Close() })))
	}
	return conn, err
}
