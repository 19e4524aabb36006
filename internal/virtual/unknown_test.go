package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestStoppedIsNotLiveSeeds(t *testing.T)    { playSeeds(t, "TestStoppedIsNotLiveChild", 1) }
func TestUnloadedIsNotActiveSeeds(t *testing.T) { playSeeds(t, "TestUnloadedIsNotActiveChild", 1) }

func TestStoppedIsNotLiveChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 3, false)
		w.awaitHealth()
		w.awaitBalance(ctx, 0, convergence)
		w.awaitHealth()
		for _, n := range w.nodes.nodes[1:] {
			require.NoError(t, n.Kill())
		}
		for range 3 {
			time.Sleep(10 * time.Second)
			require.False(t, w.status().Staleness.Live)
		}
	})
}

func TestUnloadedIsNotActiveChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		w := startWatched(ctx, t, 1, false, func(r *trio) { require.NoError(t, r.world.Inject(sim.Fault{Kind: "host-down", Host: "0"})) })
		time.Sleep(30 * time.Second)
		require.NotZero(t, w.freshness().Unloaded)
		for _, repo := range w.repos() {
			if err := w.call(ctx, 0, "/xrpc/com.atproto.sync.getRepoStatus?did="+repo.DID(), nil, new(any)); repo.State().Host == 0 {
				require.ErrorContains(t, err, "has not loaded this repo")
			} else {
				require.NoError(t, err)
			}
		}
	})
}
