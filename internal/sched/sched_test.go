package sched

import (
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testCores = 8

// node is a scheduler in virtual time, where work is a sleep that counts as busy.
type node struct {
	*Scheduler
	t       *testing.T
	ctx     context.Context
	running sync.WaitGroup

	live, working atomic.Int64 // goroutines
	overrun       atomic.Int64 // of each step
	lost          atomic.Int64 // cores
	wait, age     atomic.Int64 // for a core, and of the stream
}

func (n *node) cores() int { return testCores - int(n.lost.Load()) }

func (n *node) latency() time.Duration { return time.Duration(n.wait.Load()) }

// busy runs under the lock of cores. As in the runtime, work is busy from the moment that it is dealt a step.
func (n *node) busy() int {
	return 1 + int(n.live.Load()+n.working.Load()-int64(n.Scheduler.cores.waiting))
}

func onNode(t *testing.T, flowing bool, test func(*node)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		n := &node{t: t, ctx: ctx}
		n.Scheduler = newScheduler(n)
		defer n.running.Wait()
		defer cancel()
		n.running.Go(func() {
			for ; flowing && ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				n.Arrived("relay", time.Duration(n.age.Load()), true)
			}
		})
		time.Sleep(time.Second)
		test(n)
	})
}

// work takes so many steps, and counts them.
func (n *node) work(ctx context.Context, steps int, done *atomic.Int64) {
	n.working.Add(1)
	defer n.working.Add(-1)
	for ; steps > 0 && Step(ctx) == nil; steps-- {
		time.Sleep(stepTime + time.Duration(n.overrun.Load()))
		done.Add(1)
	}
}

// flood returns the cores that each class gets in a second in which it wants them all.
func (n *node) flood(of ...Class) map[Class]float64 {
	ctx, cancel := context.WithCancel(n.ctx)
	var running sync.WaitGroup
	var steps [classes]atomic.Int64
	for _, c := range of {
		for range 3 * testCores {
			running.Go(func() { n.work(n.For(ctx, c), 1e9, &steps[c]) })
		}
	}
	time.Sleep(time.Second)
	cancel()
	running.Wait()
	got := map[Class]float64{}
	for _, c := range of {
		got[c] = float64(steps[c].Load()) * (stepTime + time.Duration(n.overrun.Load())).Seconds()
	}
	return got
}

func TestEachClassGetsItsFloorAndNoMoreWhileLiveWorkHasAllCores(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.live.Store(100)
		n.flood(Read)
		require.InEpsilon(n.t, timelyReads*testCores, n.flood(Read)[Read], 0.05)
		n.running.Go(func() {
			pool := Pool{Sched: n.Scheduler}
			for ; n.ctx.Err() == nil; time.Sleep(period / 2) {
				pool.Start(Commits, time.Now().Add(-time.Second), func() {})()
			}
		})
		all, sum := []Class{Read, Repair, Rebuild, Merge, Keys, Load, List, Upkeep}, 0.0
		n.flood(all...) // They have saved some up.
		n.flood(all...)
		for c, cores := range n.flood(all...) {
			require.InEpsilon(n.t, shares[c].floor*testCores, cores, 0.05, c)
			sum += cores
		}
		require.InEpsilon(n.t, testCores/4, sum, 0.05)
		require.InDelta(n.t, 0, n.Yielding(), 0.05)
		require.False(n.t, n.State().Overloaded, "nothing waits")
		n.running.Go(func() { n.flood(Load) })
		time.Sleep(time.Second / 2)
		require.Equal(n.t, "the cores are busy", n.Paused())
	})
}

func TestLongStepsGetNoMoreOfTheCoresThanShortOnes(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.live.Store(100)
		n.overrun.Store(int64(2 * stepTime))
		n.flood(Merge)
		require.InEpsilon(n.t, shares[Merge].floor*testCores, n.flood(Merge)[Merge], 0.1)
	})
}

// trickle is a download that is slow to send each byte.
type trickle struct{}

func (trickle) Read([]byte) (int, error) {
	time.Sleep(longestStep)
	return 1, nil
}

func TestAWaitForAHostCostsNothing(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.live.Store(100)
		began := time.Now()
		require.NoError(n.t, n.Run(n.ctx, Upkeep, func(ctx context.Context) error {
			_, err := io.CopyN(io.Discard, Download(ctx, trickle{}), 100)
			return err
		}))
		require.Equal(n.t, 100*longestStep, time.Since(began))
	})
}

func TestANodeThatOnlyAppliesCommitsLeavesThemRoom(t *testing.T) {
	onNode(t, false, func(n *node) {
		n.running.Go(func() {
			for ; n.ctx.Err() == nil; time.Sleep(quietAfter / 2) {
				n.Applied()
			}
		})
		n.flood(Merge)
		n.live.Store(4)
		require.InDelta(n.t, testCores-4-1, n.flood(Merge)[Merge], 0.3)
		require.InDelta(n.t, testCores-4-1-shares[Merge].floor*testCores, n.Yielding(), 0.5)
	})
}

func TestOneClassGetsAllCoresThatLiveWorkLeavesButOne(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.flood(Upkeep)
		n.live.Store(3)
		require.InDelta(n.t, testCores-3-1, n.flood(Upkeep)[Upkeep], 0.3)
	})
	onNode(t, false, func(n *node) { require.GreaterOrEqual(n.t, n.flood(Upkeep)[Upkeep], float64(testCores)) })
}

func TestClassesDivideIdleCoresByWeight(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.flood(Load)
		got := n.flood(Repair, Load, Upkeep)
		require.InEpsilon(n.t, shares[Repair].weight/shares[Load].weight, got[Repair]/got[Load], 0.1)
		require.InEpsilon(n.t, shares[Load].weight/shares[Upkeep].weight, got[Load]/got[Upkeep], 0.1)
	})
}

