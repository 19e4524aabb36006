package staleness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// overdue has repos commit at random until the second 80, and lose some of that. It returns how many are counted, and how many truly are.
func overdue(every time.Duration, lost func(made time.Time, r *rand.Rand) bool) (counted, truly int64) {
	tracker := NewTracker(1, 0, 0, nil, at(0))
	r, now := rand.New(rand.NewPCG(1, 2)), at(80)
	for i := range 2000 {
		var held, first, last time.Time
		for made := at(-600); made.Before(now); made = made.Add(time.Duration(r.ExpFloat64() * float64(every))) {
			if made.After(at(0)) && lost(made, r) {
				first, last = earlier(made, first), made
			} else if first.IsZero() {
				held = made
			} else {
				tracker.Note(did(i), inStep, Standing{Cause: Gap, Host: "a", Rev: 1, Held: held, Lacks: last}, made)
				if now.Sub(first) >= OverdueAfter {
					truly++
				}
				break
			}
		}
	}
	return tracker.Report(now).Overdue, truly
}

func TestALongLossIsDatedByItsFirstCommits(t *testing.T) {
	for _, every := range []time.Duration{2 * time.Second, 10 * time.Second, 30 * time.Second} {
		counted, truly := overdue(every, func(made time.Time, _ *rand.Rand) bool { return made.Before(at(50)) })
		require.InEpsilon(t, truly, counted, 0.15, every)
	}
}

func TestSingleLostFramesAreNotTakenForALongLoss(t *testing.T) {
	for _, every := range []time.Duration{2 * time.Second, 10 * time.Second} {
		counted, truly := overdue(every, func(_ time.Time, r *rand.Rand) bool { return r.IntN(10) == 0 })
		require.InEpsilon(t, truly, counted, 0.15, every)
	}
}

func TestANewLossAmongIdleReposIsNotTakenForAnOldOne(t *testing.T) {
	tracker := NewTracker(1, 0, 0, nil, at(0))
	for i := range 5 {
		tracker.Note(did(i), inStep, Standing{Cause: Gap, Host: "a", Rev: 1, Held: at(0).Add(-time.Duration(1+i) * time.Hour), Lacks: at(0)}, at(0))
	}
	require.Zero(t, tracker.Report(at(20)).Overdue)
	require.EqualValues(t, 5, tracker.Report(at(60)).Overdue)
}
