package dispatch

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

func TestTenThousandHostsThatHangLeaveAGoodOneItsWindow(t *testing.T) {
	withRows(t, func(ctx context.Context, j *Job) bool {
		if strings.HasPrefix(j.Host, "hung") {
			return fetch(ctx, j, 0, ms, time.Hour, 0)
		}
		return fetch(ctx, j, 0, 10*ms, 30*ms, 10*ms)
	}, func(t *testing.T, r *rows) {
		for i := range 10_000 {
			r.want(fmt.Sprint("hung", i), priority.Backfill, 0, 1)
		}
		time.Sleep(10 * time.Second)
		r.want("good", priority.Backfill, 0, 5000)
		assert.Greater(t, r.doneAfter(2*time.Second, "good"), 2000)
	})
}

func TestAHostThatIsDownHasNoJobUntilItsTime(t *testing.T) {
	var returns time.Time
	withRows(t, func(ctx context.Context, j *Job) bool {
		if wait := time.Until(returns); wait > 0 {
			j.PutOff(wait)
			return false
		}
		return fetch(ctx, j, 0, ms, ms, ms)
	}, func(t *testing.T, r *rows) {
		returns = time.Now().Add(time.Minute)
		r.want("down", priority.Repair, 0, 20)
		assert.Zero(t, r.doneAfter(59*time.Second, "down"))
		r.d.mu.Lock()
		assert.Empty(t, r.d.claims)
		r.d.mu.Unlock()
		assert.Equal(t, 20, r.doneAfter(2*time.Second, "down"))
	})
}
