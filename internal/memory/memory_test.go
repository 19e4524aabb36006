package memory

import (
	"context"
	"math"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGoGetsWhatTheRestLeaves(t *testing.T) {
	const mb = 1_000_000
	for _, c := range []struct {
		name string
		usage
		want int64
	}{
		{"all is Go's", usage{resident: 300 * mb, goHeld: 300 * mb, goNeeded: 100 * mb}, 650 * mb},
		{"Pebble has some", usage{resident: 500 * mb, goHeld: 300 * mb, goNeeded: 100 * mb}, 450 * mb},
		{"some is untouched", usage{resident: 500 * mb, goHeld: 900 * mb, goNeeded: 700 * mb}, 1050 * mb},
		{"too much is in use", usage{resident: 900 * mb, goHeld: 600 * mb, goNeeded: 500 * mb}, 500*mb + leastGarbage},
	} {
		require.Equal(t, c.want, c.goLimit(1000*mb), c.name)
	}
}

func TestWatchLeavesTheProgramsOwnLimitAlone(t *testing.T) {
	if _, ok := measure(); !ok {
		t.Skip("this system does not tell how much memory a process has")
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	watch := func() {
		ctx, stop := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		wg.Go(func() { Watch(ctx) })
		require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) < math.MaxInt64 }, time.Minute, time.Millisecond)
		stop()
		wg.Wait()
	}
	watch()
	require.EqualValues(t, int64(math.MaxInt64), debug.SetMemoryLimit(-1))

	debug.SetMemoryLimit(1 << 40)
	watch()
	require.EqualValues(t, int64(1<<40), debug.SetMemoryLimit(-1))
}
