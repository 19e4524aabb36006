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
func pausedShare(p *Pacer, now *time.Time, d time.Duration, sample func(i int, now time.Time)) float64 {
	paused, steps := 0, int(d/ms)
	for i := range steps {
		*now = now.Add(ms)
		if sample(i, *now); p.pausedUntil.After(*now) {
			paused++
		}
	}
	return float64(paused) / float64(steps)
}

func TestBackfillYieldsToLagButNotToASlowDisk(t *testing.T) {
	p, now := New(), time.Unix(1e9, 0)
	lag := func(d time.Duration) func(int, time.Time) { return func(_ int, now time.Time) { p.Observe(d, now) } }
	require.Zero(t, pausedShare(p, &now, time.Second, lag(10*ms)))
	require.Zero(t, pausedShare(p, &now, 3*time.Second, lag(70*ms)))
	require.InDelta(t, maxNarrowing, p.narrowingLocked(now), 0.5)
	require.Equal(t, 1.0, pausedShare(p, &now, time.Second, lag(300*ms)))
	pausedShare(p, &now, 30*time.Second, lag(300*ms))
	require.Zero(t, pausedShare(p, &now, 10*time.Second, lag(300*ms)), "this is as fast as it gets")
	require.Equal(t, 1.0, p.narrowingLocked(now))
}

func TestBackfillYieldsToALateStreamButNotToWrongClocks(t *testing.T) {
	p, now := New(), time.Unix(1e9, 0)
	age := func(late time.Duration) func(int, time.Time) {
		return func(i int, now time.Time) {
			// Our clock is an hour fast, and a fifth of the hosts' are far off.
			p.Arrived(time.Hour+late+[]time.Duration{0, 5 * ms, 20 * ms, 40 * ms, time.Duration(i%3-1) * 24 * time.Hour}[i%5], now)
		}
	}
	require.Zero(t, pausedShare(p, &now, 5*time.Second, age(0)))
	require.InDelta(t, 0.96, pausedShare(p, &now, 20*time.Second, age(time.Second)), 0.02)
	require.InDelta(t, time.Second, p.StreamLate(now), float64(50*ms))
	require.Zero(t, p.StreamLate(now.Add(time.Minute)), "a quiet stream is not late")
	require.Less(t, pausedShare(p, &now, 20*time.Second, age(0)), 0.03)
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
		p.Observe(10*ms, time.Now())
		p.Observe(2*pauseLag, time.Now())
		require.False(t, p.Overloaded())
		p.Observe(time.Second, time.Now())
		require.True(t, p.Overloaded())
		time.Sleep(overloadFor)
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
		p.Observe(10*ms, time.Now())
		require.Equal(t, 1000, admitted())
		p.Observe(time.Second, time.Now())
		require.Equal(t, max(1, runtime.GOMAXPROCS(0)/8), admitted())
	})
}
