package tap

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// commit appends one of alice's for each op, such as "create a".
func (r *rig) commit(ops ...string) {
	for _, text := range ops {
		action, key, _ := strings.Cut(text, " ")
		op := put(r.t, atp.Create, "a.b.c/"+key, map[string]any{})
		if action == "delete" {
			op = atp.Op{Action: atp.Delete, Path: op.Path}
		}
		r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, op)
	}
}

func (e wireEvent) brief() string {
	if e.Record == nil {
		return e.Identity.Status
	}
	return e.Record.Action + " " + e.Record.RKey
}

// after lets time pass, and returns what then comes.
func (r *rig) after(d time.Duration) (got []string) {
	r.queue.sweep(time.Time{})
	r.now = r.now.Add(d)
	r.queue.sweep(time.Time{})
	for _, e := range r.drain() {
		got = append(got, e.brief())
	}
	return got
}

func (r *rig) saved() []uint64 {
	r.queue.saveOwed(r.t.Context(), 0, &r.stored)
	saved, _ := r.queue.sweep(time.Time{})
	return saved
}

// move is a restart as on another node.
func (r *rig) move(from []uint64) {
	r.queue = nil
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

// secondCopies are the ways in which the first event of the log comes to go out twice.
var secondCopies = map[string]func(*rig, *client){
	"a timeout":     func(r *rig, _ *client) { r.queue.sweep(r.now.Add(time.Second)) },
	"a disconnect":  func(r *rig, c *client) { r.queue.leave(c) },
	"a move":        func(r *rig, _ *client) { r.move(r.saved()) },
	"a new reading": func(r *rig, _ *client) { r.reread() },
}

func eachSecondCopy(t *testing.T, log func(*rig), test func(*testing.T, *rig)) {
	for name, lose := range secondCopies {
		t.Run(name, func(t *testing.T) {
			r, slow := newRig(t, 1), new(client)
			log(r)
			r.read(0, 1<<30)
			require.Len(t, r.take(slow), 1)
			lose(r, slow)
			test(t, r)
		})
	}
}

func TestAnEventThatWentOutTwiceHoldsOnlyItsRecord(t *testing.T) {
	eachSecondCopy(t, func(r *rig) { r.commit("create a", "delete a", "create b", "create a") }, func(t *testing.T, r *rig) {
		require.Equal(t, []string{"create a", "create b"}, r.after(0))
		r.commit("create c", "delete c")
		require.Equal(t, []string{"create c", "delete c"}, r.after(defaultAckTimeout))
		require.Equal(t, []string{"delete a", "create a"}, r.after(leaseFor))
		require.Equal(t, r.ends, r.saved())
		require.Zero(t, r.queue.holdKeys)
		require.Empty(t, r.queue.repoQueues)
	})
}

func TestAHeldEventKeepsTheSavedPositionForTheNextHub(t *testing.T) {
	eachSecondCopy(t, func(r *rig) { r.commit("create a") }, func(t *testing.T, r *rig) {
		require.Equal(t, []string{"create a"}, r.after(0))
		r.reread()
		require.Empty(t, r.after(time.Second))
		r.move(r.saved())
		r.commit("delete a")
		require.Equal(t, []string{"create a"}, r.after(0))
		require.Equal(t, []string{"delete a"}, r.after(r.queue.holdFor))
	})
}

func TestNewReadingsMakeNoHoldLonger(t *testing.T) {
	eachSecondCopy(t, func(r *rig) { r.commit("create a", "delete a") }, func(t *testing.T, r *rig) {
		require.Equal(t, []string{"create a"}, r.after(0))
		for range 6 {
			r.reread()
			require.Empty(t, r.after(10*time.Second))
		}
		require.Equal(t, []string{"delete a"}, r.after(leaseFor))
	})
}

func TestNewReadingsRepeatNothingThatHasPassedAHeldEvent(t *testing.T) {
	r := newRig(t, 1)
	r.commit("create a", "delete a", "create b", "delete b")
	r.move([]uint64{0})
	require.Equal(t, []string{"create a", "create b"}, r.after(0))
	for range 6 {
		r.reread()
		require.Empty(t, r.after(10*time.Second))
	}
	require.Equal(t, []string{"delete a", "delete b"}, r.after(leaseFor))
}

func TestAnAccountsDeletionComesAgainAfterEveryHoldAndBeforeItsReturn(t *testing.T) {
	eachSecondCopy(t, func(r *rig) {
		r.commit("create a")
		r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 2, Rev: 2, Status: "deleted"})
		r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Rev: 3}, put(t, atp.Create, "a.b.c/back", map[string]any{}))
	}, func(t *testing.T, r *rig) {
		require.Equal(t, []string{"create a", "deleted"}, r.after(0))
		require.Equal(t, []string{"deleted", "active", "create back"}, r.after(r.queue.holdFor))
	})
}

