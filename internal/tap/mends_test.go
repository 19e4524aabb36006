package tap

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// mirror is a rig whose one shard has the records, the consumer and its doubts.
type mirror struct {
	*rig
	consumer store.Consumer
	stores   bool
	version  int // of the last record
}

func newMirror(t testing.TB, stores bool) *mirror {
	m := &mirror{rig: newRig(t, 1), stores: stores}
	opened, err := m.shard.Open(changelog.Opening{Name: Consumer, Numbered: true, FromNow: true, Narrow: true})
	require.NoError(t, err)
	m.consumer, m.logged, m.now, m.fetch = opened.Consumer, opened.From, time.Now(), m.readShard
	m.ledger.stores = func() bool { return m.stores }
	m.ledger.put = func(_ context.Context, _ int, d []store.Doubt) (more bool, err error) {
		m.shard.Update(func(u changelog.Update, cs *changelog.Consumers) {
			u.Now = m.now
			more, err = cs.Doubt(u, d)
		})
		return more, err
	}
	return m
}

// eachVersion runs a test with shards that store doubts, and with those of version 7.
func eachVersion(t *testing.T, test func(t *testing.T, stores bool)) {
	t.Run("stored", func(t *testing.T) { test(t, true) })
	t.Run("version 7", func(t *testing.T) { test(t, false) })
}

func (m *mirror) readShard() {
	for atEnd, path := false, ""; !atEnd; {
		page, err := m.shard.Read(changelog.Request{Consumer: m.consumer, Numbered: true, NoDeletes: true, Filter: changelog.Filter{Detail: changelog.New}, From: m.logged, Path: path, MaxBytes: 1})
		require.NoError(m.t, err)
		m.logs[0], m.ends[0], m.logged, atEnd, path = append(m.logs[0], page.Items...), page.Next.Slot, page.Next, page.AtEnd, page.Path
	}
}

// do makes a change for each step, such as "create a", "takendown" or "deleted".
func (m *mirror) do(did string, steps ...string) {
	for _, step := range steps {
		action, key, _ := strings.Cut(step, " ")
		setStatus := func(status string) {
			m.shard.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = status })
		}
		switch records := m.shard.Records(did); {
		case action == actor.Deleted || action == actor.Erased:
			setStatus(action)
			m.shard.Change(app.Purge, did, nil)
		case key == "":
			setStatus(strings.TrimPrefix(action, "active"))
			m.shard.Change(app.Status, did, nil)
		default:
			if m.version++; action == "delete" {
				delete(records, "a.b.c/"+key)
			} else {
				records["a.b.c/"+key] = string(put(m.t, atp.Create, "", map[string]any{"n": m.version}).Record)
			}
			if state := m.shard.State(did); !state.Loaded() {
				setStatus("")
			}
			m.shard.Change(app.Commit, did, records)
		}
	}
	m.readShard()
}

func (e wireEvent) brief() string {
	if e.Record == nil {
		return e.Identity.Status
	}
	return e.Record.Action + " " + e.Record.RKey
}

// after lets time pass, and returns what then comes.
func (r *rig) after(d time.Duration) (got []string) {
	r.saved()
	r.now = r.now.Add(d)
	r.saved()
	for _, e := range r.drain() {
		got = append(got, e.brief())
	}
	return got
}

// saved stores all that the hub would, and returns the saved position.
func (r *rig) saved() []uint64 {
	r.queue.saveOwed(r.t.Context(), 0, &r.stored)
	for range 2 { // A client that has just acked counts as busy for one sweep.
		r.queue.sweep(time.Time{})
		r.storeDoubts()
	}
	saved, _ := r.sweep(time.Time{})
	return saved
}

func (r *rig) storeDoubts() {
	for more := r.ledger.stores(); more; {
		var err error
		more, err = r.ledger.store(r.t.Context(), 0, r.now)
		require.NoError(r.t, err)
		r.fetch()
	}
}

// sweep returns the slots that a hub would save.
func (r *rig) sweep(deadline time.Time) (saved []uint64, late string) {
	saved, late = r.queue.sweep(deadline)
	for shard, log := range r.logs {
		from := r.queue.doubtedFrom(shard)
		if i := sort.Search(len(log), func(i int) bool { return log[i].At >= from }); i < len(log) {
			saved[shard] = min(saved[shard], log[i].Slot)
		}
	}
	return saved, late
}

