package sweep

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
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
	// The load is in questions a second: each repo once in six minutes, nine tenths of the allowance, or a quarter of it.
	for repos, c := range map[int]struct {
		turn time.Duration
		load float64
	}{10: {cycle, 10.0 / 360}, 200: {cycle, 200.0 / 360}, 3000: {cycle, 3000.0 / 360}, 5000: {MaxCost, 9}, 10_000: {4200 * time.Second, 2.5}} {
		turn := c.turn
		t.Run(fmt.Sprint(repos), func(t *testing.T) {
			withRig(t, 10, repos/10, 10, func(t *testing.T, r *rig) {
				time.Sleep(firstDoubt + turn)
				r.with(func() { r.questions = 0 })
				for at := 5 * time.Second; at <= 1500*time.Second; at += 5 * time.Second {
					time.Sleep(5 * time.Second)
					require.Equal(t, repos, r.askedWithin(turn))
					require.LessOrEqual(t, r.askedWithin(doubtTime), leastDoubted, "so many stand ahead of a repair")
					r.with(func() {
						require.LessOrEqual(t, r.questions, min(repos, 64)+int(c.load*(at+2*time.Second).Seconds()), "after %s", at)
					})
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
			if n.room.take(n.origin.Add(at), 1000, 10) {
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

func TestLargeHostsLeaveSmallOnesTheirQuestions(t *testing.T) {
	type host struct {
		repos, part, asked int64
		next               time.Time
	}
	n, hosts := NewNode(nil, nil, nil), []*host{{repos: 400_000, part: 6000}, {repos: 300_000, part: 6000}, {repos: 3200, part: 64}}
	for at := time.Duration(0); at < doubtTurn; at += 200 * time.Millisecond {
		for _, h := range hosts {
			if now := n.origin.Add(at); !now.Before(h.next) && n.room.take(now, h.repos, h.part) {
				h.asked, h.next = h.asked+h.part, now.Add(doubtTurn/time.Duration(h.repos/h.part))
			}
		}
	}
	require.Equal(t, hosts[2].repos, hosts[2].asked)
	require.InDelta(t, doubtRate*doubtTurn.Seconds(), hosts[0].asked+hosts[1].asked+hosts[2].asked, 6000)
}

// An allowance that is found by trial keeps changing, and the size of the parts with it.
func TestNoRepoMissesItsTurnWhenThePartsChangeInSize(t *testing.T) {
	withRig(t, 3, 1000, 20, func(t *testing.T, r *rig) {
		time.Sleep(cycle)
		for i := range 100 {
			r.limiter.SetLimit(rate.Limit(15 + i*7%11))
			time.Sleep(20 * time.Second)
			require.Equal(t, len(r.dids), r.askedWithin(doubtTurn+15*time.Second))
		}
	})
}

func TestARestartPutsNoQuestionOffBeyondTenMinutes(t *testing.T) {
	withRig(t, 10, 520, 10, func(t *testing.T, r *rig) {
		time.Sleep(firstDoubt + MaxCost)
		for range 600 {
			time.Sleep(time.Second)
			require.Equal(t, len(r.dids), r.askedWithin(MaxCost), "the parts' delays have added up")
		}
		r.failOver(t)
		for range 600 {
			time.Sleep(time.Second)
			require.Equal(t, len(r.dids), r.askedWithin(10*time.Minute))
		}
	})
}

func TestPartsGrowAtAHostWithNoKnownLimitOnlyIfItKeepsUp(t *testing.T) {
	withRig(t, 12, 1000, 10, func(t *testing.T, r *rig) {
		r.unlimited, r.answerTime = true, 4*time.Second
		r.failOver(t)
		time.Sleep(cycle + time.Minute)
		require.Equal(t, len(r.dids), r.askedWithin(cycle))
	})
	withRig(t, 12, 1000, 10, func(t *testing.T, r *rig) {
		r.unlimited, r.answerTime = true, 20*time.Second
		r.failOver(t)
		for range 60 {
			time.Sleep(10 * time.Second)
			require.LessOrEqual(t, r.askedWithin(r.answerTime), leastDoubted)
		}
	})
}

func TestAnAccountWhoseStatusFailsStopsNoOtherQuestion(t *testing.T) {
	for _, repos := range []int{2, 101} {
		withRig(t, 2, 100, 10, func(t *testing.T, r *rig) {
			r.dids = r.dids[:repos]
			r.answers = func(_ context.Context, _, did string) bool { return did != r.dids[repos-1] }
			r.failOver(t)
			for range 10 {
				time.Sleep(cycle)
				require.Equal(t, repos, r.askedWithin(doubtTurn+time.Second))
			}
		})
	}
}
