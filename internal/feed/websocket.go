package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/memory"
)

const (
	// heartbeat is the longest silence, with room to spare below the promised second.
	heartbeat = 500 * time.Millisecond
	// messageBytes is the size at which a message takes no further chunk.
	messageBytes = 256 << 10
	// linger gathers small changes, so that a busy stream does not cost the
	// consumer a message and a cursor for every commit.
	linger = 2 * time.Millisecond
	// cursorPace, for each character of a cursor, is how long changes gather after it. With many shards, cursors would be most of the traffic.
	cursorPace = 2 * time.Microsecond
	// cursorFollows in the address says that the first message has the cursor.
	cursorFollows = "message"
	// An ack may take maxAckBytes, and positionBytes more for each shard.
	maxAckBytes   = 64 << 10
	positionBytes = 128
	// As a connection ends, acks count for lastAcksWait more. A refusal waits for refusalWait to be read.
	lastAcksWait = time.Second
	refusalWait  = time.Hour
	// unavailable names the only error that is worth a retry.
	unavailable = "Unavailable"
)

var (
	errHungUp = errors.New("the consumer hung up")

	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

	parameters = []string{"cursor", "detail", "collections", "dids", "part", "from", "replace", "repos", "active_only"}
)

// Handler serves the WebSocket feed of the consumer in the path value "name".
// Its caller checks the origin and the password. A connection ends with its
// request's context.
type Handler struct {
	Service *Service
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
	s := &session{Handler: h, conn: conn, name: r.PathValue("name"), opened: make(chan struct{})}
	query := r.URL.Query()
	if s.claim = memory.ClaimOf(r.Context()); s.claim == nil {
		s.claim = memory.Clients.Open()
		defer s.claim.Close()
	}
	ctx, cancel := context.WithCancelCause(memory.WithClaim(r.Context(), s.claim))
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		conn.SetReadLimit(maxAckBytes + int64(h.Service.node.Shards())*positionBytes)
		defer AnswerPings(conn)()
		err := s.readCursor(query)
		go func() {
			defer close(s.opened)
			if err == nil {
				err = s.open(ctx, query)
			}
			if err != nil {
				cancel(err)
			}
		}()
		cancel(s.readAcks())
	}()
	// Break a write that is blocked on a consumer who does not read.
	closeSoon := func() { time.AfterFunc(lastAcksWait, func() { conn.Close() }) }
	defer context.AfterFunc(r.Context(), closeSoon)()
	context.AfterFunc(ctx, func() {
		if name, _, _ := s.explain(context.Cause(ctx)); name == unavailable {
			closeSoon()
		}
	})

	cancel(s.run(ctx))
	var closing sync.WaitGroup
	closing.Go(func() {
		select {
		case <-hungUp:
		case <-time.After(lastAcksWait):
		}
		if <-s.opened; s.sub != nil {
			s.sub.Close()
		}
	})
	if err = context.Cause(ctx); !errors.Is(err, errHungUp) {
		h.Logger.Info("feed connection ended", "consumer", s.name, "reason", err)
		s.sayWhy(err)
	}
	// An ack to a closed socket resets the connection, and a consumer that is behind would try again in place of reading its refusal.
	defer time.AfterFunc(refusalWait, func() { conn.Close() }).Stop()
	<-hungUp
	conn.Close()
	closing.Wait()
}

type session struct {
	Handler
	conn  *websocket.Conn
	name  string
	claim *memory.Claim

	// These are set when opened is closed. sub is nil if opening failed.
	opened chan struct{}
	scope  Scope
	sub    *Subscription

	// foreign is set if the cursor is from another cluster, and replace if the consumer takes replacements.
	foreign, replace atomic.Bool
}

func (s *session) run(ctx context.Context) error {
	for {
		select {
		case <-s.opened:
			if s.sub == nil {
				return context.Cause(ctx)
			}
			return s.deliver(Read(s.sub, renderChunk))
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(heartbeat):
			if err := s.write([]byte(`{"changes":[]}`)); err != nil {
				return err
			}
		}
	}
}

// open creates the consumer if need be.
func (s *session) open(ctx context.Context, query url.Values) error {
	o, err := parseOptions(s.name, query)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	s.scope = s.Service.Scope(s.name, o.Part)
	if text := query.Get("cursor"); text != "" {
		if o.From, err = s.Service.parseCursor(ctx, s.scope, text); err != nil {
			return err
		}
		s.foreign.Store(s.scope.isForeign(text, o.From))
		s.replace.Store(o.Replace)
	}
	// A consumer that exists goes on, since it cannot change what it asks for.
	empty := s.Kept.CheckOverlap(o.Spec.Collections)
	mayCreate := o.From == nil || query.Get("cursor") == EmptyCursor
	o.Recycle, o.Sole, o.Existing = true, true, o.Existing || empty != nil && mayCreate
	if s.sub, err = s.Service.Open(ctx, o); empty != nil && mayCreate && errors.Is(err, changelog.ErrUnknownConsumer) {
		return fmt.Errorf("%w: %w", ErrBadRequest, empty)
	}
	return err
}