// move is a restart as on another node.
func (r *rig) move(from []uint64) {
	r.queue, r.ledger.doubts = nil, map[int][]doubt{}
	r.ledger.count.Store(0)
	r.restart(from)
	for shard := range from {
		r.queue.follow(shard, store.Connection{Opened: r.logged.Log + 1 - uint64(leaseFor.Microseconds())})
	}
}

// reread is a restart on the same node, as after an erasure.
func (r *rig) reread() {
	saved := r.saved()
	r.queue.due = true
	r.restart(saved)
}

// secondCopies are the ways in which an event comes to go out twice.
var secondCopies = map[string]func(*rig, *client){
	"a timeout":     func(r *rig, _ *client) { r.queue.sweep(r.now.Add(time.Second)) },
	"a disconnect":  func(r *rig, c *client) { r.queue.leave(c) },
	"a move":        func(r *rig, _ *client) { r.move(r.saved()) },
	"a new reading": func(r *rig, _ *client) { r.reread() },
}

// eachSecondCopy has the event of alice's first step go out twice.
func eachSecondCopy(t *testing.T, steps []string, test func(*testing.T, *mirror)) {
	eachVersion(t, func(t *testing.T, stores bool) {
		for name, lose := range secondCopies {
			t.Run(name, func(t *testing.T) {
				m, slow := newMirror(t, stores), new(client)
				m.do(alice, "create old")
				require.Equal(t, []string{"active", "create old"}, m.after(0))
				m.do(alice, steps...)
				m.read(0, 1<<30)
				require.Len(t, m.take(slow), 1)
				lose(m.rig, slow)
				test(t, m)
			})
		}
	})
}

func (m *mirror) requireSettled() {
	require.Empty(m.t, m.after(m.queue.doubtFor))
	require.Empty(m.t, m.after(m.queue.doubtFor))
	require.Equal(m.t, m.ends, m.saved())
	require.Empty(m.t, m.queue.repoQueues)
	require.False(m.t, m.queue.windows[0].repeats.busy())
	require.Zero(m.t, m.queue.unacked+m.queue.windows[0].held+m.queue.windows[0].repeats.bytes)
}

func TestNothingWaitsForASecondCopyAndWhatItMayUndoIsMended(t *testing.T) {
	eachSecondCopy(t, []string{"create a", "delete a", "create b"}, func(t *testing.T, m *mirror) {
		require.Equal(t, []string{"create a", "delete a", "create b"}, m.after(0))
		require.Empty(t, m.after(defaultAckTimeout))
		require.Equal(t, []string{"delete a"}, slices.Compact(m.after(leaseFor)))
		m.requireSettled()
	})
}

func TestASecondCopyThatIsStillTrueNeedsNoMend(t *testing.T) {
	eachSecondCopy(t, []string{"create a", "create b"}, func(t *testing.T, m *mirror) {
		require.Equal(t, []string{"create a", "create b"}, m.after(0))
		m.requireSettled()
	})
}

func TestAnOldDeleteIsMendedWithItsRecord(t *testing.T) {
	eachSecondCopy(t, []string{"delete old", "create old"}, func(t *testing.T, m *mirror) {
		require.Equal(t, []string{"delete old", "create old"}, m.after(0))
		require.Equal(t, []string{"create old"}, slices.Compact(m.after(m.queue.doubtFor)))
		m.requireSettled()
	})
}

func TestAnAccountsDeletionComesAtOnceAndAgain(t *testing.T) {
	eachSecondCopy(t, []string{"create a", "delete a", "deleted"}, func(t *testing.T, m *mirror) {
		require.Equal(t, []string{"create a", "delete a", "deleted"}, m.after(0))
		require.Equal(t, []string{"deleted"}, slices.Compact(m.after(m.queue.doubtFor)))
		m.requireSettled()
	})
}

func TestAnAccountThatIsBackComesWholeAfterAnOldDeletion(t *testing.T) {
	eachSecondCopy(t, []string{"deleted", "create a"}, func(t *testing.T, m *mirror) {
		require.Equal(t, []string{"deleted", "active", "create a"}, m.after(0))
		got := m.after(m.queue.doubtFor)
		require.Equal(t, []string{"active", "create a"}, got[len(got)-2:])
	})
}

func TestAnOldStatusIsMended(t *testing.T) {
	eachSecondCopy(t, []string{"takendown", "active", "create a"}, func(t *testing.T, m *mirror) {
		require.Equal(t, []string{"takendown", "active", "create a"}, m.after(0))
		require.Equal(t, []string{"active"}, slices.Compact(m.after(m.queue.doubtFor)))
		m.requireSettled()
	})
}

