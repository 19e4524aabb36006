package firehose

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	streamPath = "/xrpc/com.atproto.sync.subscribeRepos"

	readBufferBytes = 256 << 10

	noCursor atp.Seq = -1

	// maxStuck connections in a row that echo and then break mean that the next frame cannot be sent.
	maxStuck = 5
)

var (
	// errAgain ends a connection by our own choice; the next follows without delay.
	errAgain = errors.New("reconnecting")
	// errRenumbered means that the cursor is not in the relay's numbering.
	errRenumbered = errors.New("the relay's numbering has changed")
)

// reader is what the two kinds of connection do differently. Endpoint.stream
// calls frame from one goroutine and tick from another.
type reader interface {
	opened(now time.Time)
	// frame gets each event. Data is valid during the call. An unreadable frame has seq 0.
	frame(ctx context.Context, h *verify.Header, data []byte, at time.Time) error
	// tick may end the connection by returning an error.
	tick(now time.Time) error
}

// stepCounter is a reader that judges the steps between seqs.
type stepCounter interface {
	// passed gets the seq of a message of an unknown kind.
	passed(seq atp.Seq)
}

// stream runs one connection until it fails, r ends it, or ctx ends.
func (e *Endpoint) stream(ctx context.Context, cursor atp.Seq, r reader) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ws, sock, err := e.dial(ctx, cursor)
	if err != nil {
		return handshakeError{err}
	}
	if l, isLive := r.(*live); isLive {
		sock.caughtUp = l.src.wakeReaders
	}
	r.opened(time.Now())
	wg.Go(func() {
		cancel(e.watch(ctx, ws, r))
		ws.Close()
	})
	cancel(e.readFrames(ctx, ws, sock, r))
	return context.Cause(ctx)
}

func (e *Endpoint) watch(ctx context.Context, ws *websocket.Conn, r reader) error {
	pinged := time.Now()
	// A reader that waits for a core must not be taken for a relay that is silent.
	for fitness.SleepFairly(ctx, e.time.tick) {
		now := time.Now()
		if err := r.tick(now); err != nil {
			return err
		}
		if now.Sub(pinged) >= e.time.ping {
			pinged = now
			// A ping that cannot be sent gets no pong, and the read deadline reports that.
			_ = ws.WriteControl(websocket.PingMessage, nil, now.Add(e.time.ping))
		}
	}
	return nil
}

func (e *Endpoint) readFrames(ctx context.Context, ws *websocket.Conn, sock *socket, r reader) error {
	in := frameReader{Endpoint: e, ws: ws, sock: sock, to: r}
	for {
		if err := in.next(ctx); err != nil {
			return err
		}
	}
}

// frameReader has what one connection reuses for each frame.
type frameReader struct {
	*Endpoint
	ws   *websocket.Conn
	sock *socket
	to   reader

	buf    bytes.Buffer
	limit  io.LimitedReader
	header verify.Header
}

func (in *frameReader) next(ctx context.Context) (err error) {
	if _, in.limit.R, err = in.ws.NextReader(); err != nil { // It discards the rest of an oversized message.
		return err
	}
	in.buf.Reset()
	if in.large == nil {
		return in.pass(ctx, in.fill(verify.MaxFrameBytes+1))
	}
	if err := in.fill(smallFrameBytes); err != nil || in.buf.Len() < smallFrameBytes {
		return in.pass(ctx, err)
	}
	return in.finishLarge(ctx)
}

// finishLarge reads the rest of a host's frame, and takes room for each step.
func (in *frameReader) finishLarge(ctx context.Context) (err error) {
	ctx, grow, end := in.large.begin(ctx)
	defer end()
	defer context.AfterFunc(ctx, func() { in.ws.Close() })()
	defer func() { in.buf = bytes.Buffer{} }()
	for size := smallFrameBytes; err == nil && in.buf.Len() == size && size <= verify.MaxFrameBytes; {
		size += smallFrameBytes
		grow(smallFrameBytes)
		err = in.fill(size)
	}
	return in.pass(ctx, err)
}

// fill reads the message until the buffer has so many bytes.
func (in *frameReader) fill(size int) error {
	in.limit.N = int64(size - in.buf.Len())
	_, err := in.buf.ReadFrom(&in.limit)
	return err
}

