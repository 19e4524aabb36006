package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestANodeThatStartsWithASlowClockRejectsNoCommit(t *testing.T) {
	var machine wrongClock
	w := newWorld(t, oneHost(7, 5), machine.install)
	w.converge()
	require.NoError(t, w.node.Close())
	w.hit(1, sim.Fault{Kind: "commits", Count: 3})
	machine.set(-time.Hour)
	w.start()
	w.converge()
	require.Zero(t, w.node.Stats().Rejected)
	require.Equal(t, 5, w.requests("getRepo"))
}
