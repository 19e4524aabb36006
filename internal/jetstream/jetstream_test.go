package jetstream

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/stages"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	post = "app.bsky.feed.post"
	like = "app.bsky.feed.like"
)

// memNode has the repo did:web:N.test in shard N.
type memNode struct {
	feed.Node // Only a named consumer needs the rest.
	shards    []*changelogtest.Shard
	down      int // a shard that never answers, or -1
}

func didOf(shard int) string { return fmt.Sprintf("did:web:%d.test", shard) }

func (*memNode) Stages() *stages.Times { return nil }

func (n *memNode) Shards() int            { return len(n.shards) }
func (n *memNode) ShardOf(did string) int { return int(did[len("did:web:")] - '0') }
func (n *memNode) Ready() error           { return nil }

func (n *memNode) reach(ctx context.Context, shard int) error {
	if shard == n.down {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *memNode) ReadChanges(ctx context.Context, shard int, req changelog.Request) (changelog.Page, error) {
	if err := n.reach(ctx, shard); err != nil {
		return changelog.Page{}, err
	}
	return n.shards[shard].Read(req)
}

func (n *memNode) TailChanges(ctx context.Context, shard int, after uint64, wait time.Duration) (tail changelog.Tail, err error) {
	if err := n.reach(ctx, shard); err != nil && (wait > 0 || shard == n.down) { // A busy machine must not make a shard too late for a handshake.
		return tail, err
	}
	changed := n.shards[shard].Changed()
	if n.shards[shard].Snapshot(func(v store.View) { tail, err = changelog.ReadTail(v, after) }); tail.Log.Head == after {
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return tail, err
}

func (n *memNode) AdvanceLog(ctx context.Context, shard int, _ time.Time) error {
	err := n.reach(ctx, shard)
	if err == nil {
		n.shards[shard].Update(func(u changelog.Update, _ *changelog.Consumers) { changelog.Tick(&u.Header.Changes, u.Now) })
	}
	return err
}

func create(collection, rkey, text string) atp.Op {
	record := atp.Record(changelogtest.Text(text))
	return atp.Op{Action: atp.Create, Path: collection + "/" + rkey, CID: atp.SumCID(atp.CodecCBOR, record), Record: record}
}

func (n *memNode) commit(shard int, ops ...atp.Op) {
	n.shards[shard].Log(&app.Change{Kind: app.Commit, DID: didOf(shard), Since: 1, Rev: 2, Active: true, Ops: slices.Values(ops)})
}

type fixture struct {
	*memNode
	t   testing.TB
	url string
	// pool is charged for the clients, which are strangers.
	pool *memory.Pool
}

func start(t *testing.T, down int) *fixture {
	t.Parallel()
	return serve(t, down)
}

func serve(t testing.TB, down int) *fixture {
	node, db := &memNode{down: down}, changelogtest.NewStore(t)
	for id := range 4 {
		node.shards = append(node.shards, changelogtest.Lead(t, db, id, changelog.Era{Cluster: 1}))
	}
	var running sync.WaitGroup
	pool := memory.NewPool(1 << 30)
	handler := &Handler{Feed: feed.NewService(node), Node: node, Logger: slog.New(slog.DiscardHandler)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		running.Add(1)
		defer running.Done()
		claim := pool.OpenForStranger()
		defer claim.Close()
		respond := handler.ServeHTTP
		if r.URL.Path == EventsPath {
			respond = handler.ServeEvents
		}
		respond(w, r.WithContext(memory.WithClaim(r.Context(), claim)))
	}))
	t.Cleanup(func() { server.Close(); running.Wait() })
	return &fixture{node, t, "ws" + strings.TrimPrefix(server.URL, "http") + "?", pool}
}

type client struct {
	*websocket.Conn
	t testing.TB
}

func (f *fixture) dial(query string) client {
	dialer := websocket.Dialer{EnableCompression: strings.Contains(query, "deflate")}
	conn, resp, err := dialer.Dial(f.url+query, nil)
	require.NoError(f.t, err)
	resp.Body.Close()
	f.t.Cleanup(func() { conn.Close() })
	require.NoError(f.t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	return client{conn, f.t}
}

type message struct {
	DID, Kind string
	TimeUS    uint64 `json:"time_us"`
	Commit    struct{ Operation, RKey string }
	Account   struct{ Active bool }
	text      string
}

func (c client) next() (m message) {
	c.t.Helper()
	_, data, err := c.ReadMessage()
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(data, &m))
	m.text = string(data)
	return m
}

