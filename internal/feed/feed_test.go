package feed

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/testenv"
)

type wireOp struct {
	Action, Path string
	CID, Prev    atp.CID
	Record, Old  json.RawMessage
}

type wireChange struct {
	Kind, DID, Status string
	Since, Rev        atp.Rev
	Ops               []wireOp
	More              bool
}

type wireMessage struct {
	Changes                []wireChange
	Cursor, Error, Message string
	CaughtUp               bool `json:"caught_up"`
}

func serve(tb testing.TB, node Node) (dial func(nameAndQuery string) *websocket.Conn) {
	mux := http.NewServeMux()
	handler, served := Handler{Service: NewService(node), Logger: slog.New(slog.DiscardHandler)}, make(chan struct{}, 1000)
	mux.HandleFunc("/{name}", func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		served <- struct{}{}
	})
	srv := httptest.NewServer(mux)
	tb.Cleanup(srv.Close)
	return func(nameAndQuery string) *websocket.Conn {
		dialer := websocket.Dialer{ReadBufferSize: 256 << 10}
		conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(srv.URL, "http")+"/"+nameAndQuery, nil)
		require.NoError(tb, err)
		resp.Body.Close()
		tb.Cleanup(func() { conn.Close(); <-served })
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

// hear reads until n repos have had a change, and returns them with the cursor after that.
func hear(t *testing.T, conn *websocket.Conn, n int) (dids []string, cursor string) {
	t.Helper()
	heard := map[string]bool{}
	last := until(t, conn, func(m wireMessage) bool {
		require.Empty(t, m.Error, m.Message)
		for _, c := range m.Changes {
			heard[c.DID] = true
		}
		return len(heard) >= n && m.Cursor != ""
	})
	return slices.Sorted(maps.Keys(heard)), last.Cursor
}

func didOf(i int) string { return fmt.Sprintf("did:web:h%03d.test", i) }

// write gives a repo a change of some records, of about 250 bytes each.
func (n *memNode) write(r *rand.Rand, kind app.Kind, did string, size int) {
	records := n.of(did).Records(did)
	for range size {
		path := "app.bsky.feed.like/" + atp.Rev(1+r.IntN(2*size)).String()
		if records[path] = changelogtest.Text(fmt.Sprintf("%0230d", r.Uint64())); r.IntN(4) == 0 && size > 1 {
			delete(records, path)
		}
	}
	n.of(did).Change(kind, did, records)
}

func (n *memNode) load(repos, size int) (dids []string) {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range repos {
		dids = append(dids, didOf(i))
		n.write(r, app.Snapshot, didOf(i), size)
	}
	return dids
}

// A consumer that keeps changes only when it gets a cursor, and is cut off at
// random, must end up with every change once, whole and in order.
func TestEveryChangeOnceAcrossReconnects(t *testing.T) {
	t.Parallel()
	seed := testenv.Seed(t)
	t.Log("seed", seed)
	r, node := rand.New(rand.NewPCG(seed, 0)), newMemNode(t, 5)
	node.load(8, 3000)
	finals := make(chan map[string]atp.Rev, 1)
	go func() {
		r, revs := rand.New(rand.NewPCG(seed, 1)), map[string]atp.Rev{}
		for i := range 100 {
			did := didOf(r.IntN(4) + r.IntN(2)*(8+i/25))
			node.write(r, app.Commit, did, []int{0, 1, 1, 1, 1, 3, 40, 1500}[r.IntN(8)])
			revs[did] = node.of(did).State(did).Rev
		}
		for i := range 8 {
			revs[didOf(i)] = node.of(didOf(i)).State(didOf(i)).Rev
		}
		finals <- revs
	}()

	dial, cursor, parts := serve(t, node), "", 0
	revs, records := map[string]atp.Rev{}, map[string]map[string]wireOp{}
	var final map[string]atp.Rev
	done := func() bool {
		if len(finals) > 0 {
			final = <-finals
		}
		return final != nil && maps.Equal(final, revs)
	}
	for !done() {
		conn := dial("c?cursor=" + cursor)
		var held []wireChange
		until(t, conn, func(m wireMessage) bool {
			require.Empty(t, m.Error, m.Message)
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
					require.False(t, c.More)
					require.Equal(t, "active", c.Status)
					require.True(t, c.Kind == "commit" || c.Kind == "snapshot" && c.Since == 0, c.Kind)
					require.Equal(t, revs[c.DID], c.Since)
					if revs[c.DID] = c.Rev; records[c.DID] == nil {
						records[c.DID] = map[string]wireOp{}
					}
					for _, op := range c.Ops {
						was, had := records[c.DID][op.Path]
						action := map[[2]bool]string{{false, true}: "create", {true, true}: "update", {true, false}: "delete"}[[2]bool{had, op.Record != nil}]
						require.Equal(t, []any{action, was.CID, was.Record, op.Record == nil}, []any{op.Action, op.Prev, op.Old, op.CID.IsZero()})
						if records[c.DID][op.Path] = (wireOp{CID: op.CID, Record: op.Record}); op.Action == "delete" {
							delete(records[c.DID], op.Path)
						}
					}
				}
				held, cursor = nil, m.Cursor
			}
			return done() || r.IntN(8) == 0
		})
		conn.Close()
	}
	require.Positive(t, parts)
	for did := range final {
		want := map[string]wireOp{}
		for path, record := range node.of(did).Records(did) {
			text, _ := atp.Record(record).AppendJSON(nil)
			want[path] = wireOp{CID: atp.SumCID(atp.CodecCBOR, []byte(record)), Record: text}
		}
		require.Equal(t, want, records[did])
	}
}

