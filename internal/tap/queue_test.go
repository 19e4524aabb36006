package tap

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/store"
)

const alice = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"

type wireEvent struct {
	ID     uint64
	Record *struct {
		Live                                    bool
		DID, Rev, Collection, RKey, Action, CID string
	}
	Identity *struct{ DID, Handle, Status string }
	text     string
}

// rig is a hub without the engine: logs in memory, and a clock that the test moves.
type rig struct {
	t         testing.TB
	shard     *changelogtest.Shard // encodes the changes
	logged    changelog.Position
	logs      [][]changelog.Item
	next      []int    // by shard, the item to read
	ends      []uint64 // by shard, the slot after its log
	filter    collections.Filter
	handles   *handles.Checker
	queue     *queue
	ledger    *ledger
	fetch     func() // adds to the logs what a shard has logged by itself
	renderers []*renderer
	handled   map[int]*handled // by the queue before, if it stopped for shed events
	claims    []*uncheckedHandle
	stored    storedChecks
	client    *client
	now       time.Time
}

// oldLedger is that of a cluster at version 7.
func oldLedger() *ledger {
	return &ledger{stores: func() bool { return false }, shardOf: func(string) int { return 0 }, doubts: map[int][]doubt{}}
}

func newRig(t testing.TB, shards int, filter ...string) *rig {
	r := &rig{t: t, logs: make([][]changelog.Item, shards), ends: make([]uint64, shards), filter: filter, handles: newChecker(handles.Config{})}
	r.shard, r.logged = changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{}), changelog.Position{Log: 1, Slot: 1}
	r.stored = storedChecks{map[uint64]store.HandleCheck{}, map[string]string{}, func() bool { return false }}
	r.ledger = oldLedger()
	r.now = time.Unix(0, 0)
	r.restart(make([]uint64, shards))
	return r
}

// restart goes back to the start of the change that has each slot.
func (r *rig) restart(from []uint64) {
	r.handled = map[int]*handled{}
	for shard := range from {
		if r.queue != nil && r.queue.owes() {
			r.handled[shard] = r.queue.handled(shard)
		}
	}
	former := r.queue
	r.queue, r.renderers, r.next, r.claims, r.client = newQueue(len(from), r.ledger), nil, nil, nil, new(client)
	r.queue.now = func() time.Time { return r.now }
	if len(r.handled) > 0 {
		r.queue.inheritDoubts(former)
	}
	for shard, slot := range from {
		log := r.logs[shard]
		next := sort.Search(len(log), func(i int) bool { return log[i].Slot >= slot })
		for next > 0 && log[next-1].More {
			next--
		}
		r.next = append(r.next, next)
		r.renderers = append(r.renderers, &renderer{shard: shard, shards: len(from), filter: r.filter, handles: r.handles})
	}
}

func (r *rig) append(shard int, c app.Change, ops ...atp.Op) {
	slices.SortFunc(ops, func(a, b atp.Op) int { return strings.Compare(a.Path, b.Path) })
	c.Ops, c.Active = slices.Values(ops), c.Status == ""
	kind := c.Kind
	if kind == app.Snapshot && c.Since == 0 {
		c.Kind = app.Commit // so that it is logged with its ops
	}
	r.shard.Log(&c)
	page, err := r.shard.Read(changelog.Request{Filter: changelog.Filter{Detail: changelog.New}, From: r.logged, MaxBytes: 1 << 30})
	require.NoError(r.t, err)
	for _, item := range page.Items {
		item.Data[0] = byte(kind)
	}
	r.logs[shard], r.ends[shard], r.logged = append(r.logs[shard], page.Items...), page.Next.Slot, page.Next
}

