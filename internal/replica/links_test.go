package replica

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A kernel goes on sending what a cut has held, on a connection that its frozen program has long given up.
func TestOldBatchesDoNotKeepAFrozenNodeFromCountingAsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		var held atomic.Pointer[[]byte]
		net.sending = func(to *machine, lane Lane, batch []byte) {
			if to == net.all()[0] && lane == LaneControl {
				held.Store(new(bytes.Clone(batch)))
			}
		}
		machines := net.add(2)
		found(t, 1, machines...)
		watcher, frozen := machines[0].up(), machines[1].up()
		old := *held.Load()
		watcher.wait(silentTicks)
		net.isolate(machines[1])
		for range 11 {
			watcher.keepInTouch([]uint64{frozen.ID()})
			watcher.wait(AwayTicks / 10)
			require.NoError(t, watcher.Receive(frozen.ID(), old))
		}
		require.True(t, watcher.Away(frozen.ID()))
	})
}
