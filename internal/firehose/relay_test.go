package firehose

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sort"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/sim/wire"
)

const (
	testShards = 4
	// patience catches hangs. No test needs more than a small part of it.
	patience = time.Minute
)

// A test DID ends in its shard's digit.
func testShardOf(did []byte) int { return int(did[len(did)-1]-'0') % testShards }

func message(kind string, fields byte) []byte {
	b := wire.AppendField([]byte{wire.Map | 2}, "t", kind)
	return append(wire.AppendText(b, "op"), 1, wire.Map|fields)
}

func commitFrame(seq atp.Seq, did string, at time.Time, size int) []byte {
	b := wire.AppendHead(wire.AppendText(message("#commit", 4), "seq"), wire.Uint, uint64(seq))
	b = wire.AppendField(b, "repo", did)
	b = wire.AppendField(b, "time", at.UTC().Format(time.RFC3339Nano))
	return wire.AppendBytes(wire.AppendText(b, "blocks"), make([]byte, size))
}

type event struct {
	seq   atp.Seq // where the relay files it, whatever data says
	shard int     // -1 if no shard should get it
	data  []byte  // nil breaks the connection's framing
}

// relay is a fake whose cursor rules can be those of the spec, the reference
// PDS or the reference relay (the default).
type relay struct {
	outrunBelow int // a replay from before this event is dropped, and the window moves past it
	*httptest.Server

	mu      sync.Mutex
	changed *sync.Cond
	log     []event
	oldest  int // index of the start of the replay window
	seq     atp.Seq
	name    string // goes into DIDs, so that a swapped relay's frames differ
	size    int
	age     time.Duration

	inclusive, notices bool
	down               bool                                     // refuses every connection
	noReplays          bool                                     // refuses those with a cursor
	mute               bool                                     // accepts them and sends nothing
	deaf               bool                                     // does not answer pings either
	refusal            func(http.ResponseWriter, *http.Request) // if set, answers a cursor from before the window
	servesWindow       bool                                     // but not cursor 0
	turnedAway         int
	conns              map[*relayConn]bool
}

type relayConn struct {
	ws           *websocket.Conn
	next         int
	closed, mute bool
}

func newRelay(t testing.TB) *relay {
	r := &relay{name: "a", conns: map[*relayConn]bool{}}
	r.changed = sync.NewCond(&r.mu)
	r.Server = httptest.NewServer(r)
	t.Cleanup(func() {
		r.do(r.disconnect)
		r.Close()
	})
	return r
}

func (r *relay) do(fn func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fn()
	r.changed.Broadcast()
}

// These three need the lock: call them through do.

func (r *relay) disconnect() {
	for c := range r.conns {
		c.closed = true
		c.ws.Close()
	}
}

func (r *relay) renumber(name string, after atp.Seq) {
	r.disconnect()
	r.log, r.oldest, r.seq, r.name = nil, 0, after, name
}

func (r *relay) add(n int) {
	for range n {
		r.addTo(len(r.log) % testShards)
	}
}

func (r *relay) addTo(shard int) {
	r.seq++
	r.log = append(r.log, event{r.seq, shard, r.frame(r.seq, shard)})
}

func (r *relay) frame(seq atp.Seq, shard int) []byte {
	return commitFrame(seq, fmt.Sprintf("did:web:%s.%d", r.name, shard), time.Now().Add(-r.age), r.size)
}

func (r *relay) emit(n int) { r.do(func() { r.add(n) }) }

func (r *relay) head() (seq atp.Seq) {
	r.do(func() { seq = r.seq })
	return seq
}

// seqs returns the shard's events after a cursor.
func (r *relay) seqs(shard int, after atp.Seq) (seqs []atp.Seq) {
	r.do(func() {
		for _, e := range r.log {
			if e.shard == shard && e.seq > after {
				seqs = append(seqs, e.seq)
			}
		}
	})
	return seqs
}