func TestAMendHasItsOwnIDAndItsReposLatestRevision(t *testing.T) {
	m := newMirror(t, true)
	m.move([]uint64{0})
	m.do(alice, "create a", "delete a", "takendown", "active", "create b")
	first := m.drain()
	m.saved()
	m.now = m.now.Add(m.queue.doubtFor)
	m.saved()
	mends := m.drain()
	require.Len(t, mends, 2)
	for _, e := range mends {
		require.Greater(t, e.ID, first[len(first)-1].ID)
	}
	require.Equal(t, first[len(first)-1].Record.Rev, mends[1].Record.Rev)
	require.False(t, mends[1].Record.Live)
}

func TestMovesHoldNoSavedPositionBackAndMendsDoNotPileUp(t *testing.T) {
	m, count := newMirror(t, true), 0
	for i := range 100 {
		m.do(alice, fmt.Sprint("create ", i), fmt.Sprint("delete ", i))
		m.move(m.saved())
		count += len(m.after(8 * time.Second))
		require.Equal(t, m.ends, m.saved())
	}
	require.Less(t, count, 310)
}

func TestADoubtRunsFromWhenTheSecondCopyHasBeenWritten(t *testing.T) {
	eachVersion(t, func(t *testing.T, stores bool) {
		for name, lose := range secondCopies {
			m, first, second := newMirror(t, stores), new(client), &client{reports: true}
			m.do(alice, "create old")
			m.after(0)
			m.do(alice, "create a", "delete a")
			m.read(0, 1<<30)
			id := m.take(first)[0].ID
			lose(m.rig, first)
			m.saved()
			m.read(0, 1<<30)
			require.Len(t, m.take(second), 1)
			m.queue.ack([]uint64{id})
			require.Equal(t, []string{"delete a"}, m.after(0))
			for range 600 {
				m.after(time.Second)
			}
			second.written.Store(second.taken)
			require.Equal(t, []string{"delete a"}, m.after(m.queue.doubtFor)[:1], name)
		}
	})
}

func TestTheLastHubsAckDoesNotEndTheDoubtOfThisOnesCopy(t *testing.T) {
	eachVersion(t, func(t *testing.T, stores bool) {
		m := newMirror(t, stores)
		m.do(alice, "create old")
		m.after(0)
		m.do(alice, "create a", "delete a")
		m.move(m.saved())
		m.now = m.now.Add(defaultAckTimeout / 2)
		require.Equal(t, []string{"create a", "delete a"}, m.after(0))
		require.Empty(t, m.after(defaultAckTimeout))
		require.Equal(t, []string{"delete a"}, m.after(leaseFor))
	})
}

func TestNoShardIsReadWhileTooManyDoubtsAwaitTheStore(t *testing.T) {
	m := newMirror(t, true)
	m.move([]uint64{0})
	m.ledger.count.Store(mostDoubts - 1)
	m.do(alice, "create a")
	m.drain()
	require.False(t, m.queue.hasRoomLocked(&m.queue.windows[0]))
	m.storeDoubts()
	require.True(t, m.queue.hasRoomLocked(&m.queue.windows[0]))
}

func TestAnErasureLeavesNoPathInADoubt(t *testing.T) {
	m := newMirror(t, true)
	m.do(alice, "create secret")
	event := m.drain()[1].text
	report := func(wait time.Duration) {
		m.ledger.report([]byte(event), time.Now().Add(wait), true)
		m.now = time.Now()
		m.storeDoubts()
	}
	report(0)
	report(time.Minute)
	m.do(alice, actor.Erased)
	m.shard.Update(func(u changelog.Update, _ *changelog.Consumers) {
		erasures, err := m.shard.View.Erasures(u.Header.Changes.Head, 1)
		require.NoError(t, err)
		require.NoError(t, changelog.Erase(m.shard.View, u.Writes, erasures[0]))
	})
	report(time.Minute)
	var all []store.Doubt
	for _, mends := range []bool{false, true} {
		require.NoError(t, m.shard.View.Doubts(m.consumer.ID, mends, "", func(_ store.DoubtKey, d store.Doubt) bool { all = append(all, d); return true }))
	}
	require.Len(t, all, 3)
	require.NotContains(t, fmt.Sprint(all), "secret")
	require.Equal(t, []string{"deleted"}, m.after(0))
	require.Equal(t, []string{"deleted", "deleted"}, m.after(2*time.Minute))
}

