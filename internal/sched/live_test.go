package sched

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fill has every worker but one wait for good, and the last until release is called.
func fill(t *testing.T, p *Pool) (release func()) {
	last := make(chan struct{})
	p.Go(Commits, time.Time{}, func(*Worker) { <-last })
	for range p.size - 1 {
		p.Go(Commits, time.Time{}, func(*Worker) { <-t.Context().Done() })
	}
	return func() { close(last) }
}

func TestAPoolRunsTheOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool
		var order []int
		release := fill(t, &p)
		for i, age := range []time.Duration{1, 3, 2, 3} {
			p.Go(Commits, time.Now().Add(-age), func(*Worker) { order = append(order, i) })
		}
		synctest.Wait()
		require.Empty(t, order, "the pool is full")
		require.LessOrEqual(t, p.size, runtime.GOMAXPROCS(0))
		release()
		synctest.Wait()
		require.Equal(t, []int{1, 3, 2, 0}, order)
	})
}

func TestNoLaneStarvesAndCommitsGetTheMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool
		var order []Lane
		release := fill(t, &p)
		for range 2000 {
			for lane := range lanes {
				p.Go(lanes-1-lane, time.Time{}, func(*Worker) { order = append(order, lanes-1-lane) })
			}
		}
		release()
		synctest.Wait()
		var turns [lanes]int
		for _, lane := range order[:1600] {
			turns[lane]++
		}
		require.InDeltaSlice(t, []int{1200, 300, 100}, turns[:], 5)
	})
}

func TestLongPagesTakeNoMoreOfThePoolThanTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool
		var spent [lanes]atomic.Int64
		var ended sync.WaitGroup
		end := time.Now().Add(5 * time.Second)
		var offer func(Lane, time.Duration)
		offer = func(lane Lane, takes time.Duration) {
			ended.Add(1)
			p.Go(lane, time.Time{}, func(*Worker) {
				defer ended.Done()
				if time.Now().Before(end) {
					time.Sleep(takes)
					spent[lane].Add(int64(takes))
					offer(lane, takes)
				}
			})
		}
		p.mu.Lock()
		p.workers, p.size, p.ticking = map[*Worker]struct{}{}, 4, true // It is never resized.
		p.mu.Unlock()
		for range 8 {
			offer(Commits, slice)
			offer(Delivery, 16*slice)
		}
		ended.Wait()
		require.InEpsilon(t, float64(laneWeights[Commits]/laneWeights[Delivery]), float64(spent[Commits].Load())/float64(spent[Delivery].Load()), 0.1)
	})
}

func TestTasksThatWaitDoNotHoldUpThePool(t *testing.T) {
	for name, stepAside := range map[string]bool{"announced": true, "hung": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const tasks = 100
				var p Pool
				var begun atomic.Int32
				var ended sync.WaitGroup
				end := make(chan struct{})
				for range tasks {
					ended.Add(1)
					p.Go(Commits, time.Now(), func(w *Worker) {
						if begun.Add(1); stepAside {
							w.StepAside()
						}
						<-end
						ended.Done()
					})
				}
				if !stepAside {
					time.Sleep(tasks * stuckSlices * slice)
				}
				synctest.Wait()
				require.EqualValues(t, tasks, begun.Load())
				close(end)
				ended.Wait()
				synctest.Wait()
				require.Empty(t, p.workers)
			})
		})
	}
}

// Timers that end together make goroutines runnable just as the pool looks, although the core is mostly idle.
func TestAPoolGrowsForTasksThatSleepOnAnIdleCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const tasks, sleep = 5000, 2 * slice
		var p Pool
		var ended sync.WaitGroup
		began := time.Now()
		for range tasks {
			ended.Add(1)
			p.Go(Commits, began, func(*Worker) { time.Sleep(sleep); ended.Done() })
		}
		ended.Wait()
		require.Less(t, time.Since(began), tasks*sleep/10)
	})
}
