package record

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/sim"
)

const (
	// A message is promised every second, and a consumer is told to move on after a longer silence.
	feedSilence = 1500 * time.Millisecond
	// One record in this many is encoded again and compared with its CID.
	hashOneIn = 64
)

type message struct {
	Changes []part `json:"changes"`
	Cursor  string `json:"cursor"`
	refusal
}

// part is a change, or some of the ops of a large one.
type part struct {
	Kind, DID, Since, Rev, Status string
	Ops                           []op
	More                          bool
}

type op struct {
	Action, Path, CID, Prev string
	Record, Old             json.RawMessage
}

// consumer follows the feed in one of the two ways that docs/reference/feed.md describes.
type consumer struct {
	*recorder
	feed        Feed
	delay, stay time.Duration // before it starts; on one node, or zero for as long as that works
	cursor      string
	fresh       bool
	ops         int

	// Of the present connection.
	saved    int     // changes that a cursor covers
	open     *Change // a change whose last part is still to come
	lastPath string

	held     []holding
	received atomic.Int64
}

// holding is what a client has of one repo.
type holding struct {
	rev, digest atomic.Uint64
	hidden      atomic.Bool
}

func forget(held []holding) {
	for i := range held {
		held[i].rev.Store(0)
		held[i].digest.Store(0)
		held[i].hidden.Store(false)
	}
}

func (r *recorder) newConsumer(feed Feed, delay, stay time.Duration) *consumer {
	return &consumer{recorder: r, feed: feed, delay: delay, stay: stay, held: make([]holding, r.net.NumRepos())}
}

func (c *consumer) follow(ctx context.Context, node int) {
	for wait := c.delay; sleep(ctx, wait); node, wait = node+1, 20*time.Millisecond {
		node %= len(c.cfg.Nodes)
		var err error
		c.call(ctx, node, func() error { err = c.connect(ctx, node); return err })
		ended := refusedAs(err, "InvalidCursor") || refusedAs(err, "Restored") || refusedAs(err, "UnknownConsumer") || refusedAs(err, "CursorLapsed")
		if ended && c.drop(ctx, node, c.feed.Name) {
			c.cursor, c.fresh = "", true
			forget(c.held)
		}
	}
}

// errGone is how Tap's channel tells of a restore.
var errGone = errors.New("410 Gone")

// drop reports whether the consumer of that name is gone.
func (r *recorder) drop(ctx context.Context, node int, name string) bool {
	_, dropped := r.call(ctx, node, func() error {
		_, err := r.send(ctx, node, http.MethodDelete, "/v1/consumers/"+name, nil)
		if refusedAs(err, "NotFound") {
			return nil
		}
		return err
	})
	return dropped
}

func (r *recorder) dial(ctx context.Context, node int, route string) (*websocket.Conn, error) {
	auth := http.Header{"Authorization": {"Basic " + base64.StdEncoding.EncodeToString([]byte("admin:"+r.cfg.Password))}}
	dialer := websocket.Dialer{HandshakeTimeout: feedSilence, ReadBufferSize: 1 << 16}
	ws, resp, err := dialer.DialContext(ctx, "ws://"+r.cfg.Nodes[node]+route, auth)
	if resp != nil {
		if resp.Body.Close(); resp.StatusCode == http.StatusGone {
			err = errGone
		}
	}
	return ws, err
}

// connect reads from one node until it fails or it is time to move.
func (c *consumer) connect(ctx context.Context, node int) error {
	query := url.Values{"detail": {c.feed.Detail}}
	if c.cursor != "" && !c.feed.ByAck {
		query.Set("cursor", c.cursor)
	}
	if c.feed.Filtered {
		query.Set("collections", filter)
	}
	ws, err := c.dial(ctx, node, "/v1/feed/"+c.feed.Name+"?"+query.Encode())
	if err != nil {
		return err
	}
	defer ws.Close()

	conn := Conn{Node: node, At: now(), First: len(c.feed.Changes), Fresh: c.fresh}
	c.saved, c.open, c.fresh = conn.First, nil, false
	err = c.read(ctx, ws, conn.At)
	for i := c.saved; i < len(c.feed.Changes); i++ {
		c.feed.Changes[i].Undone = true
	}
	var refused *refusal
	if errors.As(err, &refused) {
		conn.Error = refused.Name
	}
	conn.Ended = now()
	c.feed.Conns = append(c.feed.Conns, conn)
	return err
}

