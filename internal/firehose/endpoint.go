package firehose

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Opener dials a stream's URL with ws, whose network and User-Agent it sets.
type Opener func(ctx context.Context, ws machine.WebSocket, url string) (*websocket.Conn, *http.Response, error)

// Endpoint makes single connections to one server's stream.
type Endpoint struct {
	url         string
	open        Opener
	time        *timing
	pause       *pause
	bufferBytes int
	// large, if set, has the room for frames over smallFrameBytes.
	large *LargeFrames
}

// smallFrameBytes is the most that a host's connection may hold of a frame without asking.
const smallFrameBytes = 128 << 10

// HostEndpoint is for a host's own stream, of which a node may read thousands. They share large.
func HostEndpoint(url string, open Opener, large *LargeFrames) *Endpoint {
	t := defaultTiming
	t.tick = 500 * time.Millisecond
	return &Endpoint{url: url, open: open, time: &t, pause: new(pause), bufferBytes: 16 << 10, large: large}
}

func relayEndpoint(cfg *Config, t *timing, p *pause) *Endpoint {
	open := func(ctx context.Context, ws machine.WebSocket, url string) (*websocket.Conn, *http.Response, error) {
		ws.Net, ws.UserAgent = cfg.Net, cfg.UserAgent
		return ws.Open(ctx, url)
	}
	return &Endpoint{url: cfg.URL, open: open, time: t, pause: p, bufferBytes: readBufferBytes}
}

func (s *Source) stream(ctx context.Context, cursor atp.Seq, r reader) error {
	return relayEndpoint(&s.cfg, &s.time, s.pause).stream(ctx, cursor, r)
}

func (r *Router) endpoint() *Endpoint { return relayEndpoint(&r.cfg.Config, &r.time, &r.pause) }

// Handler takes what happens on one connection. An error from it ends the connection.
type Handler struct {
	// Opened comes first.
	Opened func()
	// Frame gets each event. An unreadable one has seq 0, and so has a notice or a message of an unknown kind, which both come as #info. The arguments are valid during the call.
	Frame func(ctx context.Context, h *verify.Header, data []byte) error
	// Tick, if set, is called from another goroutine at least twice a second.
	Tick func() error
}

func (h Handler) opened(time.Time) { h.Opened() }

func (h Handler) frame(ctx context.Context, header *verify.Header, data []byte, _ time.Time) error {
	return h.Frame(ctx, header, data)
}

func (h Handler) tick(time.Time) error {
	if h.Tick == nil {
		return nil
	}
	return h.Tick()
}

// Read runs one connection from a cursor, until it fails or ctx ends.
func (e *Endpoint) Read(ctx context.Context, after atp.Seq, h Handler) error {
	return e.stream(ctx, after, h)
}

// RefusesCursor reports whether a connection that has brought no frame was ended by the server's own choice.
func RefusesCursor(err error) bool { return turnedDown(err) && !errors.Is(err, context.Canceled) }

// RetryAfter returns how long to leave a server alone that has failed a connection so: what it asked for, or a while if it has no stream.
// hadStream says that it had one lately, so that a proxy may only be waiting for it to restart.
func RetryAfter(err error, hadStream bool) time.Duration {
	const lacksStream = 5 * time.Minute
	r, refused := errors.AsType[*refusal](err)
	switch {
	case !refused:
		return 0
	case hadStream:
	case r.status == http.StatusNotFound, r.status == http.StatusNotImplemented:
		return max(r.retryAfter, lacksStream)
	}
	return r.retryAfter
}
