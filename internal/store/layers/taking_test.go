package layers

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestASparedNodeThatHoldsUpLoadsPutsItsIndexOff(t *testing.T) {
	for name, end := range map[string]func(n *testNode, spared *atomic.Bool){
		"until it is spared no longer": func(_ *testNode, spared *atomic.Bool) { spared.Store(false) },
		"or an erasure waits": func(n *testNode, _ *atomic.Bool) {
			purge(n.shards[0], 2)
			ctx, cancel := context.WithTimeout(n.T.Context(), time.Minute)
			defer cancel()
			done, err := n.DropPurged(ctx, n.shards[0].Shard)
			require.NoError(n.T, err)
			require.True(n.T, done)
		},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Bubble(t, func(t *testing.T) {
				n, spared := newNode(t, 1).fill(), new(atomic.Bool)
				n.takeAll()
				for range strainedLayers {
					n.change(n.shards[0], 2, 10, 1)
				}
				spared.Store(true)
				n.Spared = spared.Load
				n.running()
				time.Sleep(10 * time.Second)
				require.False(t, n.Behind(), "merges of layers alone end the strain")
				require.NotZero(t, n.Status().Unindexed)
				n.compareNow()

				end(n, spared)
				time.Sleep(10 * time.Second)
				require.Zero(t, n.Status().Unindexed)
				n.compareNow()
			})
		})
	}
}

func TestNoTakingIsPutOffForNothingOrForOverADay(t *testing.T) {
	now := actor.At(time.Now())
	shards := []*candidate{{planner: planner{layers: []Layer{{since: now}}, now: now}}}
	p := takingPace{ticked: true}
	due := func(spared, behind bool) bool {
		p.putOffIf(spared, behind, shards)
		return p.due(shards)
	}
	require.True(t, due(true, false))
	require.True(t, due(false, true))
	require.False(t, due(true, true))
	shards[0].now = now.Add(mostPutOff)
	require.True(t, due(true, true))
}
