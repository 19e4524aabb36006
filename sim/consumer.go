package sim

import (
	"bufio"
	"cmp"
	"context"
	"math"
	"net"
	"net/http"
	"sort"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// The values of RelayConfig.Refuses.
const (
	RefuseWithError  = "error"  // an OutdatedCursor error frame
	RefuseWithStatus = "status" // HTTP 400
	RefuseByClosing  = "close"  // the socket is closed without a word
)

// consumer is one subscription to a relay, or to a host's own stream.
type consumer struct {
	relay   *relay
	socket  *websocket.Conn
	conn    *batchConn
	cancel  context.CancelFunc
	stalled atomic.Pointer[fault] // if set, it gets no more frames, and the connection stays open

	offset int64
	pos    int64 // in the log
	live   bool  // it has caught up at some time
}

const (
	batchFrames  = 256
	batchBytes   = 256 << 10
	writeTimeout = time.Minute
	latePoll     = 10 * time.Millisecond
)

var upgrader = websocket.Upgrader{WriteBufferSize: 64 << 10}

func (r *relay) subscribe(x *exchange) {
	cursor, ok := x.intParam("cursor", -1, 0, 1<<53)
	if !ok {
		return
	}
	ctx, cancel := context.WithCancel(r.net.ctx)
	defer cancel()
	c := &consumer{relay: r, conn: &batchConn{ResponseWriter: x.ResponseWriter}, cancel: cancel}
	// The position is fixed before the handshake ends, so a client gets every frame made after it has connected.
	outdated, future := r.attach(c, cursor)
	defer r.detach(c)
	if f := r.stalling.of("relay-quiet-stall"); f.met(-1) {
		c.stalled.Store(f)
	}
	refusal, notices := "", r.ofHost || r.net.cfg.Relay.Notices
	if outdated && !r.ofHost {
		refusal = r.net.cfg.Relay.Refuses
	}
	if refusal == RefuseWithStatus {
		x.fail(http.StatusBadRequest, "OutdatedCursor", "the cursor is too old")
		return
	}
	var err error
	if c.socket, err = upgrader.Upgrade(c.conn, x.request, nil); err != nil {
		return // Upgrade has answered
	}
	defer c.socket.Close()
	defer context.AfterFunc(ctx, func() { c.socket.Close() })()
	x.line.status = http.StatusSwitchingProtocols
	x.update()
	go c.answerPings()

	switch {
	case refusal == RefuseByClosing:
		return
	case refusal == RefuseWithError:
		c.fail("OutdatedCursor")
		return
	case notices && future:
		c.fail("FutureCursor")
		return
	}
	if notices && outdated && c.socket.WriteMessage(websocket.BinaryMessage, infoMessage("OutdatedCursor")) != nil {
		return
	}
	c.stream(ctx)
}

// attach places a consumer at a cursor, or at the end of the log if the cursor is negative.
func (r *relay) attach(c *consumer, cursor int64) (outdated, future bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	after := cursor - r.offset
	if cursor < 0 {
		after = math.MaxInt64
	}
	pos, dropped, w := r.log.seek(max(after, r.floor))
	c.offset, c.pos = r.offset, pos
	if r.consumers == nil {
		r.consumers = map[*consumer]struct{}{}
	}
	r.consumers[c] = struct{}{}
	r.countConsumers(1)
	if cursor == 0 && dropped {
		r.expiries = append(r.expiries, time.Now()) // It is the cursor of a reader that has yet to get a frame.
	}
	if cursor <= 0 {
		return false, false
	}
	if after < r.floor && r.forgetter != nil {
		r.forgetter.fire(-1)
	}
	if dropped {
		r.expiries = append(r.expiries, time.Now())
	}
	return dropped || after < r.floor, after > w.number
}

// CursorExpiries returns the times at which a relay was asked for frames that had left its replay window.
func (n *Network) CursorExpiries() (times []time.Time) {
	for _, r := range append([]*relay{n.spare}, n.relays...) {
		r.mu.Lock()
		times = append(times, r.expiries...)
		r.mu.Unlock()
	}
	return times
}

func (r *relay) detach(c *consumer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.consumers, c)
	r.net.outages.remove(c.stalled.Load())
	r.countConsumers(-1)
}

func (r *relay) countConsumers(more int64) {
	if !r.ofHost {
		r.net.stats.consumers.Add(more)
	}
}

