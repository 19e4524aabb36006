package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/engine"
)

// memLog is one consumer's logs. An item's position is its index plus two.
type memLog struct {
	mu      sync.Mutex
	items   [][]engine.LogItem
	acked   []uint64
	spec    []byte
	changed chan struct{}
	broken  error
	unready error
}

func newMemLog(shards int) *memLog {
	return &memLog{items: make([][]engine.LogItem, shards), acked: slices.Repeat([]uint64{1}, shards), changed: make(chan struct{})}
}

func (l *memLog) with(fn func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fn()
}

func (l *memLog) Shards() int { return len(l.items) }

func (l *memLog) Ready() (err error) {
	l.with(func() { err = l.unready })
	return err
}

func (l *memLog) AddConsumer(_ context.Context, _ string, spec []byte) (err error) {
	l.with(func() {
		if l.spec == nil {
			l.spec = spec
		} else if string(l.spec) != string(spec) {
			err = engine.ErrConsumerDiffers
		}
	})
	return err
}

func (l *memLog) AckLog(_ context.Context, _ string, positions []uint64) error {
	l.with(func() { copy(l.acked, positions) })
	return nil
}

func (l *memLog) ReadLog(ctx context.Context, _ string, shard int, after uint64, maxBytes int, wait time.Duration) (page engine.LogPage, err error) {
	var changed chan struct{}
	l.with(func() {
		if changed, err = l.changed, l.broken; l.spec == nil {
			err = engine.ErrUnknownConsumer
		}
		if page.After = after; after == 0 {
			page.After = l.acked[shard]
		}
		for _, item := range l.items[shard][page.After-1:] {
			page.Items = append(page.Items, item)
			if maxBytes -= len(item.Data); maxBytes <= 0 {
				break
			}
		}
	})
	if err == nil && len(page.Items) == 0 {
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return page, err
}

func (l *memLog) add(shard int, spec Spec, c *app.Change) {
	l.with(func() {
		items := l.items[shard]
		consumer{spec}.encode(c, func(item []byte) {
			items = append(items, engine.LogItem{Data: slices.Clone(item), End: uint64(len(items) + 2), More: true})
		})
		if len(items) > 0 {
			items[len(items)-1].More = false
		}
		l.items[shard] = items
		close(l.changed)
		l.changed = make(chan struct{})
	})
}

type wireOp struct {
	Action, Path string
	CID, Prev    atp.CID
	Record, Old  json.RawMessage
	RecordCBOR   []byte `json:"record_cbor"`
}

type wireChange struct {
	Kind, DID, Status, Handle string
	Since, Rev                atp.Rev
	Ops                       []wireOp
	More                      bool
}

type wireMessage struct {
	Changes                []wireChange
	Cursor, Error, Message string
}

func serve(tb testing.TB, log Log) (dial func(nameAndQuery string) *websocket.Conn) {
	mux := http.NewServeMux()
	mux.Handle("/{name}", Handler{Log: log, Cluster: "id", Logger: slog.New(slog.DiscardHandler)})
	srv := httptest.NewServer(mux)
	tb.Cleanup(srv.Close)
	return func(nameAndQuery string) *websocket.Conn {
		dialer := websocket.Dialer{ReadBufferSize: 256 << 10}
		conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(srv.URL, "http")+"/"+nameAndQuery, nil)
		require.NoError(tb, err)
		resp.Body.Close()
		tb.Cleanup(func() { conn.Close() })
		return conn
	}
}

// until returns the first message that satisfies done.
func until(t *testing.T, conn *websocket.Conn, done func(wireMessage) bool) wireMessage {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	for {
		var m wireMessage
		require.NoError(t, conn.ReadJSON(&m))
		if done(m) {
			return m
		}
	}
}

func hasChanges(m wireMessage) bool { return len(m.Changes) > 0 }
func hasCursor(m wireMessage) bool  { return m.Cursor != "" }
func hasError(m wireMessage) bool   { return m.Error != "" }

var canonical, _ = cbor.CanonicalEncOptions().EncMode()

func like(r *rand.Rand) (atp.CID, atp.Record) {
	record, _ := canonical.Marshal(map[string]any{
		"$type": "app.bsky.feed.like", "createdAt": "2026-08-03T10:00:00.000Z",
		"subject": map[string]any{
			"cid": atp.SumCID(atp.CodecCBOR, fmt.Append(nil, r.Uint64())).String(),
			"uri": "at://did:plc:ewvi7nxzyoun6zhxrhs64oiz/app.bsky.feed.post/" + atp.Rev(r.Int64()).String(),
		},
	})
	return atp.SumCID(atp.CodecCBOR, record), record
}