func passOn(_ int, items []changelog.Item) ([]changelog.Item, error) { return items, nil }

func TestLiveChangeOvertakesAnotherShardsBacklog(t *testing.T) {
	t.Parallel()
	r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 2)
	big, small := didOf(0), didOf(1)
	for i := 2; node.ShardOf(big) == node.ShardOf(small); i++ {
		small = didOf(i)
	}
	for range 30 {
		node.write(r, app.Commit, big, 2000) // Each takes more than a page.
	}
	node.write(r, app.Commit, small, 1)
	sub, err := NewService(node).Open(t.Context(), Options{Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	reader := Read(sub, passOn)
	for whole := 0; ; {
		time.Sleep(10 * time.Millisecond) // A slow consumer.
		chunk, _, err := reader.Next(nil)
		require.NoError(t, err)
		if chunk.Shard == node.ShardOf(small) {
			return
		}
		if !chunk.More {
			whole++
		}
		require.Less(t, whole, 24)
	}
}

func TestResumesFromLastAck(t *testing.T) {
	t.Parallel()
	r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 1)
	dial := serve(t, node)
	conn := dial("c")
	for i := range 2 {
		node.write(r, app.Commit, didOf(0), 1)
		if m := until(t, conn, hasChanges); i == 0 {
			require.NoError(t, conn.WriteJSON(map[string]string{"ack": m.Cursor}))
		}
	}
	conn.Close()
	require.Eventually(t, func() bool {
		acks, _ := changelog.Acks(node.shards[0].View)
		return acks[1].At != 0
	}, time.Minute, time.Millisecond)
	changes := until(t, dial("c"), hasChanges).Changes
	require.Len(t, changes, 1)
	require.Equal(t, node.shards[0].State(didOf(0)).Rev, changes[0].Rev)
}

func TestAConsumerThatConnectsWhileAShardHasNoLeaderGetsTheOthers(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 8)
	dids := node.load(40, 1)
	healthy := slices.DeleteFunc(slices.Clone(dids), func(did string) bool { return node.ShardOf(did) < 6 })
	var ups []func()
	for shard := range 6 {
		ups = append(ups, node.takeDown(shard))
	}
	dial := serve(t, node)
	heard, cursor := hear(t, dial("c"), len(healthy))
	require.Equal(t, healthy, heard)

	conn := dial("c?cursor=" + cursor)
	node.write(rand.New(rand.NewPCG(1, 2)), app.Commit, healthy[0], 1)
	heard, _ = hear(t, conn, 1)
	require.Equal(t, healthy[:1], heard)
	for _, up := range ups {
		up()
	}
	heard, _ = hear(t, conn, len(dids)-len(healthy))
	require.ElementsMatch(t, dids, append(heard, healthy...))
}

func TestWorkersShareAConsumer(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 8)
	dids, dial := node.load(40, 1), serve(t, node)
	shareOf := func(part Part) []string {
		return slices.DeleteFunc(slices.Clone(dids), func(did string) bool { return !part.Has(node.ShardOf(did)) })
	}
	var cursors []string
	for n := 1; n <= 2; n++ {
		heard, cursor := hear(t, dial(fmt.Sprintf("c?part=%d/2", n)), len(shareOf(Part{n, 2})))
		require.Equal(t, shareOf(Part{n, 2}), heard)
		cursors = append(cursors, cursor)
	}
	require.Equal(t, "InvalidCursor", until(t, dial("c?part=1/2&cursor="+cursors[1]), hasError).Error)
	require.Equal(t, "InvalidCursor", until(t, dial("c?cursor="+cursors[1]), hasError).Error)

	// A part's cursor serves each of the smaller parts that make it up.
	for _, did := range dids {
		node.write(rand.New(rand.NewPCG(1, 2)), app.Commit, did, 3)
	}
	until(t, dial("c?part=4/4&cursor="+cursors[1]), func(m wireMessage) bool {
		for _, c := range m.Changes {
			require.Equal(t, []any{"commit", 3}, []any{c.Kind, node.ShardOf(c.DID) % 4})
		}
		return hasChanges(m)
	})
}

