package tap

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func TestEventsThatOvertookASlowClientComeAgainAfterItsAck(t *testing.T) {
	r := newRig(t, 1)
	for rev := range atp.Rev(3) {
		r.appendRecords(app.Commit, alice, 2+rev, 1)
	}
	r.read(0, 1<<30)
	slow := r.take(new(client))
	r.queue.sweep(r.now.Add(time.Second))
	all := r.drain()
	require.Len(t, all, 3)

	r.queue.ack([]uint64{slow[0].ID})
	r.queue.sweep(r.now)
	require.Equal(t, all[1:], r.drain())
	r.now = r.now.Add(2 * doubtFor)
	saved, _ := r.queue.sweep(r.now)
	require.Equal(t, r.ends, saved)
	require.Empty(t, r.drain())
}

func TestEventsThatOvertookASlowRequestComeAgainAfterItsAnswer(t *testing.T) {
	r := newRig(t, 1)
	r.appendRecords(app.Commit, alice, 2, 1)
	r.appendRecords(app.Commit, alice, 3, 1)
	r.read(0, 1<<30)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		p := newPoster(Config{Webhook: Webhook{URL: "http://app.test"}, Logger: slog.New(slog.DiscardHandler)}, r.queue, newOpenRequests())
		p.renewed.Store(new(time.Now().Add(time.Hour)))
		var began atomic.Bool
		var last atomic.Value
		r.queue.now, p.client.Transport = time.Now, roundTrip(func(req *http.Request) (*http.Response, error) {
			var e wireEvent
			if assert.NoError(t, json.NewDecoder(req.Body).Decode(&e)); !began.Swap(true) {
				time.Sleep(50 * time.Second)
			}
			last.Store(e.Record.RKey)
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, req.Context().Err()
		})
		go func() {
			for syncx.Sleep(ctx, time.Second) {
				r.queue.sweep(time.Time{})
			}
		}()
		p.run(ctx)
		require.Equal(t, "3-0", last.Load())
	})
}

// overtake has one client stay at an event, while another gets it and then a record's create and delete.
func (r *rig) overtake() (slow wireEvent, all []wireEvent) {
	r.appendRecords(app.Commit, alice, 2, 1)
	r.appendRecords(app.Commit, alice, 3, 1)
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 3, Rev: 4}, atp.Op{Action: atp.Delete, Path: "a.b.c/3-0"})
	r.read(0, 1<<30)
	slow = r.take(new(client))[0]
	r.queue.sweep(r.now.Add(time.Second))
	all = r.drain()
	require.Len(r.t, all, 3)
	return slow, all
}

func TestARepeatHasNoEventThatALaterOneUndoes(t *testing.T) {
	r := newRig(t, 1)
	slow, all := r.overtake()
	repeat := func() []wireEvent {
		r.queue.ack([]uint64{slow.ID})
		r.queue.sweep(r.now)
		return r.drain()
	}
	require.Equal(t, all[2:], repeat())
	require.Empty(t, repeat(), "it was sent only twice")

	r = newRig(t, 1)
	slow, _ = r.overtake()
	r.appendRecords(app.Commit, alice, 5, 1)
	r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 5, Rev: 5, Status: "deleted"})
	all = r.drain()
	require.Len(t, all, 2)
	require.Equal(t, all[1:], repeat())
}

func TestARepeatOutlastsAnotherAccountsErasure(t *testing.T) {
	for _, begun := range []bool{false, true} {
		r := newRig(t, 1)
		slow, all := r.overtake()
		saved, _ := r.queue.sweep(r.now)
		if begun {
			r.queue.ack([]uint64{slow.ID})
			r.queue.sweep(r.now)
		}
		require.True(t, r.queue.keepDoubts(0, r.queue.doubted(0)))
		stopped := r.queue
		r.restart(saved)
		if r.queue.inheritDoubts(stopped.doubted(0)); !begun {
			r.queue.ack([]uint64{slow.ID})
		}
		r.queue.sweep(r.now)
		require.False(t, r.queue.keepDoubts(0, nil), "its own erasure stops the hub")
		require.Equal(t, all[2:], r.drain())
	}
}

// bequeath returns the queue's bequest as another node gets it, and the acks that may then be saved.
func (r *rig) bequeath() (b bequest, saved []uint64) {
	saved, _ = r.queue.sweep(r.now)
	sent, err := cbor.Marshal(r.queue.bequest())
	require.NoError(r.t, err)
	require.NoError(r.t, cbor.Unmarshal(sent, &b))
	b[0].Acked = saved[0]
	return b, saved
}

func (r *rig) move() {
	b, saved := r.bequeath()
	r.restart(saved)
	r.queue.inheritDoubts(b.doubts(0, store.Connection{}, saved[0], r.now))
	require.Empty(r.t, r.drain())
}

func TestARepeatOutlastsAMoveOfTheHub(t *testing.T) {
	r := newRig(t, 1)
	slow, all := r.overtake()
	r.move()
	r.move()
	r.queue.ack([]uint64{slow.ID})
	r.queue.sweep(r.now)
	require.Equal(t, all[2:], r.drain())
	r.queue.sweep(r.now)
	require.Nil(t, r.queue.bequest())
}

func TestAnAnswerThatIsLostInAMoveOnlyDelaysTheRepeat(t *testing.T) {
	r := newRig(t, 1)
	_, all := r.overtake()
	r.move()
	r.now = r.now.Add(doubtFor + time.Second)
	var repeated []wireEvent
	for range 5 {
		r.queue.sweep(r.now)
		repeated = append(repeated, r.drain()...)
	}
	require.Equal(t, all[2:], repeated)
	require.Zero(t, r.queue.doubts.bytes)
}

func TestABequestIsVoidIfEventsMayHaveFollowedIt(t *testing.T) {
	r := newRig(t, 1)
	r.overtake()
	b, saved := r.bequeath()
	require.Len(t, b.doubts(0, store.Connection{}, saved[0], r.now), 1)
	require.Empty(t, b.doubts(0, store.Connection{}, saved[0]+1, r.now))
	require.Empty(t, b.doubts(0, store.Connection{Opened: 1}, saved[0], r.now))
}

func TestAnInheritedRepeatAndItsSecondReadingAreBothAcked(t *testing.T) {
	r := newRig(t, 1)
	slow, all := r.overtake()
	stopped := r.queue
	r.restart([]uint64{0})
	r.queue.inheritDoubts(stopped.doubted(0))
	r.queue.ack([]uint64{slow.ID})
	r.queue.sweep(r.now)
	require.Equal(t, append(all[2:], all...), r.drain())
	saved, _ := r.queue.sweep(r.now)
	require.Equal(t, r.ends, saved)
}

func TestASlowClientsSecondCopyIsMadeUpFor(t *testing.T) {
	r, slow := newRig(t, 1), new(client)
	r.appendRecords(app.Commit, alice, 2, 1)
	r.appendRecords(app.Commit, alice, 3, 1)
	r.read(0, 1<<30)
	r.queue.shared = true
	first := r.take(slow)
	r.queue.sweep(r.now.Add(time.Second))
	require.Equal(t, first, r.take(slow))
	r.queue.ack([]uint64{first[0].ID})
	later := r.drain()
	require.Len(t, later, 1)

	r.queue.ack([]uint64{first[0].ID})
	r.queue.sweep(r.now)
	require.Equal(t, later, r.drain())
}