func (c *consumer) read(ctx context.Context, ws *websocket.Conn, began Time) error {
	// It moves only at a cursor, or a change that takes longer than its stay would never arrive.
	for ctx.Err() == nil || c.saved < len(c.feed.Changes) {
		ws.SetReadDeadline(time.Now().Add(feedSilence)) //nolint:errcheck // the read reports it
		_, data, err := ws.ReadMessage()
		if err != nil {
			return fmt.Errorf("feed %s: %w", c.feed.Name, err)
		}
		at := now()
		var m message
		if err := json.Unmarshal(data, &m); err != nil {
			return malformed("feed %s: %w", c.feed.Name, err)
		}
		if m.Name != "" {
			m.Status = http.StatusServiceUnavailable // the judge weighs it, from the Conn
			return &m.refusal
		}
		if err := c.take(&m, at); err != nil {
			return malformed("feed %s: %w", c.feed.Name, err)
		}
		if m.Cursor == "" {
			continue
		}
		if err := ws.WriteJSON(map[string]string{"ack": m.Cursor}); err != nil {
			return err
		}
		if c.stay > 0 && at.Sub(began) > c.stay {
			break
		}
	}
	return nil
}

func (c *consumer) take(m *message, at Time) error {
	for i := range m.Changes {
		if err := c.takePart(&m.Changes[i], at); err != nil {
			return fmt.Errorf("%s at %s: %w", m.Changes[i].DID, m.Changes[i].Rev, err)
		}
	}
	if m.Cursor == "" {
		return nil
	}
	if c.open != nil {
		return errors.New("a cursor inside a change")
	}
	for _, change := range c.feed.Changes[c.saved:] {
		held := &c.held[change.Repo]
		held.hidden.Store(change.Hidden)
		held.digest.Add(uint64(change.Delta))
		if !change.Notice {
			held.rev.Store(uint64(change.Rev))
		}
	}
	c.cursor, c.saved = m.Cursor, len(c.feed.Changes)
	c.received.Store(int64(c.saved))
	return nil
}

func (c *consumer) takePart(p *part, at Time) error {
	repo, known := c.net.Lookup(p.DID)
	since, sinceOK := sim.ParseRev(p.Since)
	rev, revOK := sim.ParseRev(p.Rev)
	notice := p.Kind == "status" || p.Kind == "identity"
	if p.Kind == "purge" {
		rev = Gone
	}
	if !known || !sinceOK || !revOK || notice && len(p.Ops) > 0 || !notice && p.Kind != "commit" && p.Kind != "snapshot" && p.Kind != "purge" {
		return fmt.Errorf("nothing in the network explains kind %q, status %q, since %q", p.Kind, p.Status, p.Since)
	}
	change := Change{Repo: int32(repo.Index), Commit: p.Kind == "commit", Notice: notice, Hidden: p.Status != sim.StatusActive, Since: since, Rev: rev}
	if c.open == nil {
		c.lastPath = ""
	} else if change.Delta = c.open.Delta; change != *c.open {
		return errors.New("it came between the parts of another change")
	}
	for i := range p.Ops {
		o := &p.Ops[i]
		if err := c.checkOp(o); err != nil {
			return fmt.Errorf("%s %s: %w", o.Action, o.Path, err)
		}
		change.Delta += DigestOf(o.Path, o.CID) - DigestOf(o.Path, o.Prev)
		if change.Commit && o.Record != nil && strings.HasPrefix(o.Path, postPrefix) {
			c.post.Store(&post{Path{change.Repo, o.Path}, DigestOf(o.Path, o.CID), o.Record})
		}
	}
	if p.More {
		open := change
		c.open = &open
		return nil
	}
	if change.Commit && len(p.Ops) > 0 {
		c.recent.Store(&Path{change.Repo, c.lastPath})
	}
	c.open, change.At = nil, at
	c.feed.Changes = append(c.feed.Changes, change)
	return nil
}

func (c *consumer) checkOp(o *op) error {
	if o.Path <= c.lastPath {
		return errors.New("out of order")
	}
	c.lastPath = o.Path
	if (o.CID != "") != (o.Action != "delete") || (o.Prev != "") != (o.Action != "create") {
		return errors.New("cid and prev do not fit the action")
	}
	if c.feed.Detail != "full" {
		return nil
	}
	if (o.Record != nil) != (o.CID != "") || (o.Old != nil) != (o.Prev != "") {
		return errors.New("record and old do not fit the action")
	}
	if c.ops++; c.ops%hashOneIn != 0 {
		return nil
	}
	return errors.Join(checkHash(o.Record, o.CID), checkHash(o.Old, o.Prev))
}
