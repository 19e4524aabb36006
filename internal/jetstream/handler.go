package jetstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// pingEvery keeps proxies from closing a quiet stream, and finds the clients that have gone.
	pingEvery = 30 * time.Second
	// maxUpdateBytes holds all the DIDs that a client may want. An update takes a few times its size while it is read.
	maxUpdateBytes      = 1 << 20
	memoryPerUpdateByte = 4
	// deflateBytes is what the library holds while it compresses a message.
	deflateBytes = 1280 << 10
	// clocksApart is more than a shard's positions are ahead of this node's clock.
	clocksApart = time.Minute
	// refusalWait is how long a client has to read that it has missed events.
	refusalWait = time.Hour
	// maxReasonBytes is what a close frame holds.
	maxReasonBytes = 123
)

var (
	errHungUp    = errors.New("the client hung up")
	errNotSent   = errors.New("events could not be sent")
	errBadUpdate = errors.New("bad options_update")
)

// Node is the part of the engine that the handler needs beside the feed.
type Node interface {
	Shards() int
	AdvanceLog(ctx context.Context, shard int, past time.Time) error
	TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (changelog.Tail, error)
}

// Handler serves [Path] and [EventsPath]. Its caller checks the origin and the password. A
// connection ends with its request's context.
type Handler struct {
	Feed   *feed.Service
	Node   Node
	Logger *slog.Logger

	clock    clock
	readings readings
}

// protocol is what the two differ in, once a connection is open.
type protocol interface {
	// appendEvent is given a position below which nothing is left to send. It appends nothing for an event that is not wanted.
	appendEvent(dst []byte, e *event, unsent uint64) ([]byte, error)
	write(conn *websocket.Conn, message []byte) error
	// read returns the filter that a client's message asks for, if any.
	read(message []byte) (*filter, error)
	// lapsed comes before the close frame.
	lapsed(conn *websocket.Conn)
}

// newSession is for a client that is to be sent everything from a position on.
// If it has a seq, given is the latest position at which that can have been made.
func (h *Handler) newSession(r *http.Request, p protocol, from, given uint64, resumes bool) *session {
	s := &session{protocol: p, feed: h.Feed, claim: memory.ClaimOf(r.Context()), socket: new(batchedConn), updates: make(chan selection), hasRead: resumes}
	if s.beginning = h.begin(r.Context(), from, resumes); s.young && given > s.lostUntil {
		s.lostUntil = min(s.lostUntil, max(s.unsent, 1)-1) // A seq can point further back than it need, to before there was anything to miss.
	}
	if s.misses() {
		h.Logger.Warn("the change log lacks events after a Jetstream client's cursor", "client", r.RemoteAddr, "cursor", from)
	}
	return s
}

// misses reports whether the log lacks some of what a new session is to send.
func (s *session) misses() bool { return s.lostUntil != 0 && s.lostUntil >= s.unsent }

// mayMissUntil returns the position of which a new session's client is to be warned, or 0.
func (s *session) mayMissUntil() uint64 {
	if s.misses() {
		return s.lostUntil
	} else if s.unsent < s.doubtedUntil {
		return s.doubtedUntil
	}
	return 0
}

// outdated returns the fields of the message which says that.
func (s *session) outdated() []byte {
	return fmt.Appendf(nil, `"name":"OutdatedCursor","message":"the log may lack events up to the time %d"`, s.mayMissUntil())
}

// upgrade has replied if it fails.
func (s *session) upgrade(w http.ResponseWriter, r *http.Request, upgrader websocket.Upgrader, header http.Header) bool {
	err := s.claim.MayStay()
	if err != nil {
		httpjson.WriteError(w, err)
		return false
	}
	upgrader.CheckOrigin = func(*http.Request) bool { return true }
	s.conn, err = upgrader.Upgrade(batchingWriter{w, s.socket}, r, header)
	return err == nil
}

