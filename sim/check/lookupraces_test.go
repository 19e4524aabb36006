package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestOnlyALookupThatMayHaveBeenQueuedAtTheLoadIsExcused(t *testing.T) {
	races, loaded := lookupRaces{asked: map[int]bool{}}, time.Unix(100, 0)
	isLate := func(repo int, at int64) bool {
		return races.isLate(sim.Request{Repo: repo, At: time.Unix(at, 0)}, loaded)
	}
	require.False(t, isLate(1, 101))
	require.False(t, isLate(2, 103))
	require.True(t, isLate(1, 104), "its second")
	require.True(t, isLate(3, 107), "after a pause")
	require.True(t, isLate(4, 108))
}