// randomChange returns a change, and how the feed should show it.
func randomChange(r *rand.Rand, did string, since atp.Rev, size int) (*app.Change, wireChange) {
	want := wireChange{Kind: "snapshot", DID: did, Status: "active", Since: since, Rev: since + 1, Ops: []wireOp{}}
	ops := make([]atp.Op, size)
	for i := range ops {
		op := atp.Op{Action: atp.Action(1 + r.IntN(3)), Path: "app.bsky.feed.like/" + atp.Rev(1+i*1000).String()}
		var w wireOp
		if op.Action != atp.Delete {
			op.CID, op.Record = like(r)
			w.Record, _ = op.Record.AppendJSON(nil)
		}
		if op.Action != atp.Create {
			op.Prev, op.Old = like(r)
			w.Old, _ = op.Old.AppendJSON(nil)
		}
		w.Action, w.Path, w.CID, w.Prev = op.Action.String(), op.Path, op.CID, op.Prev
		ops[i], want.Ops = op, append(want.Ops, w)
	}
	return &app.Change{Kind: app.Snapshot, DID: did, Since: since, Rev: since + 1, Active: true, Ops: slices.Values(ops)}, want
}

// A consumer that keeps changes only when it gets a cursor, and is cut off at
// random, must end up with every change once, whole and in order.
func TestEveryChangeOnceAcrossReconnects(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	r := rand.New(rand.NewPCG(seed, 0))
	const shards, changes = 5, 100
	log, want := newMemLog(shards), map[string][]wireChange{}
	var all []*app.Change
	for i := range changes {
		did := fmt.Sprint("did:web:h", i%shards, ".test")
		c, w := randomChange(r, did, atp.Rev(len(want[did])), []int{0, 1, 1, 1, 1, 3, 40, 400}[r.IntN(8)])
		all, want[did] = append(all, c), append(want[did], w)
	}
	go func() {
		for i, c := range all {
			log.add(i%shards, Spec{Detail: Full}, c)
		}
	}()

	dial, got, cursor, parts := serve(t, log), map[string][]wireChange{}, "", 0
	for n := 0; n < changes; {
		conn := dial("c?cursor=" + cursor)
		var held []wireChange
		until(t, conn, func(m wireMessage) bool {
			require.Empty(t, m.Error)
			for _, c := range m.Changes {
				if last := len(held) - 1; last >= 0 && held[last].More {
					require.Equal(t, []any{held[last].DID, held[last].Rev}, []any{c.DID, c.Rev}, "parts must be consecutive")
					held[last].Ops, held[last].More = append(held[last].Ops, c.Ops...), c.More
					parts++
				} else {
					held = append(held, c)
				}
			}
			if m.Cursor != "" {
				for _, c := range held {
					got[c.DID] = append(got[c.DID], c)
				}
				n, held, cursor = n+len(held), nil, m.Cursor
			}
			return n >= changes || r.IntN(6) == 0
		})
		conn.Close()
	}
	require.Positive(t, parts)
	require.Equal(t, want, got)
}

func TestLiveChangeOvertakesAnotherShardsBacklog(t *testing.T) {
	r, log := rand.New(rand.NewPCG(1, 2)), newMemLog(2)
	log.spec = []byte("{}")
	// Each of these takes three items, so most pages end inside a change.
	big, _ := randomChange(r, "did:web:big.test", 0, 500)
	for range 50 {
		log.add(0, Spec{Detail: Full}, big)
	}
	small, _ := randomChange(r, "did:web:small.test", 0, 1)
	log.add(1, Spec{Detail: Full}, small)

	m := Follow(t.Context(), log, "c", Cursor{1, 1}, func(int, []engine.LogItem) (int, error) { return 0, nil })
	defer m.Close()
	for whole := 0; ; {
		time.Sleep(10 * time.Millisecond) // A slow consumer.
		chunk, _, err := m.Next(nil)
		require.NoError(t, err)
		if chunk.Shard == 1 {
			return
		}
		if !chunk.More {
			whole++
		}
		require.Less(t, whole, 40)
	}
}

func TestResumesFromLastAck(t *testing.T) {
	r, log := rand.New(rand.NewPCG(1, 2)), newMemLog(1)
	dial := serve(t, log)
	conn := dial("c")
	for since := range atp.Rev(2) {
		c, _ := randomChange(r, "did:web:a.test", since, 1)
		log.add(0, Spec{Detail: Full}, c)
		if m := until(t, conn, hasChanges); since == 0 {
			require.NoError(t, conn.WriteJSON(map[string]string{"ack": m.Cursor}))
		}
	}
	conn.Close()
	require.Eventually(t, func() bool {
		acked, _ := Resolve(t.Context(), log, "c", nil)
		return acked[0] == 2
	}, time.Minute, time.Millisecond)
	changes := until(t, dial("c"), hasChanges).Changes
	require.Len(t, changes, 1)
	require.Equal(t, atp.Rev(2), changes[0].Rev)
}

