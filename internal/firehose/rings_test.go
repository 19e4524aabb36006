package firehose

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRingsShareOneCap(t *testing.T) {
	const limit = 1200
	var rings Rings
	sources, holds := []*Source{{}, {}, {}}, make([]int, 3)
	// settle lets each source fill its ring as far as it wants to and may.
	settle := func(wants ...int) {
		for range 50 {
			for i, want := range wants {
				holds[i] = min(want, rings.share(sources[i], holds[i], limit))
			}
		}
	}
	settle(limit, 10, 10)
	require.InDelta(t, limit-20, holds[0], 3, "a busy source has what the quiet ones leave")
	settle(limit, limit, limit)
	require.Equal(t, []int{400, 400, 400}, holds)
	rings.forget(sources[2])
	settle(limit, limit)
	require.InDelta(t, limit, holds[0]+holds[1], 2)
}