func TestEachKindOfMessage(t *testing.T) {
	f := start(t, -1)
	made, odd := create(post, "a", "hi"), atp.Op{Action: atp.Update, Path: post + "/b", Record: atp.Record{0xff}, CID: atp.SumCID(atp.CodecCBOR, []byte{0xff})}
	gone := atp.Op{Action: atp.Delete, Path: post + "/c", Prev: made.CID, Old: made.Record}
	var many []atp.Op
	for i := range 5000 {
		many = append(many, atp.Op{Action: atp.Delete, Path: fmt.Sprintf("%s/%04d", post, i), Prev: made.CID, Old: made.Record})
	}
	for _, c := range []app.Change{
		{Kind: app.Snapshot, Rev: 1, Active: true, Ops: slices.Values([]atp.Op{made})}, // A first load is not sent.
		{Kind: app.Commit, Since: 1, Rev: 2, Active: true, Ops: slices.Values([]atp.Op{made, odd})},
		{Kind: app.Snapshot, Since: 2, Rev: 3, Active: true, Ops: slices.Values([]atp.Op{gone})},
		{Kind: app.Identity, Active: true, Handle: "new.test"},
		{Kind: app.Status, Status: "takendown"},
		{Kind: app.Status, Active: true},
		{Kind: app.Purge, Status: "deleted", Ops: slices.Values(many)},
		{Kind: app.Identity},
	} {
		if c.DID = didOf(0); c.Ops == nil {
			c.Ops = slices.Values([]atp.Op{})
		}
		f.shards[0].Log(&c)
	}
	const account = `"did":"did:web:0.test",*`
	varying := regexp.MustCompile(`"time_us":\d{1,16}|"seq":\d{16},"time":"20\d\d-\d\d-\d\dT[\d:]{8}\.\d{3}Z"`)
	for _, query := range []string{"cursor=0", "cursor=1&deflate&wantedCollections=app.bsky.feed.*"} {
		c := f.dial(query)
		for _, want := range []string{
			`"commit","commit":{"rev":"2222222222224","operation":"create","collection":"` + post + `","rkey":"a","record":{"t":"hi"},"cid":"` + made.CID.String() + `"}`,
			`"commit","commit":{"rev":"2222222222224","operation":"update","collection":"` + post + `","rkey":"b","record_cbor":"/w==","cid":"` + odd.CID.String() + `"}`,
			`"commit","commit":{"rev":"2222222222225","operation":"delete","collection":"` + post + `","rkey":"c"}`,
			`"identity","identity":{` + account + `,"handle":"new.test"}`,
			`"account","account":{` + account + `,"active":false,"status":"takendown"}`,
			`"account","account":{` + account + `,"active":true}`,
			`"account","account":{` + account + `,"active":false,"status":"deleted"}`,
			`"identity","identity":{` + account + `}`,
		} {
			require.Equal(t, `{"did":"did:web:0.test",*,"kind":`+want+`}`, varying.ReplaceAllString(c.next().text, "*"))
		}
	}
}

// The shards' entries are spread over hours, and read a page at a time, so they come far out of order.
func TestResumingFromAnyEventMissesNothing(t *testing.T) {
	f, r := start(t, -1), rand.New(rand.NewPCG(1, 2))
	const perShard = 300
	began := time.Now().Add(-time.Hour).Truncate(time.Second) // Events are counted on from a cursor's microseconds.
	for shard, s := range f.shards {
		s.Update(func(u changelog.Update, _ *changelog.Consumers) {
			u.Now, u.Header.Changes.Began, u.Header.Changes.Head = began, 1, 1
			for i := range perShard {
				ops := []atp.Op{create(post, fmt.Sprint(shard, "-", i, "a"), "x"), create(post, fmt.Sprint(shard, "-", i, "b"), strings.Repeat("x", 200))}
				draft, err := changelog.NewDraft(&app.Change{Kind: app.Commit, DID: didOf(shard), Since: 1, Rev: 2, Active: true, Ops: slices.Values(ops)}, nil)
				require.NoError(t, err)
				u.Now = u.Now.Add(time.Duration(r.Int64N(int64(shard+1) * int64(time.Second))))
				draft.Append(u, new(actor.InLog))
			}
		})
	}
	seen, cursor, resumed := map[string]bool{}, changelog.PositionAt(began), 0
	// The last event to be seen may come before another shard's repeats, which hold the cursor back.
	done := func() bool {
		return len(seen) == 2*perShard*len(f.shards) && cursor > changelog.PositionAt(began.Add(time.Minute))
	}
	for limit := 50; !done(); limit += 50 {
		c := f.dial(fmt.Sprint("cursor=", cursor))
		for i := 0; i < limit && !done(); i++ {
			m := c.next()
			require.Greater(t, m.TimeUS, cursor)
			seen[m.Commit.RKey], cursor = true, m.TimeUS
		}
		c.Close()
		resumed++
	}
	require.Greater(t, resumed, 5)
}

func TestIdleShardsDoNotHoldTheCursorBack(t *testing.T) {
	f := start(t, -1)
	c, goal := f.dial("cursor=1"), wholeSeconds(changelog.PositionAt(time.Now()))+second
	for f.commit(0, create(post, "a", "")); c.next().TimeUS < goal; f.commit(0, create(post, "a", "")) {
		time.Sleep(20 * time.Millisecond)
	}
}

