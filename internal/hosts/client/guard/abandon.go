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

type attemptKey struct{}

// attempt is what the transport's hooks know of one request.
type attempt struct {
	failed    context.Context // ends if the request gets no reply
	secure    bool
	handshake atomic.Pointer[func() bool] // stops the watch over a handshake
	sent      atomic.Bool                 // see refuseRepeat
}

// newAttempt returns a context for req, whose unfinished connection is dropped by abandon.
// It takes two hooks of the request's trace for itself, since joining traces costs more than writing the request.
func newAttempt(req *http.Request) (ctx context.Context, abandon func()) {
	a := &attempt{secure: req.URL.Scheme == "https"}
	a.failed, abandon = context.WithCancel(context.Background())
	ctx = context.WithValue(req.Context(), attemptKey{}, a)
	trace := httptrace.ContextClientTrace(ctx)
	if trace == nil {
		trace = new(httptrace.ClientTrace)
		ctx = httptrace.WithClientTrace(ctx, trace)
	}
	trace.WroteHeaders = func() { a.sent.Store(true) }
	trace.TLSHandshakeDone = func(tls.ConnectionState, error) {
		if stop := a.handshake.Load(); stop != nil {
			(*stop)()
		}
	}
	return ctx, abandon
}

// connect runs dial for the request that ctx came from.
func connect(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	a := ctx.Value(attemptKey{}).(*attempt)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.failed, cancel)()
	conn, err := dial(ctx)
	if err == nil && a.secure {
		a.handshake.Store(new(context.AfterFunc(a.failed, func() { conn.Close() })))
	}
	return conn, err
}
