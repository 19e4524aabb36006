package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

func TestADistantHostGetsManyDownloadsAtOnce(t *testing.T) {
	withRows(t, func(ctx context.Context, j *Job) bool { return fetch(ctx, j, time.Hour, 10*ms, 200*ms, 2*ms) }, func(t *testing.T, r *rows) {
		r.want("far", priority.Backfill, 0, 20_000)
		before := r.doneAfter(3*time.Second, "far")
		assert.Greater(t, r.doneAfter(time.Second, "far")-before, 2000)
	})
}

func TestAHostThatSlowsUnderLoadGetsFew(t *testing.T) {
	var running atomic.Int64
	withRows(t, func(ctx context.Context, j *Job) bool {
		defer running.Add(-1)
		return fetch(ctx, j, time.Hour, ms, time.Duration(max(running.Add(1), 20))*10*ms, 0)
	}, func(t *testing.T, r *rows) {
		r.want("overworked", priority.Backfill, 0, 20_000)
		for range 60 {
			r.doneAfter(time.Second, "")
			assert.Less(t, running.Load(), int64(2*usualWindow))
		}
	})
}

func TestNodesShareTheWindowOfAnOverworkedHost(t *testing.T) {
	const nodes = 8
	var running atomic.Int64
	withRows(t, func(ctx context.Context, j *Job) bool {
		defer running.Add(-nodes)
		j.Share(nodes) // Each of the others has as many downloads open.
		return fetch(ctx, j, time.Hour, ms, time.Duration(max(running.Add(nodes), 20))*10*ms, 0)
	}, func(t *testing.T, r *rows) {
		r.want("overworked", priority.Backfill, 0, 20_000)
		for range 60 {
			r.doneAfter(time.Second, "")
			assert.Less(t, running.Load(), int64(2*usualWindow))
		}
	})
}
