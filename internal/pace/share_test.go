package pace

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// eightCores returns a pacer that is the same on every machine.
func eightCores() *Pacer {
	p := New()
	p.cores, p.share = 8, 2
	return p
}

// node is a link of some bytes a second. Commits are late by the queue that downloads have made on it.
type node struct {
	*Pacer
	capacity, read atomic.Int64
}

func (n *node) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Microsecond)
	n.read.Add(int64(len(p)))
	return len(p), nil
}

// run downloads without end for a while, and returns the bytes a second and the greatest lag.
func (n *node) run(ctx context.Context, d time.Duration) (rate float64, worst time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	var downloads sync.WaitGroup
	defer downloads.Wait()
	for range 3 {
		downloads.Go(func() {
			for body, buf := n.Download(ctx, actor.Backfill, n), make([]byte, 64<<10); ctx.Err() == nil; {
				_, _ = body.Read(buf)
			}
		})
	}
	var queue time.Duration
	for syncx.Sleep(ctx, 5*ms) {
		read := n.read.Swap(0)
		rate += float64(read) / d.Seconds()
		queue = max(0, queue-5*ms+time.Duration(read)*time.Second/time.Duration(n.capacity.Load()))
		worst = max(worst, queue)
		n.Observe(5*ms+queue, time.Now())
	}
	return rate, worst
}

func TestTheShareFindsWhatIsToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{Pacer: eightCores()}
		n.Observe(5*ms, time.Now())
		for _, capacity := range []int64{200 << 20, 60 << 20, 300 << 20} {
			n.capacity.Store(capacity)
			n.run(t.Context(), 3*time.Second)
			rate, worst := n.run(t.Context(), 4*time.Second)
			require.InEpsilon(t, capacity, rate, 0.15)
			require.Less(t, worst, pauseLateness)
		}
	})
}

func TestAShareThatIsNotUsedDoesNotGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{Pacer: eightCores()}
		n.capacity.Store(100 << 20)
		pausedShare(n.Pacer, 10*time.Second, lagOf(n.Pacer, 5*ms))
		require.Equal(t, State{Share: leastCores * headroom}, n.State())
		_, worst := n.run(t.Context(), 3*time.Second)
		require.Less(t, worst, pauseLateness, "the hosts' allowances have come back")
	})
}

func TestOnlyBackfillBesideLiveCommitsIsHeldToTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := eightCores()
		took := func(class actor.Class) (loop, download time.Duration) {
			began := time.Now()
			ctx := p.For(t.Context(), class)
			for n := 1; n <= 100*stepRecords; n++ {
				require.NoError(t, Breathe(ctx, n))
			}
			loop = time.Since(began)
			_, err := io.Copy(io.Discard, p.Download(t.Context(), class, bytes.NewReader(make([]byte, coreBytes/10))))
			require.NoError(t, err)
			return loop, time.Since(began) - loop
		}
		loop, download := took(actor.Backfill)
		require.Zero(t, loop+download, "no commits come")

		pausedShare(p, time.Second, lagOf(p, 5*ms))
		pausedShare(p, time.Second, lagOf(p, time.Second))
		loop, download = took(actor.Repair)
		require.Zero(t, loop+download)
		loop, download = took(actor.Backfill)
		require.InEpsilon(t, 200*ms, loop, 0.1, "what has begun goes on, even in an overload")
		require.InEpsilon(t, 200*ms, download, 0.1)
	})
}

func TestNoDownloadBeginsWhileEarlierOnesQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, calm := New(), func() string { return "" }
		starts := func(class actor.Class) bool {
			ctx, cancel := context.WithTimeout(t.Context(), 50*ms)
			defer cancel()
			return p.Start(ctx, class, calm) == nil
		}
		p.backfillCores = semaphore.NewWeighted(1)
		release, err := p.Begin(t.Context(), t.Context(), actor.Backfill, calm)
		require.NoError(t, err)
		go func() { _, _ = p.Begin(t.Context(), t.Context(), actor.Backfill, calm) }()
		pausedShare(p, longWait/2, lagOf(p, 5*ms))
		require.True(t, starts(actor.Backfill))
		pausedShare(p, longWait, lagOf(p, 5*ms))
		require.False(t, starts(actor.Backfill))
		require.True(t, starts(actor.Repair))
		release()
		require.True(t, starts(actor.Backfill))
	})
}
