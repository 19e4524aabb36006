package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	p, now := NewPacer(), time.Unix(1e9, 0)
	lag := func(d time.Duration) func(int, time.Time) { return func(_ int, now time.Time) { p.observe(d, now) } }
	require.Zero(t, pausedShare(p, &now, time.Second, lag(10*ms)))
	require.Zero(t, pausedShare(p, &now, 3*time.Second, lag(70*ms)))
	require.InDelta(t, maxNarrowing, p.narrowingLocked(now), 0.5)
	require.Equal(t, 1.0, pausedShare(p, &now, time.Second, lag(300*ms)))
	pausedShare(p, &now, 30*time.Second, lag(300*ms))
	require.Zero(t, pausedShare(p, &now, 10*time.Second, lag(300*ms)), "this is as fast as it gets")
	require.Equal(t, 1.0, p.narrowingLocked(now))
}

func TestBackfillYieldsToALateStreamButNotToWrongClocks(t *testing.T) {
	p, now := NewPacer(), time.Unix(1e9, 0)
	age := func(late time.Duration) func(int, time.Time) {
		return func(i int, now time.Time) {
			// Our clock is an hour fast, and a fifth of the hosts' are far off.
			p.arrived(time.Hour+late+[]time.Duration{0, 5 * ms, 20 * ms, 40 * ms, time.Duration(i%3-1) * 24 * time.Hour}[i%5], now)
		}
	}
	require.Zero(t, pausedShare(p, &now, 5*time.Second, age(0)))
	require.InDelta(t, 0.96, pausedShare(p, &now, 20*time.Second, age(time.Second)), 0.02)
	require.Less(t, pausedShare(p, &now, 20*time.Second, age(0)), 0.03)
}