func TestAReturnWaitsOneHoldAfterAMove(t *testing.T) {
	for _, rereads := range []bool{false, true} {
		r := newRig(t, 1)
		r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 2, Rev: 2, Status: "deleted"})
		r.commit("create a")
		r.move([]uint64{0})
		r.now = r.now.Add(2 * time.Second)
		require.Equal(t, []string{"deleted"}, r.after(0))
		var got []string
		for range r.queue.holdFor / time.Second {
			if rereads {
				r.reread()
			}
			got = append(got, r.after(time.Second)...)
		}
		require.Equal(t, []string{"deleted", "create a"}, got)
	}
}

func TestADeletionThatWentOutTwiceHoldsItsWholeRepo(t *testing.T) {
	r, slow := newRig(t, 1), new(client)
	r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 2, Rev: 2, Status: "deleted"})
	r.commit("create a")
	r.read(0, 1<<30)
	require.Len(t, r.take(slow), 1)
	r.queue.leave(slow)
	require.Equal(t, []string{"deleted"}, r.after(0))
	require.Equal(t, []string{"create a"}, r.after(r.queue.holdFor))
}

func TestADeletionComesTwiceAfterAMoveThoughTheLogHasNothingElseOfItsAccount(t *testing.T) {
	r := newRig(t, 1)
	r.move([]uint64{0})
	r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 2, Rev: 2, Status: "deleted"})
	require.Equal(t, []string{"deleted"}, r.after(0))
	require.Equal(t, []string{"deleted"}, r.after(r.queue.holdFor))
}

func TestAStatusThatWentOutTwiceHoldsTheNextAndWhatFollowsThat(t *testing.T) {
	eachSecondCopy(t, func(r *rig) {
		r.append(0, app.Change{Kind: app.Status, DID: alice, Since: 2, Rev: 2, Status: "takendown"})
		r.append(0, app.Change{Kind: app.Status, DID: alice, Since: 2, Rev: 2})
		r.commit("create a")
	}, func(t *testing.T, r *rig) {
		require.Equal(t, []string{"takendown"}, r.after(0))
		require.Equal(t, []string{"active", "create a"}, r.after(r.queue.holdFor))
	})
}

func TestAHoldRunsFromWhenTheLastCopyHasBeenWritten(t *testing.T) {
	r, first, second := newRig(t, 1), new(client), &client{reports: true}
	r.commit("create a", "delete a")
	r.read(0, 1<<30)
	id := r.take(first)[0].ID
	r.queue.leave(first)
	r.saved()
	require.Len(t, r.take(second), 1)
	r.queue.ack([]uint64{id})
	require.Empty(t, r.after(time.Hour))
	second.written.Store(second.taken)
	require.Empty(t, r.after(defaultAckTimeout))
	require.Equal(t, []string{"delete a"}, r.after(leaseFor))
}

func TestWhatWaitsForAHoldLeavesRoomForTheOtherRepos(t *testing.T) {
	r := newRig(t, 1)
	r.commit("create a")
	r.move([]uint64{0})
	r.queue.windowBytes = 10_000
	require.Len(t, r.after(0), 1)
	for range 100 {
		r.commit("delete a", "create a")
	}
	require.Empty(t, r.after(0))
	require.False(t, r.queue.hasRoomLocked(&r.queue.windows[0]))
	require.Empty(t, r.after(0))
	require.True(t, r.queue.hasRoomLocked(&r.queue.windows[0]))

	require.Equal(t, []string{"delete a"}, r.after(r.queue.holdFor))
	require.True(t, r.queue.owes())
	r.restart(r.saved())
	require.Len(t, r.after(0), 199)
}

func TestNoShardIsReadWhileThereAreTooManyHolds(t *testing.T) {
	r := newRig(t, 1)
	r.commit("create a")
	r.move([]uint64{0})
	r.queue.holdKeys = mostHolds - 2
	require.Len(t, r.after(0), 1)
	require.False(t, r.queue.hasRoomLocked(&r.queue.windows[0]))
	r.after(r.queue.holdFor)
	require.True(t, r.queue.hasRoomLocked(&r.queue.windows[0]))
}

