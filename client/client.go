// Package client reads a mirror's change feed from another process. It links
// nothing of the engine. For an app whose state is in PostgreSQL, the postgres
// package below this one adds reconnection and exactly-once delivery.
//
//	conn, err := client.Feed{Name: "myapp"}.Dial(ctx, "127.0.0.1:2480", savedCursor)
//	...
//	for {
//		msg, err := conn.Next()
//		// Handle msg.Changes. If msg.Cursor is set, save it with them, and then:
//		err = conn.Ack(msg.Cursor)
//	}
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/nodeapi"
)

// patience is the longest silence of a node. A healthy one sends something every second.
const patience = 10 * time.Second

// EmptyCursor is the cursor of a program that holds nothing. It starts from snapshots, also on a mirror that has been
// restored, which refuses a new consumer otherwise. A consumer that has acknowledged anything needs [Feed.Replace] for it.
const EmptyCursor = "empty"

// maxCursorInURL keeps an address within the 8 KB that proxies usually take.
const maxCursorInURL = 4 << 10

// Feed names a consumer. Its Detail, Collections, DIDs and ActiveOnly are fixed by its first connection.
type Feed struct {
	Name string
	// Detail is "full" (the default), "new" for no old records, "ops" for no records, or "heads" for no ops.
	Detail string
	// Collections are names, or prefixes that end in "*". Empty means all.
	Collections []string
	// AllRepos, with Collections, also brings the first change of a repo that has no such record, for its handle and host.
	AllRepos bool
	// DIDs limits the feed to these repos. Empty means all.
	DIDs []string
	// ActiveOnly brings a "withdraw" that deletes an account's records when it is hidden, and a snapshot when it returns.
	ActiveOnly bool
	// FromNow has a new consumer do without the repos that the mirror holds already.
	FromNow bool
	// Existing never creates the consumer, so one that was dropped is refused with "UnknownConsumer" instead of being
	// sent snapshots again. Set it once you hold data, if you connect without a cursor. It overrides FromNow.
	Existing bool
	// Replace accepts changes of the kind "replace". With it, a consumer that has fallen behind
	// the mirror's log is sent the repos that may differ, and goes on. So does one whose mirror was
	// restored, unless it may hold an account that is newer than the backup.
	Replace bool
	// Part and Parts make this connection one of Parts workers, counted from 1. Each
	// gets its own share of the repos, and has its own cursor. Zero means the whole.
	Part, Parts int
	// Password is the nodes' own, if they have one.
	Password string
}

// Message is a run of changes. It may be empty.
type Message struct {
	Changes []Change `json:"changes"`
	// Cursor is the place after them. It is empty if they end inside a change.
	Cursor string `json:"cursor"`
	// CaughtUp is set once in a connection, when Cursor has all that the mirror held as it began.
	CaughtUp bool `json:"caught_up"`
}

// Change is one step of one repo, or a part of a large one.
type Change struct {
	// Kind is "commit", "snapshot", "status", "identity", "purge" or "withdraw". With [Feed.Replace] it
	// can be "replace": forget the repo's records, and then apply the ops.
	Kind string `json:"kind"`
	DID  string `json:"did"`
	// TimeUS is when the mirror took the change in, in Unix microseconds. For a repo that it held
	// already, it is when this consumer's turn for it came. It is 0 in a backlog of format 1.
	TimeUS int64 `json:"time_us"`
	// Since is the revision before, or empty if the change starts from nothing.
	Since string `json:"since"`
	Rev   string `json:"rev"`
	// Status is "active", or why the account's records must not be shown.
	Status string `json:"status"`
	// Handle and Host come with a repo's first change, and with every kind but
	// "commit". The handle is the account's own claim, and is not verified.
	Handle string `json:"handle"`
	Host   string `json:"host"`
	Ops    []Op   `json:"ops"`
	// More says that the next Change carries this one on.
	More bool `json:"more"`
	// Continues says that this Change carries the one before on.
	Continues bool `json:"-"`
}

