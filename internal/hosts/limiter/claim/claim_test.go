package claim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// network is some nodes, of which the first leads shard 0 and the last two would be its deputy.
type network struct {
	nodes  []*Node
	zones  string        // a letter for each node
	sides  atomic.Uint64 // a bit for each node
	claims []*Claim
	lapses atomic.Int32 // the leader's
}

func withNetwork(t *testing.T, zones string, fn func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		w, size := &network{zones: zones}, len(zones)
		for range size {
			w.nodes = append(w.nodes, NewNode())
		}
		for from, n := range w.nodes {
			wg.Go(func() {
				n.Run(ctx, func(_ context.Context, claims Shards) []Answer { return w.ask(from, claims) })
			})
		}
		w.claims = []*Claim{
			w.nodes[0].Claim(0, false, func() { w.lapses.Add(1) }),
			w.nodes[size-2].Claim(0, true, func() {}), w.nodes[size-1].Claim(0, true, func() {}),
		}
		fn(t, w)
	})
}

func (w *network) ask(from int, claims Shards) []Answer {
	claims.Node = uint64(from + 1)
	answers := make([]Answer, len(w.nodes))
	for to, n := range w.nodes {
		answers[to].Zone = w.zones[to : to+1]
		time.Sleep(time.Duration(from+to) * 7 * time.Millisecond)
		if sides := w.sides.Load(); sides>>from&1 == sides>>to&1 {
			answers[to].Granted = n.Hear(claims)
		}
	}
	return answers
}

// holderAfter returns which claim holds, or -1, and fails if two ever do.
func (w *network) holderAfter(t *testing.T, d time.Duration) (holder int) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		holder = -1
		for i, c := range w.claims {
			if c.Life() > 0 {
				require.Negative(t, holder, "claim %d holds too", i)
				holder = i
			}
		}
	}
	return holder
}

func TestADeputyServesWhileTheLeaderIsCutOff(t *testing.T) {
	withNetwork(t, "aaaaa", func(t *testing.T, w *network) {
		require.Equal(t, 0, w.holderAfter(t, time.Minute))
		w.sides.Store(0b11)
		require.Equal(t, 1, w.holderAfter(t, 7*time.Second))
		require.Zero(t, w.lapses.Load())
		w.sides.Store(0)
		require.Equal(t, 0, w.holderAfter(t, 5*time.Second))
		require.EqualValues(t, 1, w.lapses.Load())
	})
}

func TestALeadersClaimOutlastsTheLossOfTheLargestZone(t *testing.T) {
	for _, zones := range []string{"bcaa", "bcaaa", "bcaaaaaaa"} {
		withNetwork(t, zones, func(t *testing.T, w *network) {
			w.sides.Store(0b11)
			require.Equal(t, 0, w.holderAfter(t, time.Minute), zones)
			require.Zero(t, w.lapses.Load())
		})
	}
}

func TestP6NoTwoClaimsHoldAtOnce(t *testing.T) {
	for _, zones := range []string{"aaa", "aaaa", "aaaaa", "aaaaaa", "bcaaa"} {
		withNetwork(t, zones, func(t *testing.T, w *network) {
			rng, held := rand.New(rand.NewPCG(1, uint64(len(zones)))), map[int]bool{}
			for range 200 {
				w.sides.Store(rng.Uint64())
				held[w.holderAfter(t, time.Duration(1+rng.IntN(12_000))*time.Millisecond)] = true
			}
			require.True(t, held[0] && held[1])
		})
	}
}
