package feed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memory"
)

func TestAConsumerThatStopsReadingHoldsLittleAndIsCharged(t *testing.T) {
	t.Parallel()
	log := newMemLog(64)
	log.spec = []byte("{}")
	c, _ := randomChange(rand.New(rand.NewPCG(1, 2)), "did:web:a.test", 0, 100)
	for i := range 64 * 8 {
		log.add(i%64, Spec{Detail: Full}, c)
	}
	follow := func(pool *memory.Pool) *Merge[int] {
		from, _ := Resolve(t.Context(), log, "c", nil)
		m := Follow(memory.WithClaim(t.Context(), pool.Open()), log, "c", from, func(int, []engine.LogItem) (int, error) { return 0, nil })
		t.Cleanup(m.Close)
		return m
	}
	roomy, tight := memory.NewPool(1<<30), memory.NewPool(1<<20)
	follow(roomy)
	refused := follow(tight)
	require.Eventually(t, func() bool { return refused.ctx.Err() != nil }, time.Minute, time.Millisecond)
	require.Positive(t, tight.Stats().Refused)
	require.Positive(t, roomy.Stats().Held)
	require.Less(t, roomy.Stats().Held, int64(2*readAhead*renderedPerByte*pageBytes))
}