func (c *consumer) answerPings() {
	defer c.cancel()
	pong := c.socket.PingHandler()
	c.socket.SetPingHandler(func(data string) error {
		if kind := c.stalled.Load().name(); kind == "relay-stall" || kind == "spare-stall" {
			return nil
		}
		return pong(data)
	})
	for {
		if _, _, err := c.socket.NextReader(); err != nil {
			return
		}
	}
}

func (c *consumer) stream(ctx context.Context) {
	n, buf := c.relay.net, make([]frame, batchFrames)
	var message []byte
	var cursorDue <-chan time.Time
	if every := n.cfg.Relay.CursorEvery; every > 0 {
		ticker := time.NewTicker(every.D())
		defer ticker.Stop()
		cursorDue = ticker.C
	}
	for c.stalled.Load() == nil && ctx.Err() == nil {
		frames, w, grown := c.relay.log.read(c.pos, buf)
		late := n.outages.of("relay-late")
		if c.relay != n.relays[0] {
			late = nil
		}
		if c.live = c.live && late == nil; c.pos < w.first || c.live && w.end-c.pos > int64(n.cfg.Relay.QueueFrames) {
			if !c.relay.ofHost {
				n.stats.slowDrops.Add(1)
			}
			c.fail("ConsumerTooSlow")
			return
		}
		if len(frames) > 0 && late.met(-1) {
			due := time.Now().Add(-cmp.Or(late.Delay, defaultSlowness).D())
			if frames = frames[:sort.Search(len(frames), func(i int) bool { return frames[i].at.After(due) })]; len(frames) == 0 {
				syncx.Sleep(ctx, latePoll)
				continue
			}
		}
		if narrow := n.outages.of("spare-narrow"); c.relay.spare && len(frames) > 0 && narrow.met(-1) {
			frames = frames[:1]
			syncx.Sleep(ctx, time.Second/time.Duration(narrow.count()))
		}
		c.pos += int64(len(frames))
		c.live = c.live || c.pos == w.end
		if len(frames) == 0 {
			select {
			case <-grown:
			case <-cursorDue:
				if c.sendCursor() != nil {
					return
				}
			case <-ctx.Done():
			}
			continue
		}
		c.conn.hold()
		for _, f := range frames {
			if f.spareOnly && !c.relay.spare {
				continue
			}
			message = f.appendTo(message[:0], f.number+c.offset)
			if c.socket.WriteMessage(websocket.BinaryMessage, message) != nil {
				return
			}
		}
		if c.conn.release() != nil {
			return
		}
		if n.only != nil && c.pos == w.end {
			time.Sleep(remoteTick)
		}
	}
	<-ctx.Done()
}

func (c *consumer) sendCursor() error {
	number, atEnd := c.relay.log.reached(c.pos)
	if !atEnd || c.stalled.Load() != nil {
		return nil
	}
	return c.socket.WriteMessage(websocket.BinaryMessage, cursorFrame().appendTo(nil, number+c.offset))
}

func (c *consumer) fail(name string) {
	_ = c.socket.WriteMessage(websocket.BinaryMessage, errorMessage(name))
	_ = c.socket.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(websocket.ClosePolicyViolation, name))
}

// batchConn lets many WebSocket messages share one system call. It stands in for the ResponseWriter
// during the upgrade, and then for the connection.
type batchConn struct {
	http.ResponseWriter
	hijacked hijackedConn
}

type hijackedConn struct {
	net.Conn

	mu     syncx.LongMutex
	held   bool
	buffer *bufio.Writer
}

// Hijack implements http.Hijacker.
func (b *batchConn) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, rw, err := http.NewResponseController(b.ResponseWriter).Hijack()
	b.hijacked.Conn, b.hijacked.buffer = conn, bufio.NewWriterSize(conn, batchBytes)
	return &b.hijacked, rw, err
}

func (b *batchConn) hold() {
	b.hijacked.mu.Lock()
	defer b.hijacked.mu.Unlock()
	b.hijacked.held = true
	_ = b.hijacked.Conn.SetWriteDeadline(time.Now().Add(writeTimeout))
}

func (b *batchConn) release() error {
	b.hijacked.mu.Lock()
	defer b.hijacked.mu.Unlock()
	b.hijacked.held = false
	return b.hijacked.buffer.Flush()
}

func (c *hijackedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.held {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	n, err := c.buffer.Write(p)
	if err == nil && !c.held {
		err = c.buffer.Flush()
	}
	return n, err
}

// SetWriteDeadline does nothing. The library would set a deadline for each message, and a short one for a
// pong, which would then fall on the whole batch.
func (c *hijackedConn) SetWriteDeadline(time.Time) error { return nil }