func TestALongWaitForCoresNeverComesToCountAsUsual(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.wait.Store(int64(4 * time.Second))
		for range 2 {
			n.flood(Load)
		}
		time.Sleep(5 * time.Minute)
		require.InDelta(n.t, testCores/4, n.flood(Load)[Load], 0.2)
		require.InDelta(n.t, testCores-1, n.flood(Merge)[Merge], 0.3)
		n.flood(Read) // It has saved some up.
		require.InDelta(n.t, testCores-1, n.flood(Read)[Read], 0.3)
		n.wait.Store(0)
		n.flood(Load)
		require.InDelta(n.t, testCores-1, n.flood(Load)[Load], 0.3)
	})
}

func TestWaitsThatBurstsCauseLeaveNoCoreIdle(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.wait.Store(int64(7 * time.Millisecond))
		n.live.Store(3)
		n.flood(Load)
		require.InDelta(n.t, testCores-3-1, n.flood(Load)[Load], 0.3)
		require.InDelta(n.t, 1, n.Waiting(), 0.05)
		time.Sleep(time.Second)
		require.InDelta(n.t, 0, n.Waiting(), 0.05)
	})
}

func TestTheLimitFollowsAQuotaThatChanges(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.lost.Store(testCores / 2)
		require.InDelta(n.t, testCores/2-1, n.flood(Load)[Load], 0.3)
	})
}

func TestANodeOfTwoCoresLoadsThoughAThreadLooksForWork(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.lost.Store(testCores - 2)
		n.live.Store(1)
		n.flood(Load)
		require.InDelta(n.t, 1, n.flood(Load)[Load], 0.1)
	})
}

func TestShortReadsPayOnlyForTheirTime(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.live.Store(100)
		began := time.Now()
		for range 1000 {
			require.NoError(n.t, n.Run(n.ctx, Read, func(context.Context) error { time.Sleep(stepTime / 10); return nil }))
		}
		require.Equal(n.t, 100*stepTime, time.Since(began))
	})
}

func TestOlderWorkEndsFirstButAHugeRepoHoldsNobodyUp(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.live.Store(100)
		var huge atomic.Int64
		n.running.Go(func() { n.work(n.For(n.ctx, Load), 1e9, &huge) })
		time.Sleep(10 * time.Second)
		began, ended := time.Now(), make(chan int, 20)
		for i := range cap(ended) {
			ctx := n.For(n.ctx, Load)
			n.running.Go(func() { n.work(ctx, 10, new(atomic.Int64)); ended <- i })
			time.Sleep(stepRank)
		}
		for i := range cap(ended) {
			require.InDelta(n.t, i, <-ended, 1)
		}
		require.Less(n.t, time.Since(began), n.Scheduler.cores.floorTime(Load, 2*10*stepTime*time.Duration(cap(ended))), "they get half of the floor")
	})
}

func TestAHurriedLoadWaitsForNeitherAStrainNorOtherLoads(t *testing.T) {
	onNode(t, true, func(n *node) {
		for range testCores {
			_, err := Place(n.For(n.ctx, Load))
			require.NoError(n.t, err)
		}
		full := func() string { return "the disk is full" }
		whole := n.For(n.ctx, Load)
		var passed atomic.Int64
		pass := func(err error) { assert.NoError(n.t, err); passed.Add(1) }
		n.running.Go(func() { _, err := Place(n.For(whole, Load)); pass(err) })
		n.running.Go(func() { _, err := Propose(whole, full, 1, 1); pass(err) })
		time.Sleep(time.Second)
		n.running.Go(func() { pass(Begin(n.For(n.ctx, Load), func() string { return "" })) })
		time.Sleep(time.Minute)
		require.Zero(n.t, passed.Load())
		require.Equal(n.t, full(), n.Paused())
		Hurry(whole)
		time.Sleep(2 * time.Second)
		require.EqualValues(n.t, 3, passed.Load())
		require.Empty(n.t, n.Paused())
	})
}

// gigabit is a download of 128 MiB a second.
type gigabit struct{}

func (gigabit) Read(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Second / (128 << 20))
	return len(b), nil
}

func TestDownloadsSlowToTheirFloorsWhileTheStreamIsLate(t *testing.T) {
	onNode(t, true, func(n *node) {
		speed := func(c Class) (perSecond float64) {
			for range 4 {
				ctx, cancel := context.WithTimeout(n.For(n.ctx, c), time.Second)
				bytes, _ := io.CopyBuffer(struct{ io.Writer }{io.Discard}, Download(ctx, gigabit{}), make([]byte, linkBurst))
				cancel()
				perSecond = float64(bytes)
			}
			return perSecond
		}
		require.InEpsilon(n.t, 128<<20, speed(Load), 0.05)
		n.age.Store(int64(time.Second))
		require.InEpsilon(n.t, linkFloors[Load], speed(Load), 0.1)
		require.Equal(n.t, "the stream is arriving late", n.Paused())
		require.Equal(n.t, map[string]time.Duration{"relay": time.Second}, n.StreamDelays())
		require.InEpsilon(n.t, linkFloors[Rebuild], speed(Rebuild), 0.1)
		require.InEpsilon(n.t, 128<<20, speed(Repair), 0.05)
		n.age.Store(0)
		require.InEpsilon(n.t, 128<<20, speed(Load), 0.05)
	})
}

func TestTheRuntimeCountsBusyGoroutines(t *testing.T) {
	var stop atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer stop.Store(true)
	for range 20 {
		running.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	r := newGoRuntime()
	require.Eventually(t, func() bool { return r.busy() > 20 && r.latency() > 0 }, time.Minute, time.Millisecond)
}