func TestAShardThatIsDownHoldsBackOnlyTheCursor(t *testing.T) {
	f := start(t, 3)
	cursor := changelog.PositionAt(time.Now().Add(-time.Minute))
	c := f.dial(fmt.Sprint("cursor=", cursor))
	for shard := range 3 {
		f.commit(shard, create(post, "a", ""))
		m := c.next()
		require.Equal(t, didOf(shard), m.DID)
		require.Equal(t, wholeSeconds(cursor), wholeSeconds(m.TimeUS))
	}
}

func TestStampsNeverPassWhatIsUnsent(t *testing.T) {
	require.EqualValues(t, 5_000_007, nextStamp(3_000_007, 5_900_000, 7))
	require.EqualValues(t, 5_000_047, nextStamp(5_000_007, 5_000_001, 7))
	require.EqualValues(t, 5_800_008, nextStamp(5_800_007, 5_000_001, 7))
	require.EqualValues(t, 5_999_999, nextStamp(5_999_999, 5_000_001, 7))
}

func TestFiltersAndTheirUpdates(t *testing.T) {
	f := start(t, -1)
	f.commit(1, create(post, "before", ""))
	c, waiting := f.dial("wantedDids="+didOf(2)+"&wantedDids="+didOf(1)+"&wantedCollections="+post+"&maxMessageSizeBytes=500"), f.dial("requireHello=true")
	f.commit(0, create(post, "stranger", ""))
	f.commit(1, create(like, "like", ""), create(post, "large", strings.Repeat("x", 500)), create(post, "wanted", ""))
	require.Equal(t, "wanted", c.next().Commit.RKey)

	require.NoError(t, waiting.WriteJSON(map[string]string{"type": "news"}))
	update := map[string]any{"type": "options_update", "payload": map[string]any{"wantedCollections": []string{like}}}
	require.NoError(t, waiting.WriteJSON(update))
	require.Equal(t, "like", waiting.next().Commit.RKey)

	// Nothing says when an update has taken effect, except what it lets through.
	require.NoError(t, c.WriteJSON(update))
	first := make(chan []byte)
	go func() { _, data, _ := c.ReadMessage(); first <- data }()
	for {
		f.commit(3, create(like, "later", ""))
		select {
		case data := <-first:
			require.Contains(t, string(data), `"rkey":"later"`, "what the old filter passed over is not sent")
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	f := start(t, -1)
	var tooMany strings.Builder
	for i := range maxCollections + 1 {
		fmt.Fprintf(&tooMany, "wantedCollections=a.b.c%d&", i)
	}
	for query, want := range map[string]string{
		"cursor=yesterday": "microseconds", "wantedDids=alice.test": "not a DID", "wantedCollections=posts": "neither a collection",
		"compress=true": "zstd", tooMany.String(): "up to 100",
	} {
		_, resp, err := websocket.DefaultDialer.Dial(f.url+query, nil)
		require.ErrorIs(t, err, websocket.ErrBadHandshake)
		body, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		require.Equal(t, http.StatusBadRequest, resp.StatusCode)
		require.Contains(t, string(body), want)
	}
	for update, want := range map[string]string{
		`hello`: "invalid character", `{"type":"options_update","payload":{"wantedDids":["alice.test"]}}`: "not a DID", strings.Repeat(" ", 2*maxUpdateBytes): "it has over",
	} {
		c := f.dial("deflate")
		require.NoError(t, c.WriteMessage(websocket.TextMessage, []byte(update)))
		_, _, err := c.ReadMessage()
		require.True(t, websocket.IsCloseError(err, websocket.ClosePolicyViolation), err)
		require.ErrorContains(t, err, want)
	}
}

// BenchmarkReplay times one client that reads a log of likes from its start.
func BenchmarkReplay(b *testing.B) {
	const events = 100_000
	f := serve(b, -1)
	for i := range events {
		f.commit(i%4, create(like, fmt.Sprint(i), strings.Repeat(atp.SumCID(atp.CodecCBOR, []byte{byte(i)}).String(), 3)))
	}
	f.url = strings.TrimSuffix(f.url, "?")
	for frames, address := range map[string]string{
		"plain": "?cursor=1", "deflate": "?cursor=1&deflate", "v2": EventsPath + "?cursor=0", "zstd": fmt.Sprint(EventsPath, "?cursor=0&zstdDictionary=", ownDictionary().id),
	} {
		b.Run(frames, func(b *testing.B) {
			for b.Loop() {
				c := f.dial(address)
				for range events {
					_, _, err := c.NextReader()
					require.NoError(b, err)
				}
				c.Close()
			}
			b.ReportMetric(events*float64(b.N)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
