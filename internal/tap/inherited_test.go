package tap

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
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

func TestAnEventThatWasInFlightAsItsHubEndedIsInDoubt(t *testing.T) {
	for _, end := range []string{"stop", "erasure", "kill"} {
		r := newRig(t, 1)
		r.appendRecords(app.Commit, alice, 3, 1)
		r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 3, Rev: 4}, atp.Op{Action: atp.Delete, Path: "a.b.c/3-0"})
		r.read(0, 1<<30)
		slow := r.take(new(client))[0]
		r.queue.shared, r.now = true, r.now.Add(time.Second)
		var doubts map[string]*doubt
		if end == "kill" {
			doubts = r.queue.bequest().doubts(0, store.Connection{}, 0, r.now)
		} else {
			r.queue.stop()
			doubts = r.queue.doubted(0)
		}
		if r.restart([]uint64{0}); end == "erasure" {
			r.renderers[0].shift = 1000
		}
		r.queue.inheritDoubts(doubts)
		all := r.drain()
		require.Len(t, all, 2)
		r.queue.ack([]uint64{slow.ID})
		r.queue.sweep(r.now)
		require.Equal(t, all[1:], r.drain(), end)
	}
}

func TestAnOverdueRequestOutlastsItsHub(t *testing.T) {
	r := newRig(t, 1)
	r.appendRecords(app.Commit, alice, 2, 1)
	r.appendRecords(app.Commit, alice, 3, 1)
	r.read(0, 1<<30)
	synctest.Test(t, func(t *testing.T) {
		var began atomic.Bool
		var last atomic.Value
		requests := newOpenRequests()
		for range 2 {
			q := r.queue
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			p := newPoster(Config{Webhook: Webhook{URL: "http://app.test"}, Logger: slog.New(slog.DiscardHandler)}, q, requests)
			p.renewed.Store(new(time.Now().Add(time.Hour)))
			q.now, p.client.Transport = time.Now, roundTrip(func(req *http.Request) (*http.Response, error) {
				var e wireEvent
				if assert.NoError(t, json.NewDecoder(req.Body).Decode(&e)); !began.Swap(true) {
					time.Sleep(50 * time.Second)
				}
				last.Store(e.Record.RKey)
				return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, req.Context().Err()
			})
			go func() {
				for syncx.Sleep(ctx, time.Second) {
					q.sweep(time.Time{})
				}
			}()
			p.run(ctx)
			cancel()
			q.stop()
			r.restart(r.ends)
			r.queue.inheritDoubts(q.doubted(0))
		}
		require.Equal(t, "3-0", last.Load())
	})
}

func TestARepeatHasTheDeletionOfAnAccountThatHasReturned(t *testing.T) {
	r := newRig(t, 1)
	slow, _ := r.overtake()
	r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 4, Rev: 4, Status: "deleted"})
	deleted := slices.Clone(r.ends)
	r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Rev: 5}, put(t, atp.Create, "a.b.c/back", map[string]any{}))
	all := r.drain()
	require.Len(t, all, 3)
	saved, _ := r.queue.sweep(r.now)
	require.Equal(t, deleted, saved, "a restart must mend a repeat that it cuts short")

	r.queue.ack([]uint64{slow.ID})
	r.queue.sweep(r.now)
	require.Equal(t, all, r.drain())
	r.queue.sweep(r.now)
	saved, _ = r.queue.sweep(r.now)
	require.Equal(t, r.ends, saved)
}

func TestARepeatHasOnlyTheDeletionOfAnErasedAccount(t *testing.T) {
	for _, toldFirst := range []bool{false, true} {
		r := newRig(t, 1)
		slow, _ := r.overtake()
		r.append(0, app.Change{Kind: app.Purge, DID: alice, Since: 4, Rev: 4, Status: actor.Erased})
		var told []wireEvent
		if toldFirst {
			told = r.drain()
		}
		require.True(t, r.queue.keepDoubts(0, map[string]*doubt{alice: {erased: true}}))
		require.Len(t, r.queue.doubted(0)[alice].later, len(told))
		told = append(told, r.drain()...)
		require.Len(t, told, 1)
		r.queue.ack([]uint64{slow.ID})
		r.queue.sweep(r.now)
		require.Equal(t, told, r.drain())
	}
}

func TestTheNextHubKnowsThatAHandleWhichWasAnnouncedTwiceIsNew(t *testing.T) {
	r := newRig(t, 1)
	change := app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Active: true, Handle: "a.example.com", Ops: slices.Values([]atp.Op{})}
	r.append(0, change)
	r.append(0, app.Change{Kind: app.Identity, DID: "did:web:other.test"})
	r.shard.Update(func(u changelog.Update, _ *changelog.Consumers) {
		draft, err := changelog.NewDraft(&change, nil)
		require.NoError(t, err)
		draft.SameHandle()
		draft.Append(u, new(actor.InLog))
	})
	r.append(0, app.Change{Kind: app.Identity, DID: "did:web:other.test"})
	require.Len(t, r.drain(), 2)

	saved, _ := r.queue.sweep(time.Time{})
	handled := r.queue.handled(0)
	r.restart(saved)
	r.handled[0] = handled
	require.False(t, slices.ContainsFunc(r.drain(), func(e wireEvent) bool { return e.Identity.DID == alice }))
	r.now = r.now.Add(checkPatience)
	r.queue.sweep(time.Time{})
	told := r.drain()
	require.Len(t, told, 1)
	require.Equal(t, "handle.invalid", told[0].Identity.Handle)
	saved, _ = r.queue.sweep(time.Time{})
	require.Equal(t, r.ends, saved)
}
