package tap

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	maxAckBytes = 4 << 10
	ackBatch    = 16 << 10
	// connectionBytes is a connection's buffers for acks, and the hub's for its batch.
	connectionBytes = 512 << 10
	// A stopping node waits for a client's acks until they pause, or time is up.
	drainPause    = 250 * time.Millisecond
	drainPatience = 5 * time.Second
	// reattachWait keeps a hub that fails at once from being asked in a tight loop.
	reattachWait = 100 * time.Millisecond
)

var upgrader = websocket.Upgrader{
	ReadBufferSize: 64 << 10,
	CheckOrigin:    func(*http.Request) bool { return true }, // The listener has.
}

// serveChannel ends a connection by dropping it. The npm client comes back after
// that, but takes a close frame or an HTTP error as final.
func (s *Service) serveChannel(w http.ResponseWriter, r *http.Request) {
	if s.cfg.Webhook.URL != "" {
		httpjson.WriteError(w, httpjson.BadRequest("/channel is closed, since this node posts its events to a webhook"))
		return
	} else if !websocket.IsWebSocketUpgrade(r) {
		httpjson.WriteError(w, httpjson.BadRequest("/channel is a WebSocket"))
		return
	}
	claim := memory.Clients.Open()
	defer claim.Close()
	if claim.Take(r.Context(), connectionBytes) != nil {
		panic(http.ErrAbortHandler)
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	go func() { cancel(feed.WatchReady(ctx, s.node)) }()
	// The attachment outlasts ctx by the drain, or its events would go to others meanwhile.
	attached, detach := context.WithCancel(context.WithoutCancel(ctx))
	defer detach()
	abort := context.AfterFunc(ctx, detach)
	events, err := s.attach(attached)
	abort()
	if why := s.refusal(ctx, err); why != nil {
		s.cfg.Logger.Error("/channel cannot go on", "err", why)
		httpjson.WriteError(w, why)
		return
	} else if err != nil {
		panic(http.ErrAbortHandler)
	}
	conn, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		events.Close()
		return // Upgrade has replied.
	}

	c := &connection{Service: s, conn: conn, claim: claim, acks: make(chan uint64, ackBatch), pacer: newPacer(conn), strict: isStrictClient(r)}
	resetOnClose(conn.NetConn())
	c.written.ledger, c.written.patience = &s.ledger, doubtTime(s.cfg.AckTimeout)-leaseFor
	c.current.Store(events)
	var acking, sending sync.WaitGroup
	acking.Go(func() { cancel(c.readAcks()) })
	acking.Go(func() { c.forwardAcks() })
	sending.Go(func() { cancel(c.sendEvents(ctx, attached)) })
	<-ctx.Done()
	s.cfg.Logger.Info("/channel connection ended", "reason", context.Cause(ctx))
	defer time.AfterFunc(drainPatience, detach).Stop()
	for seen := int64(-1); seen != c.acked.Load() && !c.hungUp.Load() && attached.Err() == nil; time.Sleep(drainPause) {
		seen = c.acked.Load()
	}
	conn.Close()
	acking.Wait()
	detach()
	sending.Wait()
	c.current.Load().Close()
	c.written.doubt(time.Now().Add(-leaseFor))
}

// refusal explains a hub's error that needs an operator. It is nil for any other.
func (s *Service) refusal(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, changelog.ErrRewound):
		return httpjson.Errorf(http.StatusGone, "Restored", "%s", feed.AfterTrust(Consumer))
	case errors.Is(err, changelog.ErrRestored):
		return httpjson.Errorf(http.StatusGone, "Restored", "%v: empty what was built from it and run `atmirror consumers drop %s` to start again from snapshots", changelog.ErrRestored, Consumer)
	case errors.Is(err, changelog.ErrLapsed), errors.Is(err, changelog.ErrConsumerDiffers):
		return httpjson.Errorf(http.StatusGone, "CursorLapsed", "%v; `atmirror consumers drop %s` starts the channel again from snapshots", err, Consumer)
	case errors.Is(err, changelog.ErrUnknownConsumer):
		if empty := s.checkKept(ctx); empty != nil {
			return httpjson.BadRequest("--tap-collections: %v", empty)
		}
	}
	return nil
}

type connection struct {
	*Service
	conn     *websocket.Conn
	claim    *memory.Claim
	pacer    *pacer
	strict   bool
	patience patience
	written  written
	acks     chan uint64
	acked    atomic.Int64
	hungUp   atomic.Bool
	current  atomic.Pointer[attachment]
}

