package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func startLoads(ctx context.Context, p *Pacer, class actor.Class) {
	for syncx.Sleep(ctx, 51*ms) {
		_ = p.Start(ctx, class, func() string { return "" }) // It fails only with ctx.
	}
}

func TestADiskThatSlowsDownLeavesMoreToLoadsThatAreAwaited(t *testing.T) {
	for class, share := range map[actor.Class]float64{actor.Hot: 2, actor.Busy: 2, actor.Backfill: leastCores} {
		synctest.Test(t, func(t *testing.T) {
			p := eightCores()
			go startLoads(t.Context(), p, class)
			pausedShare(p, time.Second, lagOf(p, 5*ms))
			pausedShare(p, 3*time.Second, lagOf(p, 60*ms))
			require.InDelta(t, share, p.State().Share, 0.01, class)
			pausedShare(p, time.Second, lagOf(p, 150*ms))
			require.InDelta(t, leastCores, p.State().Share, 0.01, class)
		})
	}
}

func TestAwaitedLoadsDoNotOverloadASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{Pacer: eightCores()}
		n.capacity.Store(70 << 20)
		n.Observe(5*ms, time.Now())
		go startLoads(t.Context(), n.Pacer, actor.Hot)
		_, worst := n.run(t.Context(), 10*time.Second)
		require.Less(t, worst, overloadLateness)
	})
}