func TestStartingFromNowAndFilteringByDID(t *testing.T) {
	t.Parallel()
	r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 4)
	dids, dial := node.load(20, 1), serve(t, node)
	query := "dids=" + dids[7] + "," + dids[3]
	heard, _ := hear(t, dial("chosen?"+query), 2)
	require.Equal(t, []string{dids[3], dids[7]}, heard)

	now, both := dial("now?from=now"), dial("both?from=now&"+query+","+didOf(21))
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(node.shards, func(s *changelogtest.Shard) bool { all, _ := s.View.Consumers(); return len(all) < 3 })
	}, time.Minute, time.Millisecond)
	node.write(r, app.Commit, dids[0], 1)
	node.write(r, app.Snapshot, didOf(20), 1)
	heard, _ = hear(t, now, 2)
	require.Equal(t, []string{dids[0], didOf(20)}, heard)
	node.write(r, app.Commit, dids[3], 1)
	changes := until(t, both, hasChanges).Changes
	require.Equal(t, []any{1, "commit", dids[3]}, []any{len(changes), changes[0].Kind, changes[0].DID})
	node.write(r, app.Snapshot, didOf(21), 1)
	heard, _ = hear(t, both, 1)
	require.Equal(t, []string{didOf(21)}, heard)
}

func TestHistoryAloneEndsWithTheCursorThatGoesOn(t *testing.T) {
	t.Parallel()
	r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 8)
	dids, service := node.load(6, 2000), NewService(node)
	sub, err := service.Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}, HistoryOnly: true})
	require.NoError(t, err)
	defer sub.Close()
	reader, revs := Read(sub, passOn), map[string]atp.Rev{}
	for chunk, _, err := reader.Next(nil); !errors.Is(err, io.EOF); chunk, _, err = reader.Next(nil) {
		require.NoError(t, err)
		for _, item := range chunk.Value {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(t, err)
			require.Equal(t, app.Snapshot, part.Kind)
			revs[part.DID] = part.Rev
			node.write(r, app.Commit, part.DID, 1)
		}
	}
	require.Len(t, revs, len(dids))
	until(t, serve(t, node)("c?cursor="+string(service.Scope("c", Part{}).AppendCursor(nil, reader.Cursor()))), func(m wireMessage) bool {
		for _, c := range m.Changes {
			require.Equal(t, revs[c.DID], c.Since)
			revs[c.DID] = c.Rev
		}
		return !slices.ContainsFunc(dids, func(did string) bool { return revs[did] != node.of(did).State(did).Rev })
	})
}

func TestAConsumerThatStopsReadingHoldsLittleAndIsCharged(t *testing.T) {
	t.Parallel()
	t.Run("after a chunk", func(t *testing.T) {
		stopReading(t, laneBytes, func(sub *Subscription) { _, _, _ = Read(sub, passOn).Next(nil) })
	})
	t.Run("before any", func(t *testing.T) { stopReading(t, laneBytes+awayBytes, func(sub *Subscription) { readAhead(sub) }) })
}

func stopReading(t *testing.T, idleBytes int64, begin func(*Subscription)) {
	r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 64)
	// Every shard has a page to send, since an empty page holds its turn too, and no memory.
	for i, written := 0, map[int]bool{}; len(written) < node.Shards(); i++ {
		if shard := node.ShardOf(didOf(i)); !written[shard] {
			written[shard] = true
			node.write(r, app.Commit, didOf(i), 600)
		}
	}
	stall := func(pool *memory.Pool) *Subscription {
		sub, err := NewService(node).Open(memory.WithClaim(t.Context(), pool.Open()), Options{Spec: Spec{Detail: changelog.Full}})
		require.NoError(t, err)
		t.Cleanup(sub.Close)
		begin(sub)
		return sub
	}
	roomy, tight := memory.NewPool(1<<30), memory.NewPool(65*laneBytes)
	stall(roomy)
	refused := stall(tight) // It has room for no page.
	<-refused.Context().Done()
	require.Positive(t, tight.Stats().Refused)
	require.Eventually(t, func() bool { return roomy.Stats().Held > 64*idleBytes }, time.Minute, time.Millisecond)
	require.Less(t, roomy.Stats().Held, int64(3*turns*memoryPerByte*pageBytes))
}

