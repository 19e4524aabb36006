package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	// heartbeat is the longest silence, with room to spare below the promised second.
	heartbeat = 500 * time.Millisecond
	// messageBytes is the size at which a message takes no further chunk.
	messageBytes = 256 << 10
	// linger gathers small changes, so that a busy stream does not cost the
	// consumer a message and a cursor for every commit.
	linger      = 2 * time.Millisecond
	maxAckBytes = 64 << 10
	// unreadyPatience outlasts an ordinary election.
	unreadyPatience = 2 * time.Second
)

var (
	errBadRequest = errors.New("bad request")
	errHungUp     = errors.New("the consumer hung up")

	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
)

// Handler serves the WebSocket feed of the consumer in the path value "name".
// Its caller checks the origin and the password. A connection ends with its
// request's context.
type Handler struct {
	Log     Log
	Cluster string             // its ID
	Kept    collections.Filter // by the mirror
	Logger  *slog.Logger
}

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }}
	conn, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return // Upgrade has replied.
	}
	defer conn.Close()
	s := &session{conn: conn, log: h.Log, kept: h.Kept, scope: Scope{h.Cluster, r.PathValue("name"), h.Log.Shards()}}
	if s.claim = memory.ClaimOf(r.Context()); s.claim == nil {
		s.claim = memory.Clients.Open()
		defer s.claim.Close()
	}
	ctx, cancel := context.WithCancelCause(memory.WithClaim(r.Context(), s.claim))
	defer cancel(nil)

	acker := NewAcker(h.Log, s.scope.Consumer)
	defer acker.Close()
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		cancel(s.readAcks(acker))
	}()
	go func() { cancel(WatchReady(ctx, h.Log)) }()
	// Break a write that is blocked on a consumer who does not read.
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, func() { conn.Close() }) })()

	err = s.run(ctx, r.URL.Query())
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if !errors.Is(err, errHungUp) {
		h.Logger.Info("feed connection ended", "consumer", s.scope.Consumer, "reason", err)
		s.sayWhy(err)
	}
	// Closing with acks unread would reset the connection, and lose the last message.
	conn.SetReadDeadline(time.Now().Add(time.Second)) //nolint:errcheck // It fails only once closed.
	<-hungUp
}

// WatchReady returns once ctx ends or the node has been unable to answer for a
// while. A node that is cut off can still read its own logs, so its feed would
// look merely quiet; its consumers must be sent elsewhere. Where the whole cluster
// lacks some shards, they stay, and get the rest.
func WatchReady(ctx context.Context, log Log) error {
	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	for lastReady := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case now := <-tick.C:
			if err := log.Ready(); err == nil || errors.Is(err, cluster.ErrLeaderless) {
				lastReady = now
			} else if now.Sub(lastReady) > unreadyPatience {
				return fmt.Errorf("this node is not ready, so try another: %w", err)
			}
		}
	}
}

type session struct {
	conn  *websocket.Conn
	log   Log
	scope Scope
	kept  collections.Filter
	claim *memory.Claim
}

func (s *session) run(ctx context.Context, query url.Values) error {
	var (
		from    Cursor
		openErr error
		opened  = make(chan struct{})
	)
	go func() {
		defer close(opened)
		from, openErr = s.open(ctx, query)
	}()
	// Opening needs every shard, so it may have to wait out a failover.
	for {
		select {
		case <-opened:
			if openErr != nil {
				return openErr
			}
			merge := Follow(ctx, s.log, s.scope.Consumer, from, renderChunk)
			defer merge.Close()
			return s.deliver(merge)
		case <-time.After(heartbeat):
			if err := s.write([]byte(`{"changes":[]}`)); err != nil {
				return err
			}
		}
	}
}

// open creates the consumer if need be, and returns where to start.
func (s *session) open(ctx context.Context, query url.Values) (Cursor, error) {
	if !validName.MatchString(s.scope.Consumer) {
		return nil, fmt.Errorf("%w: a consumer's name is up to 64 letters, digits, dots, dashes and underscores", errBadRequest)
	}
	for key := range query {
		if key != "cursor" && key != "detail" && key != "collections" {
			return nil, fmt.Errorf("%w: unknown parameter %q; the feed takes cursor, detail and collections", errBadRequest, key)
		}
	}
	spec, err := NewSpec(query.Get("detail"), strings.Split(strings.Join(query["collections"], ","), ","))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadRequest, err)
	}
	var from Cursor
	if text := query.Get("cursor"); text != "" {
		if from, err = s.scope.ParseCursor(text); err != nil {
			return nil, err
		}
		// This comes first, so that a cursor cannot bring a dropped consumer back.
		if _, err := Resolve(ctx, s.log, s.scope.Consumer, from); err != nil {
			return nil, err
		}
	}
	if empty := s.kept.CheckOverlap(spec.Collections); empty != nil && from == nil {
		// A consumer that exists goes on, since it cannot change what it asks for.
		if _, err := s.log.ReadLog(ctx, s.scope.Consumer, 0, 0, 1, 0); errors.Is(err, engine.ErrUnknownConsumer) {
			return nil, fmt.Errorf("%w: %w", errBadRequest, empty)
		}
	}
	if err := s.log.AddConsumer(ctx, s.scope.Consumer, spec.Encode()); err != nil || from != nil {
		return from, err
	}
	return Resolve(ctx, s.log, s.scope.Consumer, nil)
}

