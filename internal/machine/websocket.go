package machine

import (
	"cmp"
	"context"
	"net"
	"net/http"

	"github.com/gorilla/websocket"
)

// WebSocket dials WebSockets.
type WebSocket struct {
	websocket.Dialer
	Net       Network // the real one if nil
	UserAgent string
	// Wrap, if set, is given the connection before the handshake.
	Wrap func(net.Conn) net.Conn
}

// Open gives up as soon as ctx ends. A refusal comes with the reply, whose body is closed.
func (w WebSocket) Open(ctx context.Context, url string) (*websocket.Conn, *http.Response, error) {
	unwatch := func() bool { return false }
	w.NetDialContext = func(dialCtx context.Context, _, address string) (net.Conn, error) {
		conn, err := cmp.Or(w.Net, TCP).Dial(dialCtx, new(net.Dialer), address)
		if err != nil {
			return nil, err
		}
		unwatch = context.AfterFunc(ctx, func() { conn.Close() }) // The handshake heeds only deadlines.
		if w.Wrap != nil {
			return w.Wrap(conn), nil
		}
		return conn, nil
	}
	conn, resp, err := w.DialContext(ctx, url, http.Header{"User-Agent": {w.UserAgent}})
	if unwatch(); resp != nil {
		resp.Body.Close()
	}
	return conn, resp, err
}
