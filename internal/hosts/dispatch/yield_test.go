package dispatch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// withYieldingLoad has one load, which gets its permit after 10 ms and then yields for an hour.
func withYieldingLoad(t *testing.T, fn func(*testing.T, *rows)) {
	withRows(t, func(ctx context.Context, j *Job) bool {
		if j.Class == priority.Repair {
			return fetch(ctx, j, 0, 0, 10*ms, 0)
		}
		return syncx.Sleep(ctx, 10*ms) && j.Admit(0) && j.Yield(ctx, func(ctx context.Context) error {
			syncx.Sleep(ctx, time.Hour)
			return ctx.Err()
		}) == nil
	}, func(t *testing.T, r *rows) {
		r.want("host", priority.Backfill, 0, 1)
		fn(t, r)
	})
}

func (r *rows) drop(host string, class priority.Class) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.wanted, queueKey{host, class})
}

func TestALoadThatYieldsGivesWayToItsReposRepair(t *testing.T) {
	for _, repairAt := range []time.Duration{5 * ms, time.Minute} {
		withYieldingLoad(t, func(t *testing.T, r *rows) {
			assert.Zero(t, r.doneAfter(repairAt, "host"))
			r.drop("host", priority.Backfill)
			r.want("host", priority.Repair, 0, 1)
			assert.Equal(t, 1, r.doneAfter(20*ms, "host"))
		})
	}
}

func TestALoadThatGaveWayToARepairWhichIsGoneBeginsAgain(t *testing.T) {
	withYieldingLoad(t, func(t *testing.T, r *rows) {
		r.doneAfter(ms, "host")
		r.want("host", priority.Repair, 0, 1)
		r.doneAfter(ms, "host")
		r.drop("host", priority.Repair)
		assert.Zero(t, r.doneAfter(time.Minute, "host"))
		assert.Equal(t, 1, r.doneAfter(time.Hour, "host"))
	})
}