// CheckName refuses what cannot be a consumer's name.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return errors.New("a consumer's name is up to 64 letters, digits, dots, dashes and underscores")
	}
	return nil
}

func parseOptions(name string, query url.Values) (o Options, err error) {
	o.Name = name
	if err := CheckName(name); err != nil {
		return o, err
	}
	for key := range query {
		if !slices.Contains(parameters, key) {
			return o, fmt.Errorf("unknown parameter %q; the feed takes %s", key, strings.Join(parameters, ", "))
		}
	}
	from := query.Get("from")
	if o.FromNow, o.Existing = from == "now", from == "ack"; !o.FromNow && !o.Existing && from != "" && from != "start" {
		return o, fmt.Errorf("from must be start, now or ack, not %q", from)
	}
	for _, key := range []string{"replace", "active_only"} {
		if value := query.Get(key); value != "" && value != "true" && value != "false" {
			return o, fmt.Errorf("%s must be true or false, not %q", key, value)
		}
	}
	if o.Part, err = ParsePart(query.Get("part")); err != nil {
		return o, err
	}
	list := func(key string) []string { return strings.Split(strings.Join(query[key], ","), ",") }
	o.Spec, err = NewSpec(query.Get("detail"), list("collections"), list("dids"))
	o.Replace, o.Spec.ActiveOnly = query.Get("replace") == "true", query.Get("active_only") == "true"
	if o.Spec.ActiveOnly && o.FromNow {
		return o, errors.New("active_only would delete records that a consumer with from=now was never sent")
	}
	repos := query.Get("repos")
	if o.Spec.AllRepos = repos == "all"; !o.Spec.AllRepos && repos != "" && repos != "matching" {
		return o, fmt.Errorf("repos must be all or matching, not %q", repos)
	}
	return o, err
}

var chunkPool = sync.Pool{New: func() any { return new([]byte) }}

// opening begins a message.
const opening = `{"changes":[`

// renderChunk returns the start of a message with the items, which a large one can be sent in without a copy.
func renderChunk(_ int, items []changelog.Item) (*[]byte, error) {
	buf := chunkPool.Get().(*[]byte)
	*buf = append((*buf)[:0], opening...)
	for i, item := range items {
		part, err := changelog.DecodePart(item.Data)
		if err != nil {
			return nil, err
		}
		if i > 0 {
			*buf = append(*buf, ',')
		}
		if *buf, err = appendChange(*buf, &part, &item); err != nil {
			return nil, err
		}
	}
	return buf, nil
}

// deliver writes messages until something fails.
func (s *session) deliver(reader *Reader[*[]byte]) error {
	timer := time.NewTimer(heartbeat)
	defer timer.Stop()
	for notBefore, caughtUp := time.Now(), false; ; {
		timer.Reset(heartbeat)
		msg, err := gather(reader, timer, notBefore)
		if err != nil {
			return err
		}
		*msg = append(*msg, ']')
		if !caughtUp && reader.CaughtUp() {
			*msg, caughtUp = append(*msg, `,"caught_up":true`...), true
		}
		if cursor := reader.Cursor(); cursor != nil {
			start := len(*msg)
			*msg = append(s.scope.AppendCursor(append(*msg, `,"cursor":"`...), cursor), '"')
			notBefore = time.Now().Add(time.Duration(len(*msg)-start) * cursorPace)
		}
		*msg = append(*msg, '}')
		if err := s.write(*msg); err != nil {
			return err
		}
		chunkPool.Put(msg)
	}
}

// gather returns a message as far as its last change, if any comes before the timer fires.
func gather(reader *Reader[*[]byte], timer *time.Timer, notBefore time.Time) (*[]byte, error) {
	first, ok, err := reader.Next(timer.C)
	if err != nil {
		return nil, err
	} else if !ok {
		return renderChunk(0, nil)
	}
	timer.Reset(max(linger, time.Until(notBefore)))
	for msg := first.Value; len(*msg) < messageBytes; {
		next, ok, err := reader.Next(timer.C)
		if !ok {
			return msg, err
		}
		*msg = append(append(*msg, ','), (*next.Value)[len(opening):]...)
		chunkPool.Put(next.Value)
	}
	return first.Value, nil
}

func (s *session) write(msg []byte) error {
	s.claim.Add(int64(cap(msg)))
	defer s.claim.Add(-int64(cap(msg)))
	if err := Send(s.conn, s.claim, func() error { return s.conn.WriteMessage(websocket.TextMessage, msg) }); err != nil {
		return fmt.Errorf("%w: %w", errHungUp, err)
	}
	return nil
}