// read gives the queue up to n more items of a shard.
func (r *rig) read(shard, n int) {
	items := r.logs[shard][r.next[shard]:]
	n = min(n, len(items))
	p, err := r.renderers[shard].render(items[:n])
	require.NoError(r.t, err)
	if r.next[shard], p.end = r.next[shard]+n, r.ends[shard]; n < len(items) {
		p.end = items[n].Slot
	}
	p.handled = r.handled[shard]
	r.claims = append(r.claims, p.claims...)
	r.queue.add(shard, p)
}

func (r *rig) take(c *client) (events []wireEvent) {
	for b := r.queue.take(c, nil, r.now); len(b) > 0; {
		require.Equal(r.t, byte(0x81), b[0])
		n, rest := int(b[1]), b[2:]
		switch n {
		case 126:
			n, rest = int(binary.BigEndian.Uint16(rest)), rest[2:]
		case 127:
			n, rest = int(binary.BigEndian.Uint64(rest)), rest[8:]
		}
		e := wireEvent{text: string(rest[:n])}
		require.NoError(r.t, json.Unmarshal(rest[:n], &e))
		events, b = append(events, e), rest[n:]
	}
	return events
}

// drain reads shard 0, and takes and acks until nothing more comes.
func (r *rig) drain() (all []wireEvent) {
	r.read(0, 1<<30)
	for events := r.take(r.client); len(events) > 0; events = r.take(r.client) {
		for _, e := range events {
			r.queue.ack([]uint64{e.ID})
		}
		all = append(all, events...)
	}
	return all
}

func put(t testing.TB, action atp.Action, path string, value map[string]any) atp.Op {
	record, err := cbor.Marshal(value)
	require.NoError(t, err)
	return atp.Op{Action: action, Path: path, Record: record, CID: atp.SumCID(atp.CodecCBOR, record)}
}

func TestEventsHaveTapsShape(t *testing.T) {
	r := newRig(t, 1, "app.bsky.*")
	post, float := put(t, atp.Create, "app.bsky.feed.post/a", map[string]any{"n": 1}), put(t, atp.Update, "app.bsky.feed.post/b", map[string]any{"n": 1.5})
	r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Rev: 1}, post, put(t, atp.Create, "com.example.note/a", map[string]any{}))
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, float)
	gone := atp.Op{Action: atp.Delete, Path: post.Path, Prev: post.CID, Old: post.Record}
	r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Since: 2, Rev: 3}, gone)
	r.append(0, app.Change{Kind: app.Status, DID: alice, Since: 3, Rev: 3, Status: "throttled"})
	r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 3, Rev: 3, Status: "untracked"}, gone)
	r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 3, Rev: 3, Status: "deleted"}, gone)

	identity := `"type":"identity","identity":{"did":"` + alice + `","handle":"handle.invalid","is_active":%v,"status":%q}}`
	record := `"type":"record","record":{"live":%v,"did":"` + alice + `","rev":"222222222222%c","collection":"app.bsky.feed.post",%s}}`
	var got []string
	for _, e := range r.drain() {
		_, rest, _ := strings.Cut(e.text, ",")
		got = append(got, rest)
	}
	require.Equal(t, []string{
		fmt.Sprintf(identity, true, "active"),
		fmt.Sprintf(record, false, '3', `"rkey":"a","action":"create","cid":"`+post.CID.String()+`","record":{"n":1}`),
		fmt.Sprintf(record, true, '4', `"rkey":"b","action":"update","cid":"`+float.CID.String()+`","record_cbor":"oWFu+z/4AAAAAAAA","record":{"n":1.5}`),
		fmt.Sprintf(record, false, '5', `"rkey":"a","action":"delete"`),
		fmt.Sprintf(identity, false, "deactivated"),
		fmt.Sprintf(identity, false, "deleted"),
	}, got)
}