// sendEvents follows the hub from node to node until ctx ends.
func (c *connection) sendEvents(ctx, attached context.Context) error {
	c.strict = c.strict && c.pacer.mayBeNPMClient(ctx)
	for {
		events := c.current.Load()
		batch, err := events.next()
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil:
			if c.claim.Keep(int64(cap(batch))); c.strict {
				simplifyInPlace(batch)
			}
			err = c.sendBatch(ctx, events, batch)
		default:
			c.cfg.Logger.Debug("/channel lost its queue, and attaches again", "reason", err)
			events.Close()
			time.Sleep(reattachWait)
			if events, err = c.attach(attached); err == nil {
				c.current.Swap(events).end()
			}
		}
		if err != nil {
			return err
		}
	}
}

// sendBatch leaves the rest of a batch unsent once the hub may have taken it back.
func (c *connection) sendBatch(ctx context.Context, events *attachment, batch []byte) (err error) {
	for len(batch) > 0 && err == nil {
		batch, err = c.sendSome(ctx, events, batch)
	}
	return err
}

func (c *connection) sendSome(ctx context.Context, events *attachment, batch []byte) (rest []byte, err error) {
	// What waits for a client that has stopped goes to the others. It attaches again once it reads on.
	defer c.patience.after(c.cfg.AckTimeout, func() { events.Close() })()
	defer c.patience.after(feed.WriteTimeout, func() { c.conn.Close() })()
	defer c.claim.Sending(func() { go c.conn.Close() })()
	err = c.pacer.awaitRoom(ctx)
	began := time.Now()
	if err != nil || !events.held() {
		events.Close()
		return nil, err
	}
	rest, err = c.pacer.write(batch, func(piece []byte) { c.written.add(piece, began, events) })
	if events.written.Add(uint64(len(batch) - len(rest))); time.Since(began) > leaseFor && !events.held() {
		c.written.doubt(began)
	}
	return rest, err
}

// readAcks returns why it stopped. It never waits for a write, since a client
// may not read until its acks have been taken.
func (c *connection) readAcks() error {
	defer close(c.acks)
	defer c.hungUp.Store(true)
	defer feed.AnswerPings(c.conn)()
	c.pacer.notePings()
	c.conn.SetReadLimit(maxAckBytes)
	var msg bytes.Buffer
	for {
		msg.Reset()
		_, r, err := c.conn.NextReader()
		if err == nil {
			_, err = msg.ReadFrom(r)
		}
		if err != nil {
			return err
		}
		if id, ok := parseAck(msg.Bytes()); ok {
			c.pacer.acked(id)
			c.written.acked(id)
			c.patience.renew()
			c.acks <- id
		}
	}
}

// parseAck is quick for the spelling that clients use. Like Tap, it passes over
// other messages.
func parseAck(msg []byte) (uint64, bool) {
	if rest, ok := bytes.CutPrefix(msg, []byte(`{"type":"ack","id":`)); ok {
		if id, err := strconv.ParseUint(string(bytes.TrimRight(rest, "}\n")), 10, 64); err == nil {
			return id, true
		}
	}
	var ack struct {
		Type string
		ID   uint64
	}
	err := json.Unmarshal(msg, &ack)
	return ack.ID, err == nil && ack.Type == "ack"
}

// forwardAcks sends whatever gathered during the last call, and so renews the lease.
func (c *connection) forwardAcks() {
	tick := time.NewTicker(renewEvery)
	defer tick.Stop()
	for ids := []uint64{}; ; ids = ids[:0] {
		select {
		case <-tick.C:
		case id, ok := <-c.acks:
			if !ok {
				return
			}
			for ids = append(ids, id); len(c.acks) > 0 && len(ids) < ackBatch; {
				ids = append(ids, <-c.acks)
			}
		}
		events, began := c.current.Load(), time.Now()
		// A lost ack is only a repeated event.
		ctx, cancel := context.WithTimeout(events.ctx, leaseFor)
		reply, _ := c.ack.Call(ctx, events.home, ackRequest{events.id, ids, events.written.Load()})
		if cancel(); reply.Renewed {
			events.renewed.Store(&began)
		} else {
			events.Close()
		}
		c.acked.Add(int64(len(ids)))
	}
}