func TestADoubtGoesOnceItsMendIsAcked(t *testing.T) {
	m := newMirror(t, true)
	m.move([]uint64{0})
	m.do(alice, "create a", "delete a")
	m.after(0)
	due := func() bool {
		due, err := changelog.HasDueDoubts(m.shard.View, m.consumer, m.now)
		require.NoError(t, err)
		return due
	}
	m.saved()
	require.False(t, due())
	m.now = m.now.Add(2 * m.queue.doubtFor)
	require.True(t, due())
	require.NotEmpty(t, m.after(0))
	require.False(t, due())
	m.shard.Update(func(u changelog.Update, cs *changelog.Consumers) {
		cs.Ack(u, changelog.Acked{Name: Consumer, Position: m.logged})
	})
	require.True(t, due())
	m.storeDoubts()
	require.False(t, due())
}

func TestAMendHasNoRecordOfAHiddenAccountUntilItIsShown(t *testing.T) {
	m := newMirror(t, true)
	m.do(alice, "create a", "create b")
	m.after(0)
	m.move(m.saved())
	m.do(alice, "create a", "delete b", "takendown")
	require.Equal(t, []string{"update a", "delete b", "takendown"}, m.after(0))
	require.Equal(t, []string{"takendown", "delete b"}, m.after(m.queue.doubtFor))
	require.Empty(t, m.after(time.Hour))
	m.do(alice, "active")
	require.Contains(t, m.after(5*time.Minute), "update a")
	m.requireSettled()
}

func TestADoubtThatAFastClockHasDatedWaitsNoLonger(t *testing.T) {
	m := newMirror(t, true)
	m.do(alice, "create a", "delete a")
	create := m.drain()[1].text
	m.now = m.now.Add(time.Hour)
	m.ledger.report([]byte(create), m.now.Add(time.Minute), false)
	m.storeDoubts()
	m.now = m.now.Add(-time.Hour)
	require.Empty(t, m.after(59*time.Second))
	require.Equal(t, []string{"delete a"}, m.after(time.Second))
}

// An event that a paused node writes as it wakes, or that the network has kept, arrives when no hub reckons with it any more.
func TestAConnectionReportsWhatMayHaveBeenAppliedLate(t *testing.T) {
	for name, end := range map[string]func(*written, uint64){
		"a late ack": func(w *written, id uint64) { w.acked(id) },
		"no ack":     func(w *written, _ uint64) { w.doubt(time.Now().Add(-leaseFor)) },
	} {
		m := newMirror(t, true)
		m.do(alice, "create a", "create b", "create c", "delete a", "delete c")
		events := m.drain()
		w := &written{ledger: m.ledger, patience: time.Minute}
		for i, age := range []time.Duration{time.Hour, time.Hour, 0} {
			w.add(appendFrame(nil, []byte(events[1+i].text)), time.Now().Add(-age), new(attachment))
		}
		for _, e := range events[1:4] {
			end(w, e.ID)
		}
		require.Equal(t, []string{"delete a"}, m.after(2*time.Minute), name)
	}
}

func TestALateAckOfAnUnverifiedHandleCallsForOneMend(t *testing.T) {
	m := newMirror(t, true)
	m.do(alice, "create a")
	e, w := m.drain()[0], &written{ledger: m.ledger, patience: time.Minute}
	for _, want := range [][]string{{"active"}, nil} {
		w.add(slices.Repeat(appendFrame(nil, []byte(e.text)), 2), time.Now().Add(-time.Hour), new(attachment))
		w.acked(e.ID)
		require.Empty(t, m.after(2*time.Minute), "the other copy may yet be applied")
		w.acked(e.ID)
		require.Equal(t, want, m.after(2*time.Minute))
	}
}

func TestADeletionIsMendedAfterAMoveThoughTheLogHasNothingElseOfItsAccount(t *testing.T) {
	eachVersion(t, func(t *testing.T, stores bool) {
		m := newMirror(t, stores)
		m.do(alice, "create a")
		m.after(0)
		m.move(m.saved())
		m.do(alice, "deleted")
		require.Equal(t, []string{"deleted"}, m.after(0))
		var got []string
		for range 7 { // New readings put nothing off.
			if stores {
				m.reread()
			}
			got = append(got, m.after(10*time.Second)...)
		}
		require.Equal(t, []string{"deleted"}, got)
		m.requireSettled()
	})
}

