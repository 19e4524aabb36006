package tap

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
)

type roundTrip func(*http.Request) (*http.Response, error)

func (fn roundTrip) RoundTrip(r *http.Request) (*http.Response, error) { return fn(r) }

// postFor posts shard 0 in virtual time. The app sees one request at a time, and takes 10 ms to answer with a status.
func (r *rig) postFor(length time.Duration, answer func(at time.Duration, e wireEvent) int) {
	r.postFrom(0, length, answer)
}

// postFrom is postFor with a lease that begins late.
func (r *rig) postFrom(leaseAt, length time.Duration, answer func(at time.Duration, e wireEvent) int) {
	r.read(0, 1<<30)
	synctest.Test(r.t.(*testing.T), func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		p := newPoster(Config{Webhook: Webhook{URL: "http://app.test", Password: "secret"}, Logger: slog.New(slog.DiscardHandler)}, r.queue, newOpenRequests())
		time.AfterFunc(leaseAt, func() { p.renewed.Store(new(time.Now().Add(length))) })
		synctest.Wait()
		began, one := time.Now(), new(sync.Mutex)
		r.queue.now, p.client.Transport = time.Now, roundTrip(func(req *http.Request) (*http.Response, error) {
			defer time.Sleep(10 * time.Millisecond)
			one.Lock()
			defer one.Unlock()
			var e wireEvent
			if assert.Equal(t, "POST Basic YWRtaW46c2VjcmV0", req.Method+" "+req.Header.Get("Authorization")) {
				assert.NoError(t, json.NewDecoder(req.Body).Decode(&e))
			}
			return &http.Response{StatusCode: answer(time.Since(began), e), Header: http.Header{"Location": {"/login"}}, Body: http.NoBody}, nil
		})
		go func() {
			for syncx.Sleep(ctx, time.Second) {
				if _, late := r.queue.sweep(time.Now().Add(-5 * time.Second)); time.Since(began) < leaseAt {
					assert.Empty(t, late, "nothing has been posted yet")
				}
			}
		}()
		p.run(ctx)
	})
}

func (r *rig) appendRecords(kind app.Kind, did string, rev atp.Rev, count int) {
	var ops []atp.Op
	for i := range count {
		ops = append(ops, put(r.t, atp.Create, fmt.Sprintf("a.b.c/%d-%d", rev, i), map[string]any{}))
	}
	r.append(0, app.Change{Kind: kind, DID: did, Since: rev - 1, Rev: rev}, ops...)
}

func TestAFailingEventIsRetriedAsInTapAndHoldsOnlyItsRepo(t *testing.T) {
	r := newRig(t, 1)
	r.appendRecords(app.Commit, alice, 2, 1)
	r.appendRecords(app.Commit, alice, 3, 1)
	r.appendRecords(app.Commit, "did:web:other.test", 4, 1)
	seconds := map[string][]float64{}
	r.postFor(time.Minute, func(at time.Duration, e wireEvent) int {
		key := e.Record.RKey
		if seconds[key] = append(seconds[key], 1+at.Seconds()); key == "2-0" {
			return []int{500, 302, 400, 401, 429, 503, 204}[len(seconds[key])-1]
		}
		return 200
	})
	require.InEpsilonSlice(t, []float64{1, 2, 4, 8, 16, 26, 36}, seconds["2-0"], retryJitter+0.01)
	require.InDeltaSlice(t, []float64{seconds["2-0"][6] + 0.01}, seconds["3-0"], 1e-6)
	require.Equal(t, []float64{1}, seconds["4-0"])
	require.Zero(t, r.queue.ack(nil))
}

func TestAnAppThatIsDownIsNotFloodedAndThenGetsEachEventOnce(t *testing.T) {
	const records, down = 3000, 30 * time.Second
	r, failed, handled := newRig(t, 1), 0, 0
	r.appendRecords(app.Snapshot, alice, 2, records)
	r.postFor(down+slowestRetry*3/2, func(at time.Duration, _ wireEvent) int {
		if at < down {
			failed++
			return 503
		}
		handled++
		return 200
	})
	require.LessOrEqual(t, failed, postsAtOnce*int(2+down/downPause))
	require.Equal(t, records, handled)
	require.Zero(t, r.queue.ack(nil))
}

func TestABackfillThatAlwaysFailsShutsNoOtherOut(t *testing.T) {
	r, handled := newRig(t, 1), 0
	r.appendRecords(app.Snapshot, alice, 2, 2000)
	r.appendRecords(app.Snapshot, "did:web:other.test", 2, 10)
	r.postFor(40*time.Second, func(_ time.Duration, e wireEvent) int {
		if e.Record.DID == alice {
			return 500
		}
		handled++
		return 200
	})
	require.Equal(t, 10, handled)
}

func TestNoEventIsLateWhileTheLeaseIsAwaited(t *testing.T) {
	const leaseAt = 20 * time.Second
	r, handled := newRig(t, 1), 0
	r.appendRecords(app.Snapshot, alice, 2, 10)
	r.postFrom(leaseAt, leaseAt+2*time.Second, func(at time.Duration, _ wireEvent) int {
		assert.GreaterOrEqual(t, at, leaseAt)
		handled++
		return 200
	})
	require.Equal(t, 10, handled)
}
