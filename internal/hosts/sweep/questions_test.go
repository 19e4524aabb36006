package sweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// The rig's host lists every account as active.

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

func (r *rig) questionsIn(d time.Duration) (n int) {
	r.with(func() { r.questions = 0 })
	time.Sleep(d)
	r.with(func() { n = r.questions })
	return n
}

func TestAHostThatListsEveryAccountAsActiveIsAskedAboutEachInTurn(t *testing.T) {
	// The load is in questions a second: each repo once in six minutes, nine tenths of the allowance, or a quarter of it.
	for repos, c := range map[int]struct {
		turn time.Duration
		load float64
	}{10: {cycle, 10.0 / 360}, 200: {cycle, 200.0 / 360}, 3000: {cycle, 3000.0 / 360}, 5000: {MaxCost, 9}, 10_000: {4200 * time.Second, 2.5}} {
		t.Run(fmt.Sprint(repos), func(t *testing.T) {
			withRig(t, 10, repos/10, 10, func(t *testing.T, r *rig) {
				r.load()
				time.Sleep(firstRound + c.turn)
				questions := 0
				for at := 5 * time.Second; at <= 1500*time.Second; at += 5 * time.Second {
					questions += r.questionsIn(5 * time.Second)
					require.Equal(t, repos, r.askedWithin(c.turn))
					require.LessOrEqual(t, r.askedWithin(6*time.Second), 64)
					require.LessOrEqual(t, questions, min(repos, 64)+int(c.load*(at+2*time.Second).Seconds()), "after %s", at)
				}
			})
		})
	}
}

func TestTheFirstRoundEndsWithinACycle(t *testing.T) {
	for repos, unlimited := range map[int]bool{1000: false, 5000: true, 12_000: true} {
		withRig(t, 2, repos/2, 10, func(t *testing.T, r *rig) {
			if r.unlimited = unlimited; unlimited {
				r.limiter.SetLimit(unlimitedRate)
			}
			r.answer = func(string) (time.Duration, error) { return slowAnswer, nil }
			r.failOver(t)
			r.load()
			time.Sleep(cycle)
			require.Equal(t, repos, r.askedWithin(cycle))
		})
	}
}

func TestADownloadStandsInForAQuestionWhereTheNextRoundIsInTime(t *testing.T) {
	for repos, spared := range map[int]bool{200: false, 3000: true, 5000: false} {
		withRig(t, 10, repos/10, 10, func(t *testing.T, r *rig) {
			r.load()
			time.Sleep(firstRound - time.Second)
			r.with(func() { r.downloaded = time.Now() })
			require.Equal(t, spared, r.questionsIn(freshFor-time.Second) == 0, "%d repos", repos)
			time.Sleep(MaxCost - freshFor)
			require.Equal(t, repos, r.askedWithin(MaxCost))
		})
	}
}

func TestABusyHostIsAskedAboutFewAccountsInARound(t *testing.T) {
	withRig(t, 3, busyQuestions, 10, func(t *testing.T, r *rig) {
		r.load()
		r.with(func() { r.busy = true })
		for range 3 * cycle / time.Second {
			time.Sleep(time.Second)
			require.LessOrEqual(t, r.askedWithin(5*time.Minute), busyQuestions)
		}
		require.Equal(t, len(r.dids), r.askedWithin(3*cycle))
	})
}

func TestQuestionsDoNotPileUpAtAHostThatIsSlowerThanItsAllowance(t *testing.T) {
	for _, c := range []struct {
		repos     int
		allowance float64
		unlimited bool
	}{{1000, 10, false}, {1000, 100, false}, {12_000, 100, true}} {
		withRig(t, 2, c.repos/2, c.allowance, func(t *testing.T, r *rig) {
			r.unlimited, r.answer = c.unlimited, func(string) (time.Duration, error) { return time.Minute, nil }
			r.failOver(t)
			r.load()
			for range 20 * 60 {
				time.Sleep(time.Second)
				r.with(func() { require.LessOrEqual(t, r.open, maxOpen) })
			}
			require.GreaterOrEqual(t, r.askedWithin(time.Hour), 1000)
		})
	}
}

func TestQuestionsThatFailGoOneAtATimeAndRarely(t *testing.T) {
	withRig(t, 2, 500, 10, func(t *testing.T, r *rig) {
		r.load()
		time.Sleep(firstRound + time.Minute)
		r.with(func() { r.answer = func(string) (time.Duration, error) { return 0, errors.New("host answered 502") } })
		require.Less(t, r.questionsIn(10*time.Minute), 20)
		r.with(func() { r.answer = nil })
		time.Sleep(cycle)
		require.Equal(t, len(r.dids), r.askedWithin(cycle))
	})
}

