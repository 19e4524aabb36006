package sweep

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r *rig) askedWithin(d time.Duration) (repos int) {
	r.with(func() {
		for _, at := range r.asked {
			if time.Since(at) < d {
				repos++
			}
		}
	})
	return repos
}

func TestALargeHostThatListsEveryAccountAsActiveIsAskedAboutEachWithinACycle(t *testing.T) {
	withRig(t, 2, 500, 10, func(t *testing.T, r *rig) {
		r.until(t, time.Minute, func() bool { return r.passes > 0 })
		time.Sleep(cycle)
		r.with(func() { require.Equal(t, len(r.dids), len(r.asked)) }) //nolint:testifylint // Len would print them all.
	})
}

func TestAHostThatListsEveryAccountAsActiveIsAskedAboutEachInTurn(t *testing.T) {
	for repos, turn := range map[int]time.Duration{10: cycle, 200: cycle, 3000: cycle, 5000: MaxCost, 10_000: 4200 * time.Second} {
		t.Run(fmt.Sprint(repos), func(t *testing.T) {
			withRig(t, 10, repos/10, 10, func(t *testing.T, r *rig) {
				time.Sleep(firstDoubt + turn)
				for range 300 {
					time.Sleep(5 * time.Second)
					require.Equal(t, repos, r.askedWithin(turn))
					require.LessOrEqual(t, r.askedWithin(doubtTime), leastDoubted, "so many stand ahead of a repair")
				}
			})
		})
	}
}

func TestABusyHostThatListsEveryAccountAsActiveIsAskedAboutOnePartInATurn(t *testing.T) {
	withRig(t, 3, leastDoubted, 10, func(t *testing.T, r *rig) {
		for range 3 * cycle / time.Second {
			r.with(func() { r.event = time.Now() })
			time.Sleep(time.Second)
			require.LessOrEqual(t, r.askedWithin(pollAfter), leastDoubted)
		}
		require.Equal(t, len(r.dids), r.askedWithin(3*cycle))
	})
}

func TestQuestionsDoNotPileUpAtAHostThatIsSlowerThanItsAllowance(t *testing.T) {
	withRig(t, 2, 500, 10, func(t *testing.T, r *rig) {
		r.answerTime = time.Minute
		for range 20 * 60 {
			time.Sleep(time.Second)
			require.LessOrEqual(t, r.askedWithin(r.answerTime), leastDoubted)
		}
		require.Equal(t, len(r.dids), r.askedWithin(time.Hour))
	})
}

func TestANewOwnerGoesOnWithTheQuestions(t *testing.T) {
	withRig(t, 2, 500, 10, func(t *testing.T, r *rig) {
		for range 5 {
			time.Sleep(firstDoubt + doubtTurn/4)
			r.failOver(t)
		}
		require.Equal(t, len(r.dids), r.askedWithin(time.Hour))
	})
}

func TestANodeHurriesOnlySoManyQuestions(t *testing.T) {
	n, hurried := NewNode(nil, nil, nil), 0
	for at := time.Duration(0); at < time.Minute; at += 250 * time.Millisecond {
		for range 100 {
			if n.hurry(n.origin.Add(at), 10) {
				hurried += 10
			}
		}
	}
	require.InEpsilon(t, 60*doubtRate, hurried, 0.02)
}

func TestNewOwnersDoNotPutOffTheQuestions(t *testing.T) {
	for _, repos := range []int{10, 1000} {
		withRig(t, 2, repos/2, 10, func(t *testing.T, r *rig) {
			for minute := range 60 {
				time.Sleep(time.Minute)
				if r.failOver(t); minute >= 10 {
					require.Equal(t, repos, r.askedWithin(cycle), "in minute %d", minute)
				}
			}
		})
	}
}

func TestAWrongClockDoesNotPutOffTheNextOwnersQuestions(t *testing.T) {
	withRig(t, 1, 10, 10, func(t *testing.T, r *rig) {
		r.stop()
		r.own(2, Saved{DoubtAt: time.Now().Add(time.Hour)})
		r.until(t, firstDoubt+time.Second, func() bool { return len(r.asked) == len(r.dids) })
	})
}

func TestAHostWithNoKnownLimitGetsSmallParts(t *testing.T) {
	withRig(t, 1, 500, 10, func(t *testing.T, r *rig) {
		r.until(t, time.Minute, func() bool { return r.passes > 0 })
		r.stop()
		var wg sync.WaitGroup
		r.host.mu.Lock()
		r.host.rate = 0
		r.host.doubtLocked(t.Context(), &wg, time.Now().Add(firstDoubt))
		r.host.mu.Unlock()
		wg.Wait()
		require.InDelta(t, leastDoubted-1, r.askedWithin(time.Hour), 1)
	})
}
