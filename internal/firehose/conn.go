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
	"github.com/larkfeed/atmirror/internal/hosts/budget"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	streamPath = "/xrpc/com.atproto.sync.subscribeRepos"

	readBufferBytes = 256 << 10

	noCursor atp.Seq = -1
	maxSeq   atp.Seq = 1<<53 - 1

	// maxStuck connections in a row that echo and then break mean that the next frame cannot be sent.
	maxStuck = 5
)

var (
	// errAgain ends a connection by our own choice; the next follows without delay.
	errAgain = errors.New("reconnecting")
	// errRenumbered means that the cursor is not in the relay's numbering.
	errRenumbered = errors.New("the relay's numbering has changed")
)

// reader is what the two kinds of connection do differently. Source.stream
// calls frame from one goroutine and tick from another.
type reader interface {
	opened(now time.Time)
	// frame gets each event. Data is valid during the call. An unreadable frame has seq 0.
	frame(ctx context.Context, h *verify.Header, data []byte, at time.Time) error
	// tick may end the connection by returning an error.
	tick(now time.Time) error
}

// stream runs one connection until it fails, r ends it, or ctx ends.
func (s *Source) stream(ctx context.Context, cursor atp.Seq, r reader) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ws, sock, err := s.dial(ctx, cursor)
	if err != nil {
		return handshakeError{err}
	}
	r.opened(time.Now())
	wg.Go(func() {
		cancel(s.watch(ctx, ws, r))
		ws.Close()
	})
	cancel(readFrames(ctx, ws, sock, r))
	return context.Cause(ctx)
}

func (s *Source) watch(ctx context.Context, ws *websocket.Conn, r reader) error {
	pinged := time.Now()
	for syncx.Sleep(ctx, s.time.tick) {
		now := time.Now()
		if err := r.tick(now); err != nil {
			return err
		}
		if now.Sub(pinged) >= s.time.ping {
			pinged = now
			// A ping that cannot be sent gets no pong, and the read deadline reports that.
			_ = ws.WriteControl(websocket.PingMessage, nil, now.Add(s.time.ping))
		}
	}
	return nil
}

func readFrames(ctx context.Context, ws *websocket.Conn, sock *socket, r reader) error {
	var (
		buf   bytes.Buffer
		limit io.LimitedReader
		h     verify.Header
	)
	for {
		_, message, err := ws.NextReader() // It discards the rest of an oversized message.
		if err != nil {
			return err
		}
		buf.Reset()
		limit = io.LimitedReader{R: message, N: verify.MaxFrameBytes + 1}
		if _, err := buf.ReadFrom(&limit); err != nil {
			return err
		}
		h, err = verify.Peek(buf.Bytes())
		switch {
		case err != nil || limit.N == 0 || h.Seq < 0 || h.Seq > maxSeq:
			h = verify.Header{}
		case h.Kind == verify.KindError && h.Name == "FutureCursor":
			return errRenumbered
		case h.Kind == verify.KindError:
			return fmt.Errorf("the relay sent the error %.100q", h.Name)
		case h.Kind == verify.KindInfo, h.Kind == verify.KindUnknown && h.Seq == 0:
			continue // OutdatedCursor says no more than the missing echo will.
		}
		if err := r.frame(ctx, &h, buf.Bytes(), sock.readAt); err != nil {
			return err
		}
	}
}

// refusal is a failed upgrade.
type refusal struct {
	status     int
	retryAfter time.Duration
}

func (r *refusal) Error() string {
	return fmt.Sprintf("the relay refused the stream with HTTP %d %s", r.status, http.StatusText(r.status))
}

func (s *Source) dial(ctx context.Context, cursor atp.Seq) (*websocket.Conn, *socket, error) {
	target, err := streamURL(s.cfg.URL, cursor)
	if err != nil {
		return nil, nil, err
	}
	if err := s.pause.check(); err != nil {
		return nil, nil, err
	}
	sock := &socket{time: &s.time}
	ws, resp, err := machine.WebSocket{
		Dialer: websocket.Dialer{ReadBufferSize: readBufferBytes, HandshakeTimeout: s.time.dead},
		Net:    s.cfg.Net, UserAgent: s.cfg.UserAgent,
		Wrap: func(conn net.Conn) net.Conn { sock.Conn = conn; return sock },
	}.Open(ctx, target) //nolint:bodyclose // Open has closed it.
	if err != nil && resp != nil {
		wait := budget.ParseHeaders(resp.Header, time.Now()).RetryAfter
		s.pause.extend(wait)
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
	quiet time.Duration
	stuck int // connections in a row that echoed and then broke
	time  *timing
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
		p.quiet = p.time.quiet
	}
	limit := p.quiet
	if t.resuming {
		limit = min(limit, p.time.dead) // Nothing shows that this connection ever worked.
	}
	if silence < limit {
		return false
	}
	p.quiet = min(2*p.quiet, p.time.maxQuiet)
	return true
}
