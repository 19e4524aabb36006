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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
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
