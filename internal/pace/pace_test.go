package pace

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const ms = time.Millisecond

// pausedShare feeds a pacer a sample each millisecond, and returns the part of
// the time that backfill was paused.
func pausedShare(p *Pacer, d time.Duration, sample func(i int)) float64 {
	paused, steps := 0, int(d/ms)
	for i := range steps {
		time.Sleep(ms)
		if sample(i); p.pause() != "" {
			paused++
		}
	}
	return float64(paused) / float64(steps)
}

func lagOf(p *Pacer, d time.Duration) func(int) { return func(int) { p.Observe(d, time.Now()) } }

func TestBackfillYieldsToLagButNotToASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		least := max(leastCores, p.cores/16)
		require.Zero(t, pausedShare(p, time.Second, lagOf(p, 10*ms)))
		require.Zero(t, pausedShare(p, 3*time.Second, lagOf(p, 70*ms)))
		require.Equal(t, least, p.share)
		pausedShare(p, period, lagOf(p, 300*ms))
		require.Equal(t, 1.0, pausedShare(p, time.Second, lagOf(p, 300*ms)))
		pausedShare(p, 2*lagMemory, lagOf(p, 300*ms))
		require.Zero(t, pausedShare(p, 10*time.Second, lagOf(p, 300*ms)), "this is as fast as it gets")
		require.Zero(t, p.Lateness())
	})
}

func TestBackfillYieldsToALateStreamButNotToWrongClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		age := func(late time.Duration) func(int) {
			return func(i int) {
				// Our clock is an hour fast, and a fifth of the hosts' are far off.
				p.Arrived("a busier relay, on time", 0, time.Now())
				p.Arrived("a busier relay, on time", 0, time.Now())
				p.Arrived("relay", time.Hour+late+[]time.Duration{0, 5 * ms, 20 * ms, 40 * ms, time.Duration(i%3-1) * 24 * time.Hour}[i%5], time.Now())
			}
		}
		require.Zero(t, pausedShare(p, 5*time.Second, age(0)))
		require.InDelta(t, 0.96, pausedShare(p, 20*time.Second, age(time.Second)), 0.02)
		require.InDelta(t, time.Second, p.Lateness().OnTheWay, float64(50*ms))
		require.False(t, p.Overloaded())
		require.Less(t, pausedShare(p, 20*time.Second, age(0)), 0.03)
		pausedShare(p, time.Second, age(time.Second))
		time.Sleep(time.Second)
		require.Zero(t, p.Lateness(), "a quiet stream is not late")
	})
}

func TestADownloadYieldsOnlyUntilCommitsHaveWaitedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, strained := New(), func() string { return "a disk is full" }
		// load runs a first load, and counts its steps: beginning, and one write.
		var steps atomic.Int32
		load := func(awaited syncx.Signal) {
			patience, done := p.Patience(t.Context(), awaited)
			defer done()
			release, err := p.Begin(t.Context(), patience, actor.Backfill, strained)
			if err == nil {
				defer release()
				if steps.Add(1); p.carryOn(t.Context(), actor.Backfill, strained) == nil {
					steps.Add(1)
				}
			}
		}
		stepsAfter := func(d time.Duration) int32 {
			time.Sleep(d)
			synctest.Wait()
			return steps.Swap(0)
		}
		early, late := syncx.NewSignal(), syncx.NewSignal()
		early.Raise()
		go load(early)
		go load(late)
		require.Zero(t, stepsAfter(hurryAfter-ms))
		require.EqualValues(t, 2, stepsAfter(ms))
		require.Zero(t, stepsAfter(time.Minute))
		late.Raise()
		require.EqualValues(t, 2, stepsAfter(0))
		require.Zero(t, p.hurried.Load())
	})
}

func TestOnlyLagThatBackfillCannotCauseIsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		pausedShare(p, time.Second, lagOf(p, 10*ms))
		pausedShare(p, time.Second, lagOf(p, 2*pauseLateness))
		require.False(t, p.Overloaded())
		pausedShare(p, 2*period, lagOf(p, time.Second))
		require.True(t, p.Overloaded())
		time.Sleep(latenessLasts)
		require.False(t, p.Overloaded())
	})
}

func TestQueriesAreRationedOnlyInOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		admitted := func() (n int) {
			ctx, cancel := context.WithTimeout(t.Context(), ms)
			defer cancel()
			for ; n < 1000; n++ {
				release, err := p.Query(ctx)
				if err != nil {
					break
				}
				defer release()
			}
			return n
		}
		pausedShare(p, time.Second, lagOf(p, 10*ms))
		require.Equal(t, 1000, admitted())
		pausedShare(p, 2*period, lagOf(p, time.Second))
		require.Equal(t, max(1, runtime.GOMAXPROCS(0)/8), admitted())
	})
}