func (h *Handler) serve(r *http.Request, s *session, req request) {
	s.unsent = max(s.unsent, lowest(s.cursor)+1)
	defer h.clock.use(h.Node)()
	ctx, cancel := context.WithCancelCause(r.Context())
	// Break a write that is blocked on a client who does not read.
	closeSoon := func() { time.AfterFunc(time.Second, func() { s.conn.Close() }) }
	defer context.AfterFunc(r.Context(), closeSoon)()
	context.AfterFunc(ctx, func() {
		if !errors.Is(context.Cause(ctx), changelog.ErrLapsed) {
			closeSoon()
		}
	})
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		cancel(s.readUpdates(ctx, req))
	}()
	go s.ping(ctx)

	cancel(s.run(ctx))
	if err := context.Cause(ctx); errors.Is(err, changelog.ErrLapsed) {
		h.Logger.Warn("a Jetstream client misses events", "client", r.RemoteAddr, "reason", err)
		// Whatever a client sends to a closed socket resets the connection, and one that is behind would never read this.
		defer time.AfterFunc(refusalWait, func() { s.conn.Close() }).Stop()
		s.protocol.lapsed(s.conn)
		s.sayWhy(errLapsed)
		<-hungUp
		s.awaitHangUp()
	} else if !errors.Is(err, errHungUp) {
		h.Logger.Debug("Jetstream connection ended", "reason", err)
		s.sayWhy(err)
	}
	<-hungUp
	s.conn.Close()
}

// awaitHangUp drops what the client sends meanwhile.
func (s *session) awaitHangUp() {
	s.conn.SetPingHandler(func(string) error { return nil })
	for err := error(nil); err == nil; {
		_, _, err = s.conn.NextReader()
	}
}

// selection is a filter, and a context that ends when it is replaced.
type selection struct {
	filter
	ctx context.Context
}

type session struct {
	protocol protocol
	feed     *feed.Service
	claim    *memory.Claim
	socket   *batchedConn
	conn     *websocket.Conn
	updates  chan selection
	// deflates is set if the client has offered compression.
	deflates bool

	// Its cursor and unsent move on.
	beginning
	// hasRead is set if the client has had an earlier connection or filter.
	hasRead bool
}

// readUpdates hands run the first filter and each that replaces it. It returns why it stopped.
func (s *session) readUpdates(ctx context.Context, req request) error {
	defer feed.AnswerPings(s.conn)()
	endLast := func() {} // The last one ends with ctx.
	replace := func(f filter) {
		endLast()
		next := selection{filter: f}
		next.ctx, endLast = context.WithCancel(ctx)
		select {
		case s.updates <- next:
		case <-ctx.Done():
		}
	}
	if !req.requireHello {
		replace(req.filter)
	}
	for {
		data, err := s.readMessage(ctx)
		if err != nil {
			return err
		}
		parsing := memoryPerUpdateByte * int64(len(data))
		if err := s.claim.Take(ctx, parsing); err != nil {
			return err
		}
		if f, err := s.protocol.read(data); err != nil {
			return fmt.Errorf("%w: %w", errBadUpdate, err)
		} else if f != nil {
			replace(*f)
		}
		s.claim.Add(-parsing)
	}
}

// readMessage bounds a message after it is inflated, which the library's own limit does not.
func (s *session) readMessage(ctx context.Context) ([]byte, error) {
	_, r, err := s.conn.NextReader()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errHungUp, err)
	}
	if err := s.claim.Take(ctx, maxUpdateBytes); err != nil {
		return nil, err
	}
	defer s.claim.Add(-maxUpdateBytes)
	defer s.claim.Sending(func() { go s.conn.Close() })()
	data, err := io.ReadAll(io.LimitReader(r, maxUpdateBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errHungUp, err)
	} else if len(data) > maxUpdateBytes {
		return nil, fmt.Errorf("%w: it has over %d bytes", errBadUpdate, maxUpdateBytes)
	}
	return data, nil
}

