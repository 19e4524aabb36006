package sched

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// store is a strain that counts how often it is looked at.
type store struct {
	calm  atomic.Bool
	looks atomic.Int64
}

func (s *store) strain() string {
	if s.looks.Add(1); s.calm.Load() {
		return ""
	}
	return "flushing is behind"
}

// hold has so many loads wait, and counts those that get through.
func (n *node) hold(loads int, wait func(context.Context, Strain) error, s *store) *atomic.Int64 {
	var passed atomic.Int64
	for range loads {
		n.running.Go(func() {
			if wait(n.For(n.ctx, Load), s.strain) == nil {
				passed.Add(1)
			}
		})
	}
	synctest.Wait()
	return &passed
}

func TestThousandsWaitOutAStrainAtTheCostOfAFew(t *testing.T) {
	for name, wait := range map[string]func(context.Context, Strain) error{"AwaitRoom": AwaitRoom, "Yield": Yield, "Begin": Begin} {
		t.Run(name, func(t *testing.T) {
			onNode(t, true, func(n *node) {
				const loads = 3000
				var brief, lasting store
				held, passed := n.hold(loads, wait, &lasting), n.hold(loads, wait, &brief)
				before := lasting.looks.Load() + brief.looks.Load()
				time.Sleep(time.Second)
				require.Less(n.t, lasting.looks.Load()+brief.looks.Load()-before, int64(10*loads))
				require.Equal(n.t, "flushing is behind", n.Paused())
				brief.calm.Store(true)
				time.Sleep(time.Second / 4)
				require.EqualValues(n.t, loads, passed.Load(), "one shard's strain holds up no other's loads")
				require.Zero(n.t, held.Load())
			})
		})
	}
}

func TestALoadThatWaitsForACoreHeedsAStrainThatBeginsMeanwhile(t *testing.T) {
	onNode(t, true, func(n *node) {
		n.live.Store(100)
		var s store
		s.calm.Store(true)
		passed := n.hold(100, Begin, &s)
		s.calm.Store(false)
		early := passed.Load()
		require.Less(n.t, early, int64(100))
		n.live.Store(0)
		time.Sleep(time.Second)
		require.Equal(n.t, early, passed.Load())
		s.calm.Store(true)
		time.Sleep(2 * lookEvery)
		require.EqualValues(n.t, 100, passed.Load())
	})
}
