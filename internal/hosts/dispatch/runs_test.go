package dispatch

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func TestSmallReposOfOneHostAskForTheirPermitsTogether(t *testing.T) {
	const hosts, each, poll = 200, 100, 10 * ms
	type message struct {
		host string
		at   time.Time
	}
	perMessage := func(bytes int64) float64 {
		var mu sync.Mutex
		messages := map[message]int{}
		withRows(t, func(ctx context.Context, j *Job) bool {
			at := time.Now().Truncate(poll).Add(poll)
			mu.Lock()
			messages[message{j.Host, at}]++
			mu.Unlock()
			if syncx.Sleep(ctx, time.Until(at)); !j.Admit(0) {
				return false
			}
			j.Returned(true, bytes)
			return syncx.Sleep(ctx, 70*ms)
		}, func(t *testing.T, r *rows) {
			r.d.mostSlots = slots
			for i := range hosts {
				r.want(fmt.Sprint(i), priority.Backfill, 0, each)
			}
			r.doneAfter(time.Minute, "")
			for i := range hosts {
				assert.Equal(t, each, r.doneAfter(0, fmt.Sprint(i)))
			}
		})
		return hosts * each / float64(len(messages))
	}
	assert.Greater(t, perMessage(1000), 5.0)
	assert.Less(t, perMessage(slotBytes), 2.0, "large ones take turns")
}

func TestJobsThatWaitForAnotherServerAreBoundedAndHoldUpNoOtherHost(t *testing.T) {
	const hosts = 500
	var waiting atomic.Int32
	var answer chan struct{}
	withRows(t, func(ctx context.Context, j *Job) bool {
		if j.Host == "good" {
			return fetch(ctx, j, 0, 10*ms, 30*ms, 10*ms)
		} else if !j.Admit(0) {
			return false
		}
		j.Aside(func() {
			waiting.Add(1)
			<-answer
		})
		j.Returned(true, 0)
		return true
	}, func(t *testing.T, r *rows) {
		answer = make(chan struct{})
		for i := range hosts {
			r.want(fmt.Sprint(i), priority.Backfill, 0, 30)
		}
		r.doneAfter(time.Minute, "")
		assert.LessOrEqual(t, waiting.Load(), int32(crowdedJobs+hosts))
		r.want("good", priority.Backfill, 0, 5000)
		assert.Greater(t, r.doneAfter(2*time.Second, "good"), 2000)

		close(answer)
		r.doneAfter(time.Minute, "")
		for key, left := range r.wanted {
			assert.Empty(t, left, key)
		}
		assert.Zero(t, r.d.short.aside)
	})
}

func TestFewJobsWaitForAServerThatIsOnlySlow(t *testing.T) {
	const hosts, each = 500, 40
	var mu sync.Mutex
	var waiting, most int
	var answers <-chan time.Time
	count := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		waiting += n
		most = max(most, waiting)
	}
	withRows(t, func(ctx context.Context, j *Job) bool {
		if syncx.Sleep(ctx, 10*ms); !j.Admit(0) {
			return false
		}
		_ = j.Yield(ctx, func(ctx context.Context) error { syncx.Sleep(ctx, 30*ms); return nil })
		j.Aside(func() {
			count(1)
			<-answers
			count(-1)
		})
		j.Returned(true, 0)
		return true
	}, func(t *testing.T, r *rows) {
		r.d.mostSlots, answers = slots, time.Tick(ms)
		for i := range hosts {
			r.want(fmt.Sprint(i), priority.Backfill, 0, each)
		}
		r.doneAfter(hosts*each*ms+time.Second, "")
		for key, left := range r.wanted {
			assert.Empty(t, left, "the server was left idle: %v", key)
		}
		assert.LessOrEqual(t, most, crowdedJobs+hosts+slots)
	})
}