func TestADoubtFollowsTheTimeoutAndKeepsTheSavedPositionBeforeIt(t *testing.T) {
	require.Equal(t, 10*time.Minute+leaseFor, doubtTime(10*time.Minute))
	require.Equal(t, postTimeout+leaseFor, doubtTime(time.Second))
	var ps places
	for i := range uint64(3) {
		ps.add(changelog.Position{Log: 10 * (i + 1), Slot: i + 1})
	}
	require.Zero(t, ps.before(3, 0))
	require.EqualValues(t, 10, ps.before(3, 20).Log)
}

// postTo posts in virtual time to an app that may take a while over the first request, and returns what that applies.
func (m *mirror) postTo(first func(p *poster, stop func(), req *http.Request, apply func()) int) (applied []string) {
	synctest.Test(m.t.(*testing.T), func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		p := newPoster(Config{Webhook: Webhook{URL: "http://app.test"}, Logger: slog.New(slog.DiscardHandler)}, m.queue, newOpenRequests())
		p.renewed.Store(new(time.Now().Add(time.Hour)))
		var mu sync.Mutex
		var once sync.Once
		m.queue.now, p.client.Transport = time.Now, roundTrip(func(req *http.Request) (*http.Response, error) {
			var e wireEvent
			assert.NoError(t, json.NewDecoder(req.Body).Decode(&e))
			apply, status, isFirst := func() { mu.Lock(); defer mu.Unlock(); applied = append(applied, e.brief()) }, http.StatusOK, false
			if once.Do(func() { isFirst = true }); isFirst {
				status = first(p, cancel, req, apply)
			} else {
				apply()
			}
			return &http.Response{StatusCode: status, Body: http.NoBody}, nil
		})
		var sweeping sync.WaitGroup
		sweeping.Go(func() {
			for syncx.Sleep(ctx, time.Second) {
				m.queue.sweep(time.Time{})
			}
		})
		p.run(ctx)
		sweeping.Wait()
	})
	m.queue.now = func() time.Time { return m.now }
	return applied
}

func TestARequestThatFailedIsDoubtedWhileTheAppMayWorkOn(t *testing.T) {
	eachVersion(t, func(t *testing.T, stores bool) {
		for _, proxyWaits := range []time.Duration{time.Second, time.Hour} {
			m := newMirror(t, stores)
			m.do(alice, "create old")
			m.after(0)
			m.do(alice, "create a", "delete a", "create b")
			m.read(0, 1<<30)
			applied := m.postTo(func(_ *poster, _ func(), req *http.Request, apply func()) int {
				time.AfterFunc(defaultAckTimeout, apply)
				syncx.Sleep(req.Context(), proxyWaits)
				return http.StatusGatewayTimeout
			})
			require.Equal(t, []string{"create a", "delete a", "create b", "create a", "delete a"}, append(applied, m.after(0)...))
		}
	})
}

func TestAPosterThatWakesReportsWhatItHasPosted(t *testing.T) {
	m := newMirror(t, true)
	m.do(alice, "create old")
	m.after(0)
	m.do(alice, "create a")
	m.read(0, 1<<30)
	m.postTo(func(_ *poster, stop func(), _ *http.Request, _ func()) int {
		stop()
		time.Sleep(2 * leaseFor)
		return http.StatusOK
	})
	m.do(alice, "delete a")
	require.Equal(t, []string{"delete a", "delete a"}, m.after(0))
}