func TestErrorsAreExplicit(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 2)
	dial, scope := serve(t, node), NewService(node).Scope("c", Part{})
	early := Cursor{{Log: 1}, {Log: 1}}
	require.Equal(t, "UnknownConsumer", until(t, dial("c?cursor="+string(scope.AppendCursor(nil, early))), hasError).Error)
	cursor := until(t, dial("c"), hasCursor).Cursor // An idle feed still sends messages.
	other := scope
	other.Cluster = "old"
	format1 := func(owner string) string {
		return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32([]byte{1, 1}, sum(owner, []byte{1, 1})))
	}

	for request, want := range map[string]string{
		"c?detail=ops":           "ConsumerDiffers",
		"c?dids=did:web:a.test":  "ConsumerDiffers",
		"c?detail=all":           "InvalidRequest",
		"c?collection=a.b.c":     "InvalidRequest",
		"c?collections=post":     "InvalidRequest",
		"c?dids=alice":           "InvalidRequest",
		"c?part=0/2":             "InvalidRequest",
		"c?part=1/3":             "InvalidRequest",
		"c?from=then":            "InvalidRequest",
		"other?from=ack":         "UnknownConsumer",
		"c?replace=yes":          "InvalidRequest",
		"a%20b":                  "InvalidRequest",
		"other?cursor=" + cursor: "InvalidCursor",
		"c?cursor=" + cursor[1:]: "InvalidCursor",
		"c?cursor=undefined":     "InvalidCursor",
		"c?cursor=" + string(other.AppendCursor(nil, early)): "InvalidCursor",
		"c?cursor=" + string(scope.AppendCursor(nil, early)): "CursorLapsed",
		"c?cursor=" + format1("old/c"):                       "InvalidCursor",
		"c?cursor=" + format1("id/c"):                        "CursorLapsed",
	} {
		require.Equal(t, want, until(t, dial(request), hasError).Error, request)
	}

	blank := string(other.AppendCursor(nil, make(Cursor, 2))) // It was given out before any shard had answered.
	require.Equal(t, "InvalidCursor", until(t, dial("c?cursor="+blank), hasError).Error)

	conn := dial("c?from=ack")
	require.NoError(t, conn.WriteJSON(map[string]string{"ack": "x"}))
	require.Equal(t, "InvalidCursor", until(t, conn, hasError).Error)

	conn = dial("c")
	node.with(func() { node.unready = errors.New("cut off") })
	require.Equal(t, "Unavailable", until(t, conn, hasError).Error)
}

func TestDetailAndFilter(t *testing.T) {
	good, bad := atp.Record("\xa1\x61a\x01"), atp.Record("\xff")
	rawCID := atp.SumCID(atp.CodecRaw, bad)
	ops := []atp.Op{
		{Action: atp.Create, Path: "a.b.c/1", CID: rawCID, Record: bad},
		{Action: atp.Delete, Path: "a.b.d/\"", Prev: atp.SumCID(atp.CodecCBOR, good), Old: good},
	}
	shard, from := newMemNode(t, 1).shards[0], changelog.Position{Log: 1}
	render := func(kind app.Kind, detail string, collections ...string) string {
		spec, err := NewSpec(detail, collections, nil)
		require.NoError(t, err)
		shard.Log(&app.Change{Kind: kind, DID: "did:web:a", Rev: 1, Status: "deleted", Ops: slices.Values(ops)})
		page, err := shard.Read(changelog.Request{Filter: spec, From: from, MaxBytes: pageBytes})
		require.NoError(t, err)
		buf, err := renderChunk(0, page.Items)
		require.NoError(t, err)
		from = page.Next
		_, out, _ := strings.Cut(string(*buf), fmt.Sprintf(`"did":"did:web:a","time_us":%d,"rev":"2222222222223","status":"deleted"`, from.Log))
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
	node := newMemNode(t, 1)
	node.write(rand.New(rand.NewPCG(1, 2)), app.Commit, didOf(0), 1)
	read := func(detail changelog.Detail) []byte {
		page, err := node.shards[0].Read(changelog.Request{Filter: Spec{Detail: detail}, MaxBytes: pageBytes})
		require.NoError(t, err)
		return page.Items[0].Data
	}
	item, headBytes := read(changelog.Full), len(read(changelog.Heads))
	for n := range len(item) {
		_, err := renderChunk(0, []changelog.Item{{Data: item[:n]}})
		require.Equal(t, n != headBytes, err != nil, "cut at %d", n)
	}
}