var chunkPool = sync.Pool{New: func() any { return new([]byte) }}

// renderChunk returns the items as JSON objects, each led by a comma.
func renderChunk(_ int, items []engine.LogItem) (*[]byte, error) {
	buf := chunkPool.Get().(*[]byte)
	*buf = (*buf)[:0]
	for _, item := range items {
		part, err := DecodePart(item.Data)
		if err != nil {
			return nil, err
		}
		if *buf, err = part.appendJSON(append(*buf, ','), item.More); err != nil {
			return nil, err
		}
	}
	return buf, nil
}

// deliver writes messages until something fails.
func (s *session) deliver(merge *Merge[*[]byte]) error {
	const opening = `{"changes":[`
	var msg []byte
	timer := time.NewTimer(heartbeat)
	defer timer.Stop()
	for {
		msg = append(msg[:0], opening...)
		timer.Reset(heartbeat)
		for len(msg) < messageBytes {
			chunk, ok, err := merge.Next(timer.C)
			if err != nil {
				return err
			}
			if !ok {
				break
			}
			changes := *chunk.Value
			if len(msg) == len(opening) {
				changes = changes[1:]
				timer.Reset(linger)
			}
			msg = append(msg, changes...)
			chunkPool.Put(chunk.Value)
		}
		msg = append(msg, ']')
		if cursor := merge.Cursor(); cursor != nil {
			msg = append(s.scope.AppendCursor(append(msg, `,"cursor":"`...), cursor), '"')
		}
		msg = append(msg, '}')
		if err := s.write(msg); err != nil {
			return err
		}
	}
}

func (s *session) write(msg []byte) error {
	s.claim.Keep(int64(cap(msg)))
	if err := Send(s.conn, s.claim, func() error { return s.conn.WriteMessage(websocket.TextMessage, msg) }); err != nil {
		return fmt.Errorf("%w: %w", errHungUp, err)
	}
	return nil
}

// readAcks returns why it stopped.
func (s *session) readAcks(acker *Acker) error {
	s.conn.SetReadLimit(maxAckBytes)
	for {
		_, data, err := s.conn.ReadMessage()
		if err != nil {
			return fmt.Errorf("%w: %w", errHungUp, err)
		}
		var msg struct {
			Ack string `json:"ack"`
		}
		if json.Unmarshal(data, &msg) != nil || msg.Ack == "" {
			return fmt.Errorf(`%w: the only message a consumer sends is {"ack":"CURSOR"}`, errBadRequest)
		}
		cursor, err := s.scope.ParseCursor(msg.Ack)
		if err != nil {
			return err
		}
		acker.Ack(cursor)
	}
}

// AfterRestore explains [engine.ErrRestored], and the two ways on.
func AfterRestore(consumer string) string {
	return fmt.Sprintf("%v: empty what was built from it and run `atmirror consumers drop %s` to start again from snapshots, "+
		"or run `atmirror consumers resume %[2]s` to go on from its last ack in the backup", engine.ErrRestored, consumer)
}

// sayWhy sends the last message. Only "Unavailable" is worth a retry.
func (s *session) sayWhy(err error) {
	name, code, message := "Unavailable", websocket.ClosePolicyViolation, err.Error()
	switch {
	case errors.Is(err, errBadRequest), errors.Is(err, engine.ErrTooManyConsumers):
		name = "InvalidRequest"
	case errors.Is(err, ErrBadCursor):
		name = "InvalidCursor"
	case errors.Is(err, engine.ErrLogGone):
		name = "CursorLapsed"
		message += "; connect without a cursor to go on from the last ack, or drop the consumer to start again from snapshots"
	case errors.Is(err, engine.ErrRestored):
		name, message = "Restored", AfterRestore(s.scope.Consumer)
	case errors.Is(err, engine.ErrUnknownConsumer):
		name = "UnknownConsumer"
		message += "; connect without a cursor to start again from snapshots"
	case errors.Is(err, engine.ErrConsumerDiffers):
		name = "ConsumerDiffers"
		message += "; repeat the detail and collections it was created with, or use another name"
	case errors.Is(err, context.Canceled):
		code, message = websocket.CloseTryAgainLater, "this node is stopping"
	default:
		code = websocket.CloseTryAgainLater
	}
	msg, _ := json.Marshal(map[string]string{"error": name, "message": message}) // Strings always marshal.
	if s.write(msg) == nil {
		_ = s.conn.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(code, name)) // The reason has been given.
	}
}