func TestAnEventWithoutAnAckHoldsOnlyItsRepoAndComesAgain(t *testing.T) {
	r := newRig(t, 1)
	for rev, did := range []string{alice, alice, "did:web:example.com"} {
		r.append(0, app.Change{Kind: app.Commit, DID: did, Since: 1, Rev: atp.Rev(rev + 2)}, put(t, atp.Create, "a.b.c/d", map[string]any{}))
	}
	r.read(0, 3)
	first := r.take(r.client)
	require.Len(t, first, 2)
	held := r.queue.repoQueues[alice].waiting[0].first
	r.queue.ack([]uint64{first[1].ID, first[1].ID, held, 0, 1 << 52}) // Repeated, unsent and unknown ids change nothing.

	acked, late := r.queue.sweep(r.now)
	require.Equal(t, []uint64{1}, acked)
	require.Empty(t, late)
	require.Empty(t, r.take(r.client))
	_, late = r.queue.sweep(r.now.Add(time.Second))
	require.Equal(t, alice, late)
	require.Equal(t, first[:1], r.take(new(client)))

	r.queue.ack([]uint64{first[0].ID})
	require.Equal(t, held, r.drain()[0].ID)
	acked, _ = r.queue.sweep(r.now)
	require.Equal(t, r.ends, acked)
}

func TestAnEventWithoutAnAckCostsNoMoreMemoryAsItsShardGoesOn(t *testing.T) {
	var ps places
	const last = 10 * maxPlaces
	for slot := range uint64(last) {
		ps.add(changelog.Position{Log: 1, Slot: slot + 1})
		require.LessOrEqual(t, len(ps.list), maxPlaces)
	}
	require.EqualValues(t, 1, ps.before(1, unpinned).Slot)
	require.LessOrEqual(t, ps.before(last/2, unpinned).Slot, uint64(last/2))
	require.EqualValues(t, last, ps.before(last, unpinned).Slot)
}