// readCursor puts the cursor of the first message into a query that announces it.
func (s *session) readCursor(query url.Values) error {
	if query.Get("cursor") != cursorFollows {
		return nil
	}
	_, data, err := s.conn.ReadMessage()
	if err != nil {
		return fmt.Errorf("%w: %w", errHungUp, err)
	}
	var msg struct {
		Cursor *string `json:"cursor"`
	}
	if jsonv2.Unmarshal(data, &msg) != nil || msg.Cursor == nil {
		return fmt.Errorf(`%w: with cursor=%s, the first message is {"cursor":"CURSOR"}`, ErrBadRequest, cursorFollows)
	}
	query.Set("cursor", *msg.Cursor)
	return nil
}

// readAcks returns why it stopped.
func (s *session) readAcks() error {
	var data bytes.Buffer
	var cursor Cursor
	for {
		_, r, err := s.conn.NextReader()
		if data.Reset(); err == nil {
			_, err = data.ReadFrom(r)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errHungUp, err)
		}
		if <-s.opened; s.sub == nil {
			continue // The connection is ending.
		}
		var msg struct {
			Ack string `json:"ack,case:ignore"`
		}
		if jsonv2.Unmarshal(data.Bytes(), &msg) != nil || msg.Ack == "" {
			return fmt.Errorf(`%w: the only message a consumer sends is {"ack":"CURSOR"}`, ErrBadRequest)
		}
		if cursor == nil {
			cursor = make(Cursor, s.scope.Shards)
		}
		if err := s.scope.parseInto(cursor, msg.Ack); err != nil {
			return err
		}
		s.sub.Ack(cursor)
	}
}

// AfterRestore explains [changelog.ErrRestored], and the two ways on.
func AfterRestore(consumer string) string {
	return fmt.Sprintf("%v: empty what was built from it and run `atmirror consumers drop %s` to start again from snapshots, "+
		"or, if it was sent nothing after the backup, run `atmirror consumers resume %[2]s --nothing-lost` to go on from its last ack", changelog.ErrRestored, consumer)
}

// AfterTrust is AfterRestore for [changelog.ErrRewound].
func AfterTrust(consumer string) string {
	return fmt.Sprintf("%v: empty what was built from it and run `atmirror consumers drop %s` to start again from snapshots, "+
		"or, if it keeps no cursor and the disk was no old copy, run `atmirror consumers resume %[2]s`", changelog.ErrRewound, consumer)
}

// explain returns what a consumer is told of an error, and the code to close with.
func (s *session) explain(err error) (name string, code int, message string) {
	name, code, message = unavailable, websocket.ClosePolicyViolation, err.Error()
	switch {
	case errors.Is(err, ErrBadRequest), errors.Is(err, changelog.ErrTooManyConsumers), errors.Is(err, changelog.ErrSpecTooLarge):
		name = "InvalidRequest"
	case errors.Is(err, ErrBadCursor), errors.Is(err, changelog.ErrOtherCluster),
		s.foreign.Load() && (errors.Is(err, changelog.ErrRewound) || isLoss(err) && !s.replace.Load()):
		name = "InvalidCursor"
	case errors.Is(err, changelog.ErrLapsed):
		name = "CursorLapsed"
		message += "; connect without a cursor to go on from the last ack, or with replace=true to be sent the repos that may differ, or drop the consumer to start again from snapshots"
	case errors.Is(err, changelog.ErrRestored):
		name, message = "Restored", AfterRestore(s.name)
		message += "; a program that holds nothing can connect with cursor=" + EmptyCursor + ", and with replace=true if the consumer has ever acked"
	case errors.Is(err, changelog.ErrRewound):
		name, message = "Restored", AfterTrust(s.name)
		message += "; a program that holds nothing can connect with replace=true and cursor=" + EmptyCursor
	case errors.Is(err, changelog.ErrUnknownConsumer):
		name = "UnknownConsumer"
		message += "; connect without a cursor to start again from snapshots"
	case errors.Is(err, changelog.ErrTakenOver):
		name = "TakenOver"
		message += "; give each program a name of its own, or each worker a part"
	case errors.Is(err, changelog.ErrConsumerDiffers):
		name = "ConsumerDiffers"
		message += "; repeat the detail, collections, dids and active_only it was created with, or use another name"
	case errors.Is(err, context.Canceled):
		code, message = websocket.CloseTryAgainLater, "this node is stopping"
	default:
		code = websocket.CloseTryAgainLater
	}
	return name, code, message
}

// sayWhy sends the last message.
func (s *session) sayWhy(err error) {
	name, code, message := s.explain(err)
	fields := map[string]any{"error": name, "message": message}
	if lost, ok := errors.AsType[*LostError](err); ok && !s.foreign.Load() {
		fields["lost"] = lost
	}
	msg, _ := json.Marshal(fields) // They always marshal.
	if s.write(msg) == nil {
		_ = s.conn.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(code, name)) // The reason has been given.
	}
}
