package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func TestARankingIsExactHoweverTheSharesLie(t *testing.T) {
	withheld, summed := 0, 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		shards, totals := make([]map[string]int64, 1+random.IntN(8)), map[string]int64{}
		scale, rows := 1+random.Int64N(1<<random.IntN(10)), 1+random.IntN(30)
		for s := range shards {
			shards[s] = map[string]int64{}
			for range random.IntN(200) {
				key, share := fmt.Sprint(random.IntN(100)), random.Int64N(scale+1)-scale/4
				shards[s][key] += share
				totals[key] += share
			}
		}
		r := ranker{Ranking: Ranking{Size: 1 + random.IntN(1<<random.IntN(8))}, shards: len(shards)}
		r.read = func(s int, rg layers.ShareRange) (sharePage, error) {
			page := sharePage{Slack: rg.Slack}
			keys := slices.DeleteFunc(slices.Sorted(maps.Keys(shards[s])), func(key string) bool { return key < string(rg.From) })
			if len(keys) > rows {
				keys, page.Next = keys[:rows], []byte(keys[rows])
			}
			for _, key := range keys {
				if share := shards[s][key]; share > rg.Slack || rg.Slack == 0 {
					page.Shares = append(page.Shares, Counter{Key: []byte(key), Value: share})
				} else {
					withheld++
				}
			}
			return page, nil
		}
		r.sum = func(keys [][]byte) ([]int64, error) {
			summed += len(keys)
			return mapErr(keys, func(key []byte) (int64, error) { return totals[string(key)], nil })
		}
		var want []Counter
		for key, total := range totals {
			if total > 0 {
				want = append(want, Counter{Key: []byte(key), Value: total})
			}
		}
		slices.SortFunc(want, func(a, b Counter) int { return cmp.Or(int(b.Value-a.Value), bytes.Compare(a.Key, b.Key)) })
		got, err := r.run()
		require.NoError(t, err)
		require.Equal(t, want[:min(len(want), r.Size)], got, "seed %d", seed)
	}
	require.Greater(t, min(withheld, summed), 1000, "the short cuts were hardly taken")
}

// fakeRanking takes so much work and time, and counts its runs.
type fakeRanking struct {
	work   time.Duration
	runs   atomic.Int64
	broken atomic.Bool
}

var errBroken = errors.New("broken")

func (f *fakeRanking) rank(ctx context.Context) (Top, time.Duration, error) {
	top := Top{Counters: []Counter{{Key: []byte("k"), Value: f.runs.Add(1)}}, AsOf: time.Now()}
	if syncx.Sleep(ctx, f.work); f.broken.Load() {
		return Top{}, f.work, errBroken
	}
	return top, f.work, nil
}

func inRankings(t *testing.T, test func(*testing.T, *rankings)) {
	synctest.Test(t, func(t *testing.T) {
		q := &Service{rankings: newRankings(), leases: newLeases(nil)}
		go q.KeepRankings(t.Context())
		test(t, q.rankings)
	})
}

func TestASlowRankingKeepsNobodyWaitingAndKeepsToItsShare(t *testing.T) {
	inRankings(t, func(t *testing.T, all *rankings) {
		slow, began := &fakeRanking{work: time.Minute}, time.Now()
		for range 3 {
			_, err := all.top(t.Context(), rankingKey{}, slow.rank)
			require.ErrorIs(t, err, ErrNotRanked)
			require.Equal(t, firstWait, time.Since(began))
		}
		for range 109 {
			time.Sleep(time.Minute)
			asked := time.Now()
			top, err := all.top(t.Context(), rankingKey{}, slow.rank)
			require.NoError(t, err)
			require.Zero(t, time.Since(asked))
			require.LessOrEqual(t, time.Since(top.AsOf), 12*time.Minute)
			require.Equal(t, "k", string(top.Counters[0].Key))
			top.Counters[0].Key[0] = 'x'
		}
		require.EqualValues(t, 10, slow.runs.Load())

		time.Sleep(rankedFor + time.Hour)
		runs := slow.runs.Load()
		time.Sleep(time.Hour)
		require.Equal(t, runs, slow.runs.Load(), "nobody wants it")
	})
}

func TestARankingOutlastsAFailoverButNotAnOutage(t *testing.T) {
	inRankings(t, func(t *testing.T, all *rankings) {
		quick := &fakeRanking{work: time.Millisecond}
		after := func(d time.Duration) error {
			time.Sleep(d)
			_, err := all.top(t.Context(), rankingKey{}, quick.rank)
			return err
		}
		require.NoError(t, after(0))
		quick.broken.Store(true)
		require.NoError(t, after(time.Minute))
		require.ErrorIs(t, after(5*time.Second), errBroken)
		quick.broken.Store(false)
		require.NoError(t, after(3*time.Second))
	})
}

func TestANodeKeepsFewRankings(t *testing.T) {
	inRankings(t, func(t *testing.T, all *rankings) {
		ask := func(size int) error {
			_, err := all.top(t.Context(), rankingKey{size: size}, new(fakeRanking).rank)
			return err
		}
		for size := range maxRankings {
			require.NoError(t, ask(size))
		}
		require.ErrorContains(t, ask(maxRankings), "already keeps")
		time.Sleep(displacedAfter)
		require.NoError(t, ask(maxRankings))
		synctest.Wait()
		require.Len(t, all.kept, maxRankings)
	})
}

func TestAnErasureWaitsForRankingsAndHastensThem(t *testing.T) {
	for _, erasedAfter := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		inRankings(t, func(t *testing.T, all *rankings) {
			var count atomic.Uint32
			all.erasures = func(context.Context) ([]uint32, error) { return []uint32{count.Load()}, nil }
			slow := &fakeRanking{work: time.Minute}
			_, err := all.top(t.Context(), rankingKey{}, slow.rank)
			require.ErrorIs(t, err, ErrNotRanked)
			time.Sleep(erasedAfter)
			require.Empty(t, all.holdErased(0, 0))
			erased := time.Now()
			count.Store(1)
			require.Eventually(t, func() bool { return all.holdErased(0, 1) == "" }, 2*time.Minute, time.Second)
			top, err := all.top(t.Context(), rankingKey{}, slow.rank)
			require.NoError(t, err)
			require.False(t, top.AsOf.Before(erased))
		})
	}
}

func TestAPauseIsNoWork(t *testing.T) {
	var work workMeter
	for _, piece := range []time.Duration{time.Millisecond, 8 * time.Second, time.Millisecond} {
		work.add(piece)
	}
	require.Equal(t, 3*time.Millisecond, work.total)
}