// pass hands the buffer on, unless reading it has failed.
func (in *frameReader) pass(ctx context.Context, err error) error {
	if err != nil {
		return err
	}
	h := &in.header
	switch *h, err = verify.Peek(in.buf.Bytes()); {
	case err == nil && h.Kind == verify.KindUnknown:
		// Nothing says that it is an event, or will be replayed. So it is never a cursor, and is otherwise only a notice.
		if to, ok := in.to.(stepCounter); ok {
			to.passed(h.Seq)
		}
		if *h = (verify.Header{Kind: verify.KindInfo}); in.large == nil {
			return nil
		}
	case err != nil || in.buf.Len() > verify.MaxFrameBytes:
		*h = verify.Header{}
	case h.Kind == verify.KindError && h.Name == "FutureCursor":
		return errRenumbered
	case h.Kind == verify.KindError:
		return fmt.Errorf("the server sent the error %.100q", h.Name)
	case h.Seq == 0 && in.large == nil:
		return nil // OutdatedCursor says no more than the missing echo will. A host's notices count towards its limit.
	}
	return in.to.frame(ctx, h, in.buf.Bytes(), in.sock.readAt)
}

// refusal is a failed upgrade.
type refusal struct {
	status     int
	retryAfter time.Duration
}

func (r *refusal) Error() string {
	return fmt.Sprintf("the server refused the stream with HTTP %d %s", r.status, http.StatusText(r.status))
}

func (e *Endpoint) dial(ctx context.Context, cursor atp.Seq) (*websocket.Conn, *socket, error) {
	target, err := streamURL(e.url, cursor)
	if err != nil {
		return nil, nil, err
	}
	if err := e.pause.check(); err != nil {
		return nil, nil, err
	}
	sock := &socket{time: e.time}
	ws, resp, err := e.open(ctx, machine.WebSocket{ //nolint:bodyclose // It is closed.
		Dialer: websocket.Dialer{ReadBufferSize: e.bufferBytes, HandshakeTimeout: e.time.dead},
		Wrap:   func(conn net.Conn) net.Conn { sock.Conn = conn; return sock },
	}, target)
	if err != nil && resp != nil {
		wait := budget.ParseHeaders(resp.Header, time.Now()).RetryAfter
		e.pause.extend(wait)
		err = &refusal{resp.StatusCode, wait}
	}
	sock.open = true
	return ws, sock, err
}

func streamURL(base string, cursor atp.Seq) (string, error) {
	u, err := url.Parse(base)
	if err != nil {
		return "", errors.New("the relay's address is not a URL")
	}
	u.Scheme = strings.Replace(u.Scheme, "http", "ws", 1)
	u.Path = strings.TrimSuffix(strings.TrimRight(u.Path, "/"), streamPath) + streamPath
	u.RawQuery = ""
	if cursor != noCursor {
		u.RawQuery = "cursor=" + strconv.FormatInt(int64(cursor), 10)
	}
	return u.String(), nil
}

func redacted(base string) string {
	u, err := url.Parse(base)
	if err != nil {
		return "(not a URL)"
	}
	return u.Redacted()
}

// reconnects spaces out one reader's connections.
type reconnects struct {
	backoff *backoff.ExponentialBackOff
	// quiet is how long a connection may go without frames before it is
	// replaced, which is the only way to tell a quiet stream from a stuck one.
	quiet   time.Duration
	wasBusy bool // some connection has brought many frames
	stuck   int  // connections in a row that echoed and then broke
	time    *timing
}

func newPacer(t *timing) reconnects {
	b := backoff.NewExponentialBackOff()
	b.InitialInterval, b.MaxInterval = t.retry, t.maxRetry
	return reconnects{backoff: b, quiet: t.quiet, time: t}
}

// ended takes note of how a connection went, and returns the delay before the next.
func (p *reconnects) ended(err error, t *tracker) time.Duration {
	again := errors.Is(err, errAgain)
	if t.accepted > 0 || again {
		p.stuck = 0
		p.backoff.Reset()
	} else if t.echoed {
		p.stuck++
	}
	if again {
		return 0
	}
	delay := p.backoff.NextBackOff()
	if r, ok := errors.AsType[*refusal](err); ok {
		delay = max(delay, r.retryAfter)
	}
	return delay
}

// tooQuiet reports whether it is time for a checking reconnect.
func (p *reconnects) tooQuiet(silence time.Duration, t *tracker) bool {
	const busy = 100 // frames on one connection
	if t.accepted >= busy {
		p.quiet, p.wasBusy = p.time.quiet, true
	}
	limit := p.quiet
	switch { // Until its echo, nothing shows that a connection ever worked.
	case t.resuming && p.wasBusy:
		limit = p.time.quiet // The relay is as good as down, and is tried as often. The others may fail at any moment.
	case t.resuming:
		limit = min(limit, p.time.dead)
	}
	if silence < limit {
		return false
	}
	p.quiet = min(2*p.quiet, p.time.maxQuiet)
	return true
}