func (s *session) ping(ctx context.Context) {
	for syncx.Sleep(ctx, pingEvery) {
		_ = s.conn.WriteControl(websocket.PingMessage, nil, time.Time{}) // The reader learns why a connection has ended.
	}
}

func (s *session) run(ctx context.Context) error {
	for {
		select {
		case sel := <-s.updates:
			err := s.deliver(sel)
			for errors.Is(err, changelog.ErrInterrupted) {
				err = s.deliver(sel)
			}
			if sel.ctx.Err() == nil || errors.Is(err, errHungUp) || errors.Is(err, errNotSent) {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// deliver goes on from where the last filter stopped, until this one is replaced or something fails.
func (s *session) deliver(sel selection) error {
	if err := s.claim.Take(sel.ctx, sel.memory()); err != nil {
		return err
	}
	defer s.claim.Add(-sel.memory())
	options := feed.Options{Since: changelog.TimeOf(s.unsent), From: s.cursor, Excused: s.lostUntil, Spec: sel.spec}
	if s.hasRead { // Nothing says what it was denied before.
		options.Denied = changelog.PositionAt(time.Now().Add(clocksApart))
	}
	s.hasRead = true
	sub, err := s.feed.Open(sel.ctx, options)
	if err != nil {
		return err
	}
	defer sub.Close()
	reader := feed.Read(sub, render)
	for sel.ctx.Err() == nil {
		chunk, _, err := reader.Next(nil)
		if err != nil && sel.ctx.Err() == nil {
			return err
		}
		// The reader is past the chunk already, so each event is also bounded by its own position.
		if cursor := reader.Cursor(); cursor != nil {
			s.cursor, s.unsent = append(s.cursor[:0], cursor...), lowest(cursor)+1
		}
		// The chunk is sent even if the filter has been replaced meanwhile.
		if err := s.write(context.WithoutCancel(sel.ctx), chunk.Value, sel.maxBytes); err != nil {
			return err
		}
	}
	return nil
}

func lowest(c feed.Cursor) uint64 {
	position := uint64(math.MaxUint64)
	for _, p := range c {
		position = min(position, p.Log)
	}
	return position
}

// write keeps no memory afterwards, since the client may then be idle for good.
func (s *session) write(ctx context.Context, events []event, maxBytes int) error {
	if len(events) == 0 {
		return nil
	}
	size, largest := int64(batchBytes), 0
	for _, e := range events {
		size, largest = size+int64(len(e.fields)), max(largest, len(e.did)+len(e.fields))
	}
	if size += 2 * int64(largest); s.deflates { // A message, and its compressed form.
		size += deflateBytes
	}
	if err := s.claim.Take(ctx, size); err != nil {
		return fmt.Errorf("%w: %w", errNotSent, err)
	}
	defer s.claim.Add(-size)
	var unwritable error
	writeAll := func() error {
		var message []byte
		for i := range events {
			if message, unwritable = s.protocol.appendEvent(message[:0], &events[i], min(s.unsent, events[i].at)); unwritable != nil {
				break
			} else if len(message) == 0 || maxBytes > 0 && len(message) > maxBytes {
				continue
			}
			if err := s.protocol.write(s.conn, message); err != nil {
				return err
			}
		}
		return nil //nolint:nilerr // The messages before an unwritable one are still sent.
	}
	if err := feed.Send(s.conn, s.claim, func() error { return s.socket.batch(writeAll) }); err != nil {
		return fmt.Errorf("%w: %w", errHungUp, err)
	}
	return unwritable
}

func (s *session) sayWhy(err error) {
	code, reason := websocket.CloseTryAgainLater, err.Error()
	if errors.Is(err, errBadUpdate) || errors.Is(err, errLapsed) {
		code = websocket.ClosePolicyViolation
	} else if errors.Is(err, context.Canceled) {
		reason = "this node is stopping"
	}
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
	_ = s.conn.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(code, reason)) // It is closed either way.
}