// Each copy is applied at any time within the timeout, whatever has become of its connection or its hub. Acks are lost, and sent twice.
// Where shards store doubts, some copies come up to ten minutes late, and are reported. Below, the version is raised halfway, or never.
func TestTheAppEndsExactAndGetsEachRepoInOrder(t *testing.T) {
	const timeout, slowest, faultsFor = 5, 30, 400
	for seed := range uint64(120) {
		rng, m := rand.New(rand.NewPCG(seed, 1)), newMirror(t, seed%3 == 0)
		dids := []string{"did:web:0.example.com", "did:web:1.example.com", "did:web:2.example.com"}
		held, status, latest, texts := map[string]string{}, map[string]string{}, map[string]string{}, map[uint64]string{}
		clients, due, reported := []*client{{}, {}, {}}, map[int][]wireEvent{}, map[int][]wireEvent{}
		for second, quiet := 0, 0; second < faultsFor || quiet < 11*slowest || len(due) > 0; second++ {
			require.Less(t, second, 50_000, "seed %d is stuck", seed)
			faulty, i := second < faultsFor, rng.IntN(3)
			if m.queue.doubtFor = (slowest + 2) * time.Second; seed%4 == 1 {
				m.queue.windowBytes = 2000
			}
			m.stores = m.stores || seed%3 == 1 && second == faultsFor/2
			if did := dids[rng.IntN(3)]; faulty && rng.IntN(3) == 0 {
				step, key := "create", fmt.Sprint(rng.IntN(4))
				if state, n := m.shard.State(did), rng.IntN(30); state.Loaded() && n < 3 {
					step, key = []string{actor.Deleted, "takendown", "active"}[n], ""
				} else if m.shard.Records(did)["a.b.c/"+key] != "" && n < 20 {
					step = "delete"
				}
				m.do(did, strings.TrimSpace(step+" "+key))
			}
			for _, did := range dids { // A hidden account's records are mended once it is shown.
				if second == faultsFor && m.shard.State(did).Status == "takendown" {
					m.do(did, "active")
				}
			}
			if m.queue.hasRoomLocked(&m.queue.windows[0]) {
				m.read(0, rng.IntN(4))
			}
			for _, e := range m.take(clients[i]) {
				if text, seen := texts[e.ID]; seen {
					require.Equal(t, text, e.text, "seed %d", seed)
				} else if r := e.Record; r != nil {
					require.GreaterOrEqual(t, r.Rev, latest[r.DID], "seed %d", seed)
					latest[r.DID] = r.Rev
				}
				at := second
				if n := rng.IntN(100); faulty && n < 12 {
					at += rng.IntN(slowest + 1)
				} else if faulty && n == 12 && m.stores {
					at += rng.IntN(600)
					reported[at] = append(reported[at], e)
				}
				texts[e.ID], due[at], quiet = e.text, append(due[at], e), 0
			}
			for _, e := range due[second] {
				if r := e.Record; r != nil {
					held[r.DID+r.Collection+"/"+r.RKey] = r.CID
				} else if status[e.Identity.DID] = e.Identity.Status; e.Identity.Status == actor.Deleted {
					maps.DeleteFunc(held, func(key, _ string) bool { return strings.HasPrefix(key, e.Identity.DID) })
				}
				if quiet = 0; !faulty || rng.IntN(20) > 0 {
					m.queue.ack([]uint64{e.ID, e.ID})
				}
			}
			for _, e := range reported[second] {
				m.ledger.report([]byte(e.text), m.now, true)
				m.storeDoubts()
			}
			delete(due, second)
			if m.now = m.now.Add(time.Second); rng.IntN(3) == 0 {
				m.storeDoubts()
			}
			saved, _ := m.sweep(m.now.Add(-timeout * time.Second))
			if slices.Equal(saved, m.ends) {
				quiet++
			}
			switch n := rng.IntN(150); {
			case m.queue.owes(), faulty && n < 3:
				m.reread()
			case faulty && n < 6:
				m.queue.leave(clients[i])
				clients[i] = new(client)
			case faulty && n < 8:
				m.move(saved)
			}
		}
		truth := map[string]string{}
		for _, did := range dids {
			for path, record := range m.shard.Records(did) {
				truth[did+path] = atp.SumCID(atp.CodecCBOR, []byte(record)).String()
			}
			require.Equal(t, cmp.Or(m.shard.State(did).Status, "active"), status[did], "seed %d", seed)
		}
		maps.DeleteFunc(held, func(_, cid string) bool { return cid == "" })
		require.Equal(t, truth, held, "seed %d", seed)
	}
}

func TestMendsEndThoughEveryCopyIsAckedLate(t *testing.T) {
	const timeout, takes = 3, 4
	eachVersion(t, func(t *testing.T, stores bool) {
		m, c, acks := newMirror(t, stores), new(client), map[int][]uint64{}
		m.do(alice, "create a", "delete a", "create a", "deleted", "create b", "takendown", "active", "create b", "delete b")
		last := 0
		for second := range 2000 {
			m.now = m.now.Add(time.Second)
			m.queue.ack(acks[second])
			m.storeDoubts()
			m.read(0, 1<<30)
			m.sweep(m.now.Add(time.Millisecond - timeout*time.Second))
			for _, e := range m.take(c) {
				acks[second+takes], last = append(acks[second+takes], e.ID), second
			}
		}
		require.Less(t, last, 1000)
	})
}