// Op is a change to one record.
type Op struct {
	// Action is "create", "update" or "delete".
	Action string `json:"action"`
	Path   string `json:"path"`
	// CID and Record are absent from a delete, and Prev and Old from a create.
	CID    string          `json:"cid"`
	Record json.RawMessage `json:"record"`
	Prev   string          `json:"prev"`
	Old    json.RawMessage `json:"old"`
	// A record that has no JSON form comes as its bytes.
	RecordCBOR []byte `json:"record_cbor"`
	OldCBOR    []byte `json:"old_cbor"`
	// Refused says that the new record has only its CID, as one over 1 MiB does. The op that replaces it has no Old.
	Refused bool `json:"refused"`
	// FirstSeenUS is when the mirror applied the commit that created the record, in Unix microseconds. An update keeps it,
	// and a delete has that of the deleted record. It is 0 for a record that came in a snapshot, and not in a commit.
	FirstSeenUS int64 `json:"first_seen_us,omitempty"`
}

// Split returns the two halves of the path.
func (op *Op) Split() (collection, rkey string) {
	collection, rkey, _ = strings.Cut(op.Path, "/")
	return collection, rkey
}

// Refusal is an error that another try will not cure, such as a wrong password,
// a lapsed cursor or a restore of the mirror. After any other error, connect again, to any node.
type Refusal struct {
	Name    string `json:"error"`
	Message string `json:"message"`
	// Lost may come with the name Restored, if only some shards have gone back.
	Lost *Lost `json:"lost,omitempty"`
}

func (r *Refusal) Error() string { return r.Name + ": " + r.Message }

// Conn is one connection. One goroutine may call Next while another calls Ack.
type Conn struct {
	socket *websocket.Conn
	stop   func() bool

	reading sync.Mutex
	ended   error        // why reading has ended
	inside  bool         // the last change had More
	text    bytes.Buffer // of the last message
}

// Dial connects to a node, given as HOST:PORT or as a URL. An empty cursor means
// the consumer's last ack. The connection ends with ctx.
func (f Feed) Dial(ctx context.Context, node, cursor string) (*Conn, error) {
	req, err := f.request(ctx, node, "/v1/feed/"+url.PathEscape(f.Name))
	if err != nil {
		return nil, err
	}
	req.URL.Scheme = strings.Replace(req.URL.Scheme, "http", "ws", 1)
	query, long := f.query(cursor), len(cursor) > maxCursorInURL
	if long {
		query.Set("cursor", "message")
	}
	req.URL.RawQuery = query.Encode()
	dialer := websocket.Dialer{Proxy: http.ProxyFromEnvironment, HandshakeTimeout: patience, ReadBufferSize: 64 << 10}
	socket, resp, err := dialer.DialContext(ctx, req.URL.String(), req.Header)
	if errors.Is(err, websocket.ErrBadHandshake) {
		defer resp.Body.Close()
		return nil, explain(resp)
	} else if err != nil {
		return nil, err
	}
	if long {
		if err := socket.WriteJSON(map[string]string{"cursor": cursor}); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
	}
	return &Conn{socket: socket, stop: context.AfterFunc(ctx, func() { socket.Close() })}, nil
}

func (f Feed) query(cursor string) url.Values {
	q := url.Values{"cursor": {cursor}, "detail": {f.Detail}, "collections": {strings.Join(f.Collections, ",")}}
	if len(f.DIDs) > 0 {
		q.Set("dids", strings.Join(f.DIDs, ","))
	}
	if f.ActiveOnly {
		q.Set("active_only", "true")
	}
	if f.AllRepos {
		q.Set("repos", "all")
	}
	if f.Existing {
		q.Set("from", "ack")
	} else if f.FromNow {
		q.Set("from", "now")
	}
	if f.Replace {
		q.Set("replace", "true")
	}
	if f.Part != 0 || f.Parts != 0 {
		q.Set("part", fmt.Sprintf("%d/%d", f.Part, f.Parts))
	}
	return q
}

// Exists asks a node whether the consumer has been created.
func (f Feed) Exists(ctx context.Context, node string) (bool, error) {
	c, err := f.describe(ctx, node)
	return c.Name != "", err
}

// HasAcked asks a node whether the consumer has acknowledged anything.
func (f Feed) HasAcked(ctx context.Context, node string) (bool, error) {
	c, err := f.describe(ctx, node)
	return !c.AckedAt.IsZero(), err
}