// A shard's events wait in one bounded window, which a repo can fill behind an event that the app never acks.
func TestARepoThatIsNeverAckedLeavesRoomForTheOthers(t *testing.T) {
	r := newRig(t, 64)
	rev := atp.Rev(1)
	fill := func() {
		for range 10 {
			r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: rev, Rev: rev + 1}, put(t, atp.Update, "a.b.c/d", map[string]any{"text": strings.Repeat("x", 500_000)}))
			rev++
		}
		r.read(0, 1<<30)
	}
	fill()
	first := r.take(r.client)
	require.Len(t, first, 1)
	r.queue.sweep(r.now.Add(time.Second))
	require.Equal(t, first, r.take(r.client))
	fill()
	require.True(t, r.queue.hasRoomLocked(&r.queue.windows[0]), "the shard is read no further")
	r.append(0, app.Change{Kind: app.Commit, DID: "did:web:bob.test", Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/d", map[string]any{}))
	require.Len(t, r.drain(), 1)
	require.False(t, r.queue.owes())

	r.queue.ack([]uint64{first[0].ID})
	require.Empty(t, r.take(r.client))
	require.True(t, r.queue.owes())
	r.restart(r.saved())
	all := r.drain()
	require.Equal(t, 19, len(all), "all that was shed, and nothing that was acked")
}

func TestReadingStopsAheadOfTheClients(t *testing.T) {
	r := newRig(t, 1)
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/d", map[string]any{"text": strings.Repeat("x", readyBytes)}))
	r.read(0, 1)
	require.False(t, r.queue.hasRoomLocked(&r.queue.windows[0]))
	resumed := make(chan struct{})
	go func() { r.queue.awaitRoom(t.Context(), 0); close(resumed) }()
	require.Len(t, r.take(r.client), 1)
	<-resumed
}

// history appends random changes, and returns the records that they leave.
func (r *rig) history(rng *rand.Rand) map[string]string {
	truth, revs := map[string]string{}, map[int]atp.Rev{}
	for range 60 {
		repo := rng.IntN(5)
		c := app.Change{Kind: app.Commit, DID: fmt.Sprintf("did:web:%d.example.com", repo), Since: revs[repo], Rev: revs[repo] + 1}
		size, text := 3, 10
		if revs[repo]++; rng.IntN(4) == 0 {
			c.Kind, size, text = app.Snapshot, 12, rng.IntN(2)*15_000 // Some take several items.
		}
		var ops []atp.Op
		for _, key := range rng.Perm(12)[:rng.IntN(size)] {
			op := put(r.t, atp.Create, fmt.Sprintf("a.b.c/%d", key), map[string]any{"text": fmt.Sprint(strings.Repeat("x", text), rng.Int())})
			if truth[c.DID+op.Path] = op.CID.String(); rng.IntN(3) == 0 {
				delete(truth, c.DID+op.Path)
				op = atp.Op{Action: atp.Delete, Path: op.Path}
			}
			ops = append(ops, op)
		}
		r.append(repo%len(r.logs), c, ops...)
	}
	return truth
}

// Three clients handle events in any order, and fail, leave and lose the hub.
func TestOrderAndIDsSurviveAnyFailure(t *testing.T) {
	for seed := range uint64(60) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, 3)
		truth := r.history(rng)
		var (
			clients  = []*client{{}, {}, {}}
			saved    = make([]uint64, 3)
			inFlight = map[uint64]wireEvent{}
			texts    = map[uint64]string{}
			state    = map[string]string{}
		)
		finished := func(shard int) bool { return saved[shard] == r.ends[shard] }
		for step := 0; !finished(0) || !finished(1) || !finished(2); step++ {
			require.Less(t, step, 100_000, "seed %d is stuck", seed)
			if seed >= 30 {
				r.queue.windowBytes = 1000
			}
			if r.queue.owes() {
				saved, _ = r.sweep(time.Time{})
				r.restart(saved)
				clear(inFlight)
			}
			switch n, i := rng.IntN(200), rng.IntN(3); {
			case n < 30:
				r.read(i, rng.IntN(4))
			case n < 80:
				for _, e := range r.take(clients[i]) {
					if text, seen := texts[e.ID]; seen && text != e.text {
						t.Fatalf("seed %d: id %d names two events", seed, e.ID)
					}
					for _, other := range inFlight {
						if a, b := e.Record, other.Record; a != nil && b != nil && a.DID == b.DID && e.ID != other.ID && (a.Live || b.Live || a.Rev != b.Rev) {
							t.Fatalf("seed %d: %d and %d are in flight together", seed, e.ID, other.ID)
						}
					}
					texts[e.ID], inFlight[e.ID] = e.text, e
				}
			case n < 185 && len(inFlight) > 0:
				id := slices.Sorted(maps.Keys(inFlight))[rng.IntN(len(inFlight))]
				if e := inFlight[id].Record; e != nil && e.Action == "delete" {
					delete(state, e.DID+e.Collection+"/"+e.RKey)
				} else if e != nil {
					state[e.DID+e.Collection+"/"+e.RKey] = e.CID
				}
				delete(inFlight, id)
				r.queue.ack([]uint64{id})
			case n < 195:
				r.now = r.now.Add(time.Second)
				if seed >= 30 && rng.IntN(4) == 0 { // Events time out, and others are shed.
					r.now = r.now.Add(5 * time.Second)
				}
				saved, _ = r.sweep(r.now.Add(-5 * time.Second))
			case n < 199:
				r.queue.leave(clients[i])
				clients[i] = new(client)
			default:
				r.restart(saved)
				clear(inFlight)
			}
		}
		require.Equal(t, truth, state, "seed %d", seed)
		require.Empty(t, r.queue.repoQueues)
		require.Zero(t, r.queue.unacked)
		for shard := range r.queue.windows {
			require.Zero(t, r.queue.windows[shard].held+r.queue.windows[shard].ready)
		}
	}
}

