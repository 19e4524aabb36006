package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Each node's window begins with its own first request, so the nodes' replies may name different ends.
func TestAShortLimitByAddressHoldsWhenTheNodesStartApart(t *testing.T) {
	const limit, window = 100, 2 * time.Second
	var early []time.Duration
	for seed := range uint64(300) {
		w := newWorld(seed, 2*ms, map[Route]*limiter{Repo: {limit: limit, window: window}})
		w.now += w.upTo(time.Second)
		w.byAddress = map[uint64]*limiter{}
		for w.nodes = 1; w.nodes < 3; w.nodes++ {
			w.run(w.upTo(1500 * ms))
		}
		w.run(4 * window)
		if took := w.arrivals[3*limit] - w.arrivals[0]; took <= 2*window {
			early = append(early, took)
		}
	}
	assert.Empty(t, early)
}
