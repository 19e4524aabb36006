package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	fastjson "github.com/go-json-experiment/json"
	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/spare"
)

const (
	// feedSilence is how long a node may say nothing before the consumer moves
	// to another. The feed promises a message every second.
	feedSilence = 1500 * time.Millisecond
	// feedDecoders is how many messages are decoded at once. One core decodes
	// about 400,000 ops a second, too close to a backfill's rate.
	feedDecoders = 16
)

// Kinds of change on the feed.
const (
	KindCommit   = "commit"
	KindSnapshot = "snapshot"
	KindStatus   = "status"
	KindIdentity = "identity"
	KindPurge    = "purge"
)

// Detail is how much of each change a consumer asks for.
type Detail string

// The feed's levels of detail.
const (
	Heads Detail = "heads" // no ops
	Ops   Detail = "ops"   // paths and CIDs
	Full  Detail = "full"  // records too
)

// work runs fn for a feed of this detail. Only heads are timed, so the others make do with spare cores.
func (d Detail) work(fn func()) {
	if d != Heads {
		var core spare.Core
		core.Take()
		defer core.Give()
	}
	fn()
}

// Change is one whole change, its parts joined.
type Change struct {
	Kind   string   `json:"kind"`
	DID    string   `json:"did"`
	Since  string   `json:"since,omitempty"`
	Rev    string   `json:"rev"`
	Status string   `json:"status"`
	Ops    []FeedOp `json:"ops,omitempty"`
	More   bool     `json:"more,omitempty"`

	At time.Time `json:"-"` // when its last part came off the socket
}

func (c *Change) String() string { return fmt.Sprintf("%s %q..%q", c.Kind, c.Since, c.Rev) }

// FeedOp is one record's part in a change.
type FeedOp struct {
	Action string          `json:"action"`
	Path   string          `json:"path"`
	CID    string          `json:"cid,omitempty"`
	Prev   string          `json:"prev,omitempty"`
	Record json.RawMessage `json:"record,omitempty"`
	Old    json.RawMessage `json:"old,omitempty"`
	// Refused says that the new record exists, and that the mirror does not keep its content.
	Refused bool `json:"refused,omitempty"`
}

type message struct {
	Changes []Change `json:"changes"`
	Cursor  string   `json:"cursor"`

	at      time.Time
	err     error
	decoded chan struct{}
}

// Consumer follows one named feed as a careful user would. It takes changes
// only together with a cursor, acks it, and resumes from it on the next node
// when its own dies or goes silent. So it must see every change exactly once.
type Consumer struct {
	Name    string
	Detail  Detail
	Query   url.Values // further parameters
	Client  *Client
	Deliver func([]Change) // called in feed order
	Fail    func(error)    // told when the feed breaks its format

	cursor      string
	node        atomic.Int64
	connections atomic.Int64
	lastErr     atomic.Value
}

// Connections counts the connections on which the feed has sent something.
func (c *Consumer) Connections() int { return int(c.connections.Load()) }

// LastError says why the latest connection ended, if one has.
func (c *Consumer) LastError() string {
	s, _ := c.lastErr.Load().(string)
	return s
}

// Node returns the number of the node that the consumer is using.
func (c *Consumer) Node() int { return int(c.node.Load()) }

// Run follows the feed until ctx ends, on the given node at first.
func (c *Consumer) Run(ctx context.Context, next int) {
	for failures := 0; ctx.Err() == nil; next++ {
		urls := c.Client.URLs()
		next %= len(urls)
		c.node.Store(int64(next))
		node := urls[next]
		before := c.Connections()
		// Patience grows by rounds, so that a starved machine still gets a first message.
		err := c.follow(ctx, node, feedSilence*time.Duration(1+min(failures/len(urls), 3)))
		c.lastErr.Store(fmt.Sprintf("%s: %v", node, err))
		if c.Connections() > before {
			failures = 0
		} else if failures++; failures%len(urls) == 0 {
			syncx.Sleep(ctx, 50*time.Millisecond)
		}
	}
}

func (c *Consumer) follow(ctx context.Context, node string, patience time.Duration) error {
	query := url.Values{"detail": {string(c.Detail)}}
	maps.Copy(query, c.Query)
	if c.cursor != "" {
		query.Set("cursor", c.cursor)
	}
	dialer := websocket.Dialer{NetDialContext: c.Client.dial, HandshakeTimeout: patience, ReadBufferSize: 256 << 10}
	conn, resp, err := dialer.DialContext(ctx, "ws"+strings.TrimPrefix(node, "http")+"/v1/feed/"+c.Name+"?"+query.Encode(), c.Client.header())
	if resp != nil {
		defer resp.Body.Close()
		if err != nil {
			body, _ := io.ReadAll(resp.Body)
			return fmt.Errorf("%s: %s", resp.Status, body)
		}
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	messages := make(chan *message, feedDecoders)
	go func() {
		defer close(messages)
		err = c.receive(conn, patience, messages)
	}()
	var held []Change // awaiting a cursor; the next connection sends them again
	first, broken := true, false
	for m := range messages {
		if <-m.decoded; broken {
			continue
		}
		if first {
			first = false
			c.connections.Add(1)
		}
		if held, m.err = join(held, m); m.err != nil {
			c.Fail(fmt.Errorf("feed %s from %s: %w", c.Name, node, m.err))
			broken = true
			_ = conn.Close()
		} else if m.Cursor != "" {
			c.Deliver(held)
			held, c.cursor = nil, m.Cursor
			_ = conn.SetWriteDeadline(time.Now().Add(feedSilence))
			if conn.WriteJSON(map[string]string{"ack": m.Cursor}) != nil {
				_ = conn.Close() // After one timeout every write fails, although reading would go on.
			}
		}
	}
	return err
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// receive stamps each message as it arrives and has it decoded on the side.
func (c *Consumer) receive(conn *websocket.Conn, patience time.Duration, out chan<- *message) error {
	for ; ; patience = feedSilence {
		_ = conn.SetReadDeadline(time.Now().Add(patience))
		_, text, err := conn.NextReader()
		if err != nil {
			return err
		}
		data := buffers.Get().(*bytes.Buffer)
		data.Reset()
		if _, err := data.ReadFrom(text); err != nil {
			return err
		}
		m := &message{at: time.Now(), decoded: make(chan struct{})}
		out <- m
		go func() {
			defer close(m.decoded)
			defer buffers.Put(data)
			c.Detail.work(func() { m.err = fastjson.Unmarshal(data.Bytes(), m) })
		}()
	}
}

// join appends a message's changes to held, merging the parts of large ones.
func join(held []Change, m *message) ([]Change, error) {
	if m.err != nil {
		return nil, m.err
	}
	for _, part := range m.Changes {
		part.At = m.at
		if len(held) == 0 || !held[len(held)-1].More {
			held = append(held, part)
			continue
		}
		open := &held[len(held)-1]
		if part.DID != open.DID || part.Kind != open.Kind || part.Since != open.Since || part.Rev != open.Rev {
			return nil, fmt.Errorf("%s of %s was broken off by %s of %s", open, open.DID, &part, part.DID)
		}
		open.Ops, open.More, open.At = append(open.Ops, part.Ops...), part.More, part.At
	}
	if n := len(held); m.Cursor != "" && n > 0 && held[n-1].More {
		return nil, fmt.Errorf("a cursor came in the middle of %s of %s", &held[n-1], held[n-1].DID)
	}
	return held, nil
}