func TestAnEventOnWhichEveryClientDisconnectsLeavesRoomForTheOthers(t *testing.T) {
	r := newRig(t, 64)
	for rev := range atp.Rev(10) {
		r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: rev + 1, Rev: rev + 2}, put(t, atp.Update, "a.b.c/d", map[string]any{"text": strings.Repeat("x", 500_000)}))
	}
	r.read(0, 1<<30)
	for second := 1; second <= 61; second++ {
		require.False(t, r.queue.hasRoomLocked(&r.queue.windows[0]), "events were shed before the timeout")
		c := &client{reports: true}
		require.Len(t, r.take(c), 1)
		r.queue.leave(c)
		r.now = r.now.Add(time.Second)
		r.queue.sweep(r.now.Add(-time.Minute))
	}
	require.Len(t, r.take(r.client), 1)
	require.True(t, r.queue.hasRoomLocked(&r.queue.windows[0]), "the shard is read no further")
}

func TestParseAck(t *testing.T) {
	for text, want := range map[string]uint64{
		`{"type":"ack","id":7}`: 7, "{\"type\":\"ack\",\"id\":8}\n": 8, `{ "id": 9, "type": "ack", "x": 1 }`: 9,
		`{"type":"ack","id":-1}`: 0, `{"type":"nack","id":7}`: 0, `7`: 0, ``: 0,
	} {
		id, ok := parseAck([]byte(text))
		require.Equal(t, want != 0, ok, text)
		require.True(t, !ok || id == want, text)
	}
}

func TestFailedEventsOfABackfillLeaveRoomForTheOthers(t *testing.T) {
	const records = 8000
	for name, c := range map[string]struct {
		oneIn  uint64
		handle string
	}{
		"some fail": {oneIn: 50},
		"all fail":  {oneIn: 1},
		"one fails, and the rest wait behind the handle": {oneIn: records, handle: "alice.example.com"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 64)
			r.queue.windowBytes = 1 << 20
			var ops []atp.Op
			for i := range records {
				ops = append(ops, put(t, atp.Create, fmt.Sprintf("a.b.c/%05d", i), map[string]any{"text": strings.Repeat("x", 200)}))
			}
			r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Rev: 1, Handle: c.handle}, ops...)
			r.append(0, app.Change{Kind: app.Commit, DID: "did:web:bob.test", Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/d", map[string]any{}))
			handled, saved := map[string]bool{}, []uint64(nil)
			run := func(failing bool, until func() bool) {
				for round := 0; !until(); round++ {
					require.Less(t, round, 200, "the shard is read no further")
					if r.queue.owes() {
						r.restart(saved)
					} else if !r.queue.fullLocked(&r.queue.windows[0]) {
						r.read(0, 1)
					}
					for ; len(r.claims) > 0; r.claims = r.claims[1:] {
						r.queue.decide(r.claims[0], true)
					}
					for events := r.take(r.client); len(events) > 0; events = r.take(r.client) {
						for _, e := range events {
							if e.Record != nil {
								if key, err := strconv.ParseUint(e.Record.RKey, 10, 64); failing && err == nil && key%c.oneIn == 0 {
									continue
								}
								handled[e.Record.RKey] = true
							}
							r.queue.ack([]uint64{e.ID})
						}
					}
					saved, _ = r.sweep(r.now.Add(time.Second))
				}
			}
			run(true, func() bool { return handled["d"] })
			if c.oneIn == 50 {
				require.Len(t, handled, 1+records-records/50)
			}
			run(false, func() bool { return len(handled) == 1+records })
		})
	}
}

func TestManyReposWithoutAnAckLeaveRoomForTheOthers(t *testing.T) {
	r := newRig(t, 64)
	r.queue.windowBytes = 100_000
	for repo := range 300 {
		r.append(0, app.Change{Kind: app.Commit, DID: fmt.Sprintf("did:web:%d.test", repo), Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/d", map[string]any{"text": strings.Repeat("x", 200)}))
	}
	r.read(0, 1<<30)
	for range 3 {
		r.take(r.client)
		r.queue.sweep(r.now.Add(time.Second))
	}
	require.False(t, r.queue.fullLocked(&r.queue.windows[0]), "the shard is read no further")
}