func TestNewOwnersDoNotPutOffTheQuestions(t *testing.T) {
	for _, repos := range []int{10, 1000} {
		withRig(t, 2, repos/2, 10, func(t *testing.T, r *rig) {
			r.load()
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
		r.own(Saved{AskAt: time.Now().Add(time.Hour), Held: true})
		r.until(t, firstRound+time.Second, func() bool { return len(r.asked) > 0 })
		r.until(t, 10*time.Second, func() bool { return len(r.asked) == len(r.dids) })
	})
}

func TestLargeHostsLeaveSmallOnesTheirShareOfANodesQuestions(t *testing.T) {
	withRig(t, 1, 3200, 1e6, func(t *testing.T, r *rig) {
		large := &rig{limiter: r.limiter, asked: map[string]time.Time{}}
		for i := range 100_000 {
			large.dids = append(large.dids, fmt.Sprintf("%08d", i))
		}
		const perSecond = 100
		n := NewNode(Config{Ask: large.ask, Mirror: large})
		n.questions = r.host.node.questions
		n.questions.SetLimit(perSecond)
		r.load()
		time.Sleep(firstRound)
		for _, name := range []string{"a", "b"} {
			h := n.Host(r.host.owner, name, Saved{Repos: 100_000, Active: 100_000, Held: true, Shards: []int{0}})
			h.facts = facts{now: time.Now(), Outlook: Outlook{Rate: 1e6}}
			r.host.owner.Go(func(ctx context.Context) { _ = h.askRound(ctx) })
		}
		questions := r.questionsIn(roundEvery)
		require.Equal(t, len(r.dids), r.askedWithin(cycle))
		large.with(func() { require.InDelta(t, perSecond*roundEvery.Seconds(), questions+large.questions, nodeQuestions+1) })
	})
}

// An allowance that is found by trial keeps changing.
func TestNoRepoMissesItsTurnWhenTheAllowanceChanges(t *testing.T) {
	withRig(t, 3, 1000, 20, func(t *testing.T, r *rig) {
		r.load()
		time.Sleep(cycle)
		for i := range 100 {
			r.limiter.SetLimit(rate.Limit(15 + i*7%11))
			time.Sleep(20 * time.Second)
			require.Equal(t, len(r.dids), r.askedWithin(roundEvery+15*time.Second))
		}
	})
}

func TestARestartPutsNoQuestionOffBeyondTenMinutes(t *testing.T) {
	withRig(t, 10, 520, 10, func(t *testing.T, r *rig) {
		r.load()
		time.Sleep(firstRound + MaxCost)
		for range 600 {
			time.Sleep(time.Second)
			require.Equal(t, len(r.dids), r.askedWithin(MaxCost), "delays have added up")
		}
		r.failOver(t)
		for range 600 {
			time.Sleep(time.Second)
			require.Equal(t, len(r.dids), r.askedWithin(10*time.Minute))
		}
	})
}

func TestAnAccountWhoseStatusFailsStopsNoOtherQuestion(t *testing.T) {
	for repos, broken := range map[int]int{2: 1, 3: 0, 101: 50} {
		withRig(t, 1, repos, 10, func(t *testing.T, r *rig) {
			r.load()
			r.with(func() {
				r.answer = func(did string) (_ time.Duration, err error) {
					if did == r.dids[broken] {
						err = errors.New("host answered 502")
					}
					return 0, err
				}
			})
			for range 10 {
				time.Sleep(cycle)
				require.Equal(t, repos-1, r.askedWithin(roundEvery+5*time.Second))
			}
		})
	}
}

func TestNewOwnersKeepTheOrderOfManySmallHostsRounds(t *testing.T) {
	withRig(t, 1, 1, 1e6, func(t *testing.T, r *rig) {
		r.stop()
		saved, asked := make([]Saved, 3000), map[string]time.Time{}
		var longest time.Duration
		cfg := Config{Mirror: r, Log: r.host.node.Log, Ask: func(_ context.Context, host string, _ Held, _ bool) (bool, error) {
			r.with(func() { longest, asked[host] = max(longest, time.Since(cmp.Or(asked[host], time.Now()))), time.Now() })
			return true, nil
		}}
		for i := range saved {
			saved[i] = Saved{Began: time.Now(), Repos: 1, Active: 1, Held: true, Shards: []int{0}}
		}
		for _, minutes := range []time.Duration{10, 4, 4, 6} {
			n := NewNode(cfg)
			n.repeats.starts.SetBurst(0) // No listing begins.
			o, hosts := newOwner(n, func() Outlook { return Outlook{Hosts: 30_000} }), make([]*Host, len(saved))
			for i := range hosts {
				hosts[i] = n.Host(o, strconv.Itoa(i), saved[i])
			}
			time.Sleep(minutes * time.Minute)
			o.stop()
			for i, h := range hosts {
				saved[i] = h.saved
			}
		}
		require.Equal(t, len(saved), len(asked)) //nolint:testifylint // Len would print them all.
		require.Less(t, longest, cycle)
	})
}