func TestErrorsAreExplicit(t *testing.T) {
	log := newMemLog(2)
	dial := serve(t, log)
	cursor := string(Scope{"id", "c", 2}.AppendCursor(nil, Cursor{1, 1}))
	require.Equal(t, "UnknownConsumer", until(t, dial("c?cursor="+cursor), hasError).Error)
	require.Equal(t, cursor, until(t, dial("c"), hasCursor).Cursor, "an idle feed still sends messages")

	for request, want := range map[string]string{
		"c?detail=ops":           "ConsumerDiffers",
		"c?detail=all":           "InvalidRequest",
		"c?collection=a.b.c":     "InvalidRequest",
		"c?collections=post":     "InvalidRequest",
		"a%20b":                  "InvalidRequest",
		"other?cursor=" + cursor: "InvalidCursor",
		"c?cursor=" + cursor[1:]: "InvalidCursor",
		"c?cursor=undefined":     "InvalidCursor",
		"c?cursor=" + string(Scope{"old", "c", 2}.AppendCursor(nil, Cursor{1, 1})): "InvalidCursor",
	} {
		require.Equal(t, want, until(t, dial(request), hasError).Error, request)
	}

	conn := dial("c")
	require.NoError(t, conn.WriteJSON(map[string]string{"ack": "x"}))
	require.Equal(t, "InvalidCursor", until(t, conn, hasError).Error)

	conn = dial("c")
	log.with(func() { log.unready = errors.New("cut off") })
	require.Equal(t, "Unavailable", until(t, conn, hasError).Error)

	log.with(func() { log.unready, log.broken = nil, engine.ErrLogGone })
	require.Equal(t, "CursorLapsed", until(t, dial("c?cursor="+cursor), hasError).Error)
}

func TestDetailAndFilter(t *testing.T) {
	good, bad := atp.Record("\xa1\x61a\x01"), atp.Record("\xff")
	rawCID := atp.SumCID(atp.CodecRaw, bad)
	ops := []atp.Op{
		{Action: atp.Create, Path: "a.b.c/1", CID: rawCID, Record: bad},
		{Action: atp.Delete, Path: "a.b.d/\"", Prev: atp.SumCID(atp.CodecCBOR, good), Old: good},
	}
	render := func(kind app.Kind, detail string, collections ...string) (out string) {
		spec, err := NewSpec(detail, collections)
		require.NoError(t, err)
		c := &app.Change{Kind: kind, DID: "did:web:a", Rev: 1, Status: "deleted", Ops: slices.Values(ops)}
		consumer{spec}.encode(c, func(item []byte) {
			buf, err := renderChunk(0, []engine.LogItem{{Data: item}})
			require.NoError(t, err)
			_, out, _ = strings.Cut(string(*buf), `"did":"did:web:a","rev":"2222222222223","status":"deleted"`)
		})
		return out
	}
	create := fmt.Sprintf(`{"action":"create","path":"a.b.c/1","cid":"%s"`, rawCID)
	del := fmt.Sprintf(`{"action":"delete","path":"a.b.d/\"","prev":"%s"`, ops[1].Prev)
	require.Equal(t, `,"ops":[`+create+`,"record_cbor":"/w=="},`+del+`,"old":{"a":1}}]}`, render(app.Commit, ""))
	require.Equal(t, `,"ops":[`+create+`,"record_cbor":"/w=="},`+del+`}]}`, render(app.Commit, "new"))
	require.Equal(t, `,"ops":[`+del+`}]}`, render(app.Commit, "ops", "a.b.d"))
	require.Equal(t, `}`, render(app.Commit, "heads", "a.b.*"))
	require.Empty(t, render(app.Commit, "heads", "x.*"))
	require.Equal(t, `,"ops":[]}`, render(app.Purge, "full", "x.*"), "account events pass any filter")
}

func TestDamagedItemsAreErrors(t *testing.T) {
	c, _ := randomChange(rand.New(rand.NewPCG(1, 2)), "did:web:a.test", 0, 1)
	consumer{Spec{Detail: Full}}.encode(c, func(item []byte) {
		headBytes := len(appendHead(nil, c, Full))
		for n := range len(item) {
			_, err := renderChunk(0, []engine.LogItem{{Data: item[:n]}})
			require.Equal(t, n != headBytes, err != nil, "cut at %d", n)
		}
	})
}
