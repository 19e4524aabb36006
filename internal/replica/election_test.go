package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The clock is virtual, so the ticks are those of a machine with nothing else to do.
func TestOnlyALeaderThatFallsSilentIsWaitedFor(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			net := newNetwork(t)
			net.refuses.Store(refuses)
			machines := net.add(3)
			found(t, 1, machines...)
			net.set(0, "before", []byte("kept"))
			old, lead := net.leader(0)
			rest := others(machines, old)
			rest[0].up().wait(2 * silentTicks)
			began := rest[0].up().now()
			crash(0, old)
			successor, next := net.leader(0, rest...)
			require.Equal(t, refuses, rest[0].up().now()-began < silentTicks)
			require.Equal(t, lead.term+1, next.term, "one election is enough")
			successor.shows(0, "before", "kept")
		})
	}
}
