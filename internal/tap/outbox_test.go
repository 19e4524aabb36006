package tap

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
)

func TestReposOnWhichTheAppHangsLeaveRequestsForTheOthers(t *testing.T) {
	for hanging, from := range map[int]time.Duration{1: time.Second, 20: time.Second, 200: 5 * time.Minute} {
		r := newRig(t, 1)
		for repo := range hanging {
			r.appendRecords(app.Snapshot, fmt.Sprintf("did:web:%d.test", repo), 2, 10+300/hanging)
		}
		r.read(0, 1<<30)
		r.appendRecords(app.Snapshot, alice, 2, 1000)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), from+time.Second)
			defer cancel()
			p := newPoster(Config{Webhook: Webhook{URL: "http://app.test"}, Logger: slog.New(slog.DiscardHandler)}, r.queue, newOpenRequests())
			defer p.requests.cancel()
			p.renewed.Store(new(time.Now().Add(time.Hour)))
			var handled atomic.Int64
			p.client.Transport = roundTrip(func(req *http.Request) (*http.Response, error) {
				var e wireEvent
				if assert.NoError(t, json.NewDecoder(req.Body).Decode(&e)); e.Record.DID != alice {
					<-req.Context().Done()
					return nil, req.Context().Err()
				}
				time.Sleep(10 * time.Millisecond)
				handled.Add(1)
				return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
			})
			time.AfterFunc(from, func() { r.read(0, 1<<30) })
			p.run(ctx)
			require.EqualValues(t, 1000, handled.Load(), "beside %d", hanging)
		})
	}
}