// Partial asks a node for the reasons why the mirror may lack something now. A connection
// that is made after it has given none has everything once it is [Message.CaughtUp].
func (f Feed) Partial(ctx context.Context, node string) ([]string, error) {
	var reply struct {
		Partial []string `json:"partial"`
	}
	err := f.get(ctx, node, "/v1/partial", &reply)
	return reply.Partial, err
}

// consumer is what a node lists of one.
type consumer struct {
	Name    string    `json:"name"`
	AckedAt time.Time `json:"acked_at"`
}

// describe returns the zero consumer if there is none.
func (f Feed) describe(ctx context.Context, node string) (consumer, error) {
	var all []consumer
	err := f.get(ctx, node, "/v1/consumers", &all)
	if i := slices.IndexFunc(all, func(c consumer) bool { return c.Name == f.Name }); i >= 0 {
		return all[i], err
	}
	return consumer{}, err
}

func (f Feed) get(ctx context.Context, node, path string, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	req, err := f.request(ctx, node, path)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return explain(resp)
	}
	return json.NewDecoder(resp.Body).Decode(reply)
}

func (f Feed) request(ctx context.Context, node, path string) (*http.Request, error) {
	req, err := nodeapi.NewRequest(ctx, http.MethodGet, node, path, f.Password, nil)
	if err != nil {
		return nil, &Refusal{Name: "InvalidRequest", Message: err.Error()}
	}
	return req, nil
}

func explain(resp *http.Response) error {
	r := new(Refusal)
	r.Name, r.Message = nodeapi.Refusal(resp)
	if nodeapi.MayPass(resp.StatusCode) {
		return errors.New(r.Error())
	}
	return r
}

// Next waits for a message. After an error the connection is of no further use.
func (c *Conn) Next() (msg Message, _ error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.ended == nil {
		msg, c.ended = c.nextLocked()
	}
	return msg, c.ended
}

func (c *Conn) nextLocked() (Message, error) {
	var msg struct {
		Message
		Error  string `json:"error"`
		Reason string `json:"message"`
		Lost   *Lost  `json:"lost"`
	}
	switch err := c.read(&msg); {
	case err != nil:
		return Message{}, err
	case msg.Error == "Unavailable":
		return Message{}, errors.New(msg.Reason)
	case msg.Error != "":
		return Message{}, &Refusal{msg.Error, msg.Reason, msg.Lost}
	}
	for i := range msg.Changes {
		msg.Changes[i].Continues, c.inside = c.inside, msg.Changes[i].More
	}
	return msg.Message, nil
}

// read decodes the next message, in a third of the time that encoding/json takes.
func (c *Conn) read(msg any) error {
	if err := c.extendWait(); err != nil {
		return err
	}
	_, r, err := c.socket.NextReader()
	if c.text.Reset(); err == nil {
		_, err = c.text.ReadFrom(arriving{c, r})
	}
	if err != nil {
		return err
	}
	return jsonv2.Unmarshal(c.text.Bytes(), msg, jsontext.AllowDuplicateNames(true))
}

func (c *Conn) extendWait() error { return c.socket.SetReadDeadline(time.Now().Add(patience)) }

// arriving is a message that may take any time, so long as its bytes keep coming.
type arriving struct {
	conn *Conn
	text io.Reader
}

func (a arriving) Read(p []byte) (int, error) {
	if err := a.conn.extendWait(); err != nil {
		return 0, err
	}
	return a.text.Read(p)
}

// Ack tells the mirror that everything up to a cursor is done with. If the node has ended the connection with a [Refusal], its error is that.
func (c *Conn) Ack(cursor string) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	err := c.socket.WriteJSON(map[string]string{"ack": cursor})
	if err == nil || os.IsTimeout(err) {
		return err
	} else if refusal, ok := errors.AsType[*Refusal](c.readToEnd()); ok {
		return refusal
	}
	return err
}

// readToEnd passes over what is left of a broken connection, and returns how it ends.
func (c *Conn) readToEnd() error {
	defer time.AfterFunc(patience, func() { c.socket.Close() }).Stop()
	c.reading.Lock()
	defer c.reading.Unlock()
	for c.ended == nil {
		_, c.ended = c.nextLocked()
	}
	return c.ended
}

// Close ends the connection.
func (c *Conn) Close() error {
	c.stop()
	return c.socket.Close()
}