func (r *relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	number, err := strconv.Atoi(req.URL.Query().Get("cursor"))
	cursor, replay := atp.Seq(number), err == nil
	if r.down || replay && r.noReplays || req.URL.Path != streamPath {
		r.turnedAway++
		http.Error(w, "<html>down</html>", http.StatusServiceUnavailable)
		return
	}
	if r.refusal != nil && replay && (cursor > 0 || !r.servesWindow) && cursor < r.log[r.oldest-1].seq {
		r.mu.Unlock()
		defer r.mu.Lock()
		r.refusal(w, req)
		return
	}
	ws, err := new(websocket.Upgrader).Upgrade(w, req, nil)
	if err != nil {
		return
	}
	defer ws.Close()
	c := &relayConn{ws: ws, next: len(r.log), mute: r.mute}
	r.conns[c] = true
	defer delete(r.conns, c)
	if !r.deaf {
		go func() {
			_, _, _ = ws.ReadMessage() // Answers pings until the client leaves.
			r.do(func() { c.closed = true })
		}()
	}
	if replay {
		c.next = sort.Search(len(r.log), func(i int) bool { return r.log[i].seq > cursor || r.inclusive && r.log[i].seq == cursor })
		if r.notices && cursor > r.seq {
			_ = ws.WriteMessage(websocket.BinaryMessage, wire.AppendField([]byte("\xa1\x62op\x20\xa1"), "error", "FutureCursor"))
			return
		}
		if r.notices && cursor > 0 && c.next < r.oldest {
			_ = ws.WriteMessage(websocket.BinaryMessage, wire.AppendField(message("#info", 1), "name", "OutdatedCursor"))
		}
		if c.next = max(c.next, r.oldest); c.next < r.outrunBelow {
			r.oldest = c.next + 10
			_ = send(ws, r.log[c.next:c.next+5])
			return
		}
	}
	for err == nil && !c.closed {
		if c.mute || c.next == len(r.log) {
			r.changed.Wait()
			continue
		}
		events := r.log[c.next:]
		c.next = len(r.log)
		r.mu.Unlock()
		err = send(ws, events)
		r.mu.Lock()
	}
}

func send(ws *websocket.Conn, events []event) (err error) {
	for i := 0; i < len(events) && err == nil; i++ {
		if events[i].data == nil {
			_, err = ws.NetConn().Write([]byte{0xff, 0})
		} else {
			err = ws.WriteMessage(websocket.BinaryMessage, events[i].data)
		}
	}
	return err
}

const ms, never = time.Millisecond, time.Hour

// testTiming makes housekeeping quick, but never suspects a relay or a reader
// for being slow unless the test shortens that delay.
var testTiming = timing{
	tick: 2 * ms, gather: ms / 10, progress: 10 * ms, retry: ms, maxRetry: 5 * ms, slice: 10 * ms, report: 5 * ms,
	settle: never, quiet: never, maxQuiet: never, ping: never, dead: never, giveUp: never, refused: never, junk: never, unserved: never,
	outage: never,
}

func startSource(t testing.TB, r *relay, adjust ...func(*Source)) *Source {
	s := New(Config{URL: r.URL, Shards: testShards, ShardOf: testShardOf})
	s.time = testTiming
	for _, fn := range adjust {
		fn(s)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { s.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		wg.Wait()
	})
	<-s.dialed
	return s
}

func await(t testing.TB, s *Source, what string, done func(Status) bool) {
	t.Helper()
	require.Eventually(t, func() bool { return done(s.Status()) }, patience, time.Millisecond, what)
}

func awaitHead(t testing.TB, s *Source, r *relay) {
	t.Helper()
	head := r.head()
	await(t, s, "the live connection reads everything", func(st Status) bool { return st.Seq == head })
}

// leader reads a subscription and checks the promises about Through.
type leader struct {
	t       testing.TB
	sub     batches
	shard   int
	status  func() Status
	seqs    []atp.Seq
	through atp.Seq
	losses  int
}

func lead(t testing.TB, s *Source, shard int, after atp.Seq) *leader {
	return &leader{t: t, sub: s.Subscribe(shard, after, 0), shard: shard, status: s.Status, through: after}
}

func (l *leader) local() *Subscription { return l.sub.(*Subscription) }

func (l *leader) next() {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	b, err := l.sub.Next(ctx)
	require.NoError(l.t, err, "shard %d is at %d; %+v", l.shard, l.through, l.status())
	require.Positive(l.t, b.Through)
	if b.Lost {
		l.losses++
	} else {
		require.GreaterOrEqual(l.t, b.Through, l.through, "Through fell without Lost")
	}
	l.through = b.Through
	for _, f := range b.Frames {
		l.seqs = append(l.seqs, f.Seq)
	}
}

// reach reads until Through is exactly seq.
func (l *leader) reach(seq atp.Seq) *leader {
	l.t.Helper()
	for l.through != seq {
		l.next()
	}
	return l
}

// awaitLoss reads until a loss is reported.
func (l *leader) awaitLoss() *leader {
	l.t.Helper()
	for l.losses == 0 {
		l.next()
	}
	return l
}

// requireExact reads to the relay's head, and wants each frame after the cursor once, in order, with no loss.
func (l *leader) requireExact(r *relay, after atp.Seq) {
	l.t.Helper()
	l.reach(r.head())
	require.Equal(l.t, r.seqs(l.shard, after), l.seqs)
	require.Zero(l.t, l.losses, l.status().LastLoss)
}
