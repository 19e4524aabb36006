package dispatch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

func TestRepairsWithWaitingCommitsGoFirstAndStarveNone(t *testing.T) {
	permits := rate.NewLimiter(50, 1)
	withRows(t, func(ctx context.Context, j *Job) bool {
		assert.Equal(t, priority.Repair, j.Class)
		return permits.Wait(ctx) == nil && fetch(ctx, j, 0, 0, 100*ms, 0)
	}, func(t *testing.T, r *rows) {
		left := func(rows priority.Class) int {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.wanted[queueKey{"h", rows}])
		}
		r.want("h", priority.Repair, 0, 20_000)
		time.Sleep(10 * time.Second)
		r.want("h", priority.Awaited, 19_990, 10)
		before := r.doneAfter(time.Second, "h")
		assert.Zero(t, left(priority.Awaited), "they overtake all others")

		r.want("h", priority.Awaited, 10_000, 2000)
		r.want("h", priority.MuchAwaited, 15_000, 2000)
		assert.InDelta(t, 2000, r.doneAfter(40*time.Second, "h")-before, 10)
		assert.InDelta(t, 1000, left(priority.MuchAwaited), 20)
		assert.InDelta(t, 1500, left(priority.Awaited), 20)
	})
}
