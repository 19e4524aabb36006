package handles

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
)

func TestAStrangersFloodLeavesChecksForOthers(t *testing.T) {
	for _, pattern := range []string{"a.many%d.com", "a.%ddead.com", "a%d.example.com"} {
		for _, flooder := range []memory.Rank{memory.Modest, memory.Stranger} {
			inAWorld(t, func(t *testing.T, w *world) {
				pool := memory.NewPool(1 << 20)
				var asking sync.WaitGroup
				defer asking.Wait()
				for i := range 3005 {
					asking.Go(func() {
						_, _ = w.Resolve(memory.WithClaim(t.Context(), pool.OpenFor(flooder)), fmt.Sprintf(pattern, i))
					})
					time.Sleep(time.Millisecond)
				}
				began := time.Now()
				did, err := w.Resolve(memory.WithClaim(t.Context(), pool.OpenFor(flooder-1)), name)
				require.NoError(t, err, pattern)
				require.Equal(t, alice, did)
				require.Zero(t, time.Since(began), pattern)
			})
		}
	}
}

func TestAnAnswerEndsWithItsLead(t *testing.T) {
	inAWorld(t, func(t *testing.T, w *world) {
		under := func(lead chan struct{}) string {
			did, err := w.Answer(t.Context(), Question{Handle: name, Expected: anyDID}, lead)
			require.NoError(t, err)
			return did
		}
		first := make(chan struct{})
		require.Equal(t, alice, under(first))
		w.points[name] = bob
		require.Equal(t, alice, under(first))
		require.Equal(t, bob, under(make(chan struct{})))
	})
}