func TestARequestThatFailedHoldsItsRecordWhileTheAppMayWorkOn(t *testing.T) {
	for _, proxyWaits := range []time.Duration{time.Second, time.Hour} {
		r := newRig(t, 1)
		r.commit("create a", "delete a", "create b")
		r.read(0, 1<<30)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			p := newPoster(Config{Webhook: Webhook{URL: "http://app.test"}, Logger: slog.New(slog.DiscardHandler)}, r.queue, newOpenRequests())
			p.renewed.Store(new(time.Now().Add(time.Hour)))
			var mu sync.Mutex
			var applied []string
			apply := func(e wireEvent) { mu.Lock(); defer mu.Unlock(); applied = append(applied, e.brief()) }
			first := make(chan bool, 1)
			first <- true
			close(first)
			r.queue.now, p.client.Transport = time.Now, roundTrip(func(req *http.Request) (*http.Response, error) {
				var e wireEvent
				if assert.NoError(t, json.NewDecoder(req.Body).Decode(&e)); <-first {
					time.AfterFunc(defaultAckTimeout, func() { apply(e) })
					syncx.Sleep(req.Context(), proxyWaits)
					return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}, nil
				}
				apply(e)
				return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
			})
			go func() {
				for syncx.Sleep(ctx, time.Second) {
					r.queue.sweep(time.Time{})
				}
			}()
			p.run(ctx)
			mu.Lock()
			defer mu.Unlock()
			require.Equal(t, []string{"create a", "create b", "create a", "delete a"}, applied)
		})
	}
}

// Each copy is applied at any time within the hold, whatever has become of its connection or its hub. Acks are lost, and sent twice.
func TestClientsThatKeepToTheHoldEndExact(t *testing.T) {
	const timeout, slowest = 5, 30
	for seed := range uint64(200) {
		rng, r := rand.New(rand.NewPCG(seed, 1)), newRig(t, 2)
		truth, state := r.history(rng), map[string]string{}
		for range rng.IntN(3) {
			did := fmt.Sprintf("did:web:%d.example.com", 2*rng.IntN(3))
			r.append(0, app.Change{Kind: app.Purge, DID: did, Since: 1, Rev: 1, Status: "deleted"})
			maps.DeleteFunc(truth, func(key, _ string) bool { return strings.HasPrefix(key, did) })
			op := put(t, atp.Create, fmt.Sprint("a.b.c/", rng.IntN(12)), map[string]any{"back": rng.Int()})
			r.append(0, app.Change{Kind: app.Snapshot, DID: did, Rev: 1}, op)
			truth[did+op.Path] = op.CID.String()
		}
		clients, saved, due := []*client{{}, {}, {}}, make([]uint64, 2), map[int][]wireEvent{}
		for second := 0; len(due) > 0 || !slices.Equal(saved, r.ends); second++ {
			require.Less(t, second, 50_000, "seed %d is stuck", seed)
			faulty, i := second < 600, rng.IntN(3)
			if r.queue.holdFor = (slowest + 1) * time.Second; seed%2 == 1 {
				r.queue.windowBytes = 2000
			}
			if shard := rng.IntN(2); r.queue.hasRoomLocked(&r.queue.windows[shard]) {
				r.read(shard, rng.IntN(4))
			}
			for _, e := range r.take(clients[i]) {
				takes := 0
				if faulty && rng.IntN(8) == 0 {
					takes = rng.IntN(slowest + 1)
				}
				due[second+takes] = append(due[second+takes], e)
			}
			for _, e := range due[second] {
				switch {
				case e.Record == nil && e.Identity.Status == "deleted":
					maps.DeleteFunc(state, func(key, _ string) bool { return strings.HasPrefix(key, e.Identity.DID) })
				case e.Record == nil:
				case e.Record.Action == "delete":
					delete(state, e.Record.DID+e.Record.Collection+"/"+e.Record.RKey)
				default:
					state[e.Record.DID+e.Record.Collection+"/"+e.Record.RKey] = e.Record.CID
				}
				if !faulty || rng.IntN(20) > 0 {
					r.queue.ack([]uint64{e.ID, e.ID})
				}
			}
			delete(due, second)
			r.now = r.now.Add(time.Second)
			saved, _ = r.queue.sweep(r.now.Add(-timeout * time.Second))
			switch n := rng.IntN(150); {
			case r.queue.owes(), faulty && n < 3:
				r.reread()
			case faulty && n < 6:
				r.queue.leave(clients[i])
				clients[i] = new(client)
			case faulty && n < 7:
				r.move(saved)
			}
		}
		require.Equal(t, truth, state, "seed %d", seed)
	}
}

func TestAHoldFollowsTheTimeoutAndLeavesAShortLogTimeToSpare(t *testing.T) {
	require.Equal(t, 10*time.Minute+leaseFor, holdTime(10*time.Minute, 72*time.Hour))
	require.Equal(t, postTimeout+leaseFor, holdTime(time.Second, 0))
	require.Equal(t, 15*time.Second, holdTime(time.Minute, time.Minute))
}
