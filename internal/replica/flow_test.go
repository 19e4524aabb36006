package replica

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const backlogBytes = 256 << 10

// meter counts the entries' bytes that are sent to one machine.
type meter struct {
	to    atomic.Pointer[machine]
	bytes atomic.Int64
	held  syncx.LongMutex // locked to hold them up
}

func metered(t *testing.T) (net *network, m *meter, leader, follower *machine) {
	net, m = newNetwork(t), new(meter)
	net.configure = func(cfg *Config) { cfg.LogBytes = 64 << 20 }
	net.sending = func(to *machine, lane Lane, batch []byte) {
		if to == m.to.Load() && lane == LaneEntries {
			m.held.Lock()
			defer m.held.Unlock()
			m.bytes.Add(int64(len(batch)))
		}
	}
	machines := net.add(3)
	found(t, 1, machines...)
	net.set(0, "a", []byte("first"))
	leader, _ = net.leader(0)
	follower = others(machines, leader)[0]
	follower.shows(0, "a", "first")
	m.to.Store(follower)
	return net, m, leader, follower
}

func writeBacklog(net *network, among ...*machine) {
	for i := range 16 {
		net.set(0, fmt.Sprint(i), make([]byte, backlogBytes/16), among...)
	}
	net.set(0, "a", []byte("last"), among...)
}

// Heartbeats are answered all the while that a slow link holds up the entries.
func TestASlowLinkCarriesABacklogOnce(t *testing.T) { synctest.Test(t, holdUpABacklog) }

func holdUpABacklog(t *testing.T) {
	net, m, leader, follower := metered(t)
	id := follower.up().ID()
	follower.stop()
	net.eventually("it is missed", func() bool { return !leader.up().Live(id) })
	leader.up().wait(2)
	writeBacklog(net)
	m.held.Lock()
	follower.start()
	net.eventually("the follower knows its leader", func() bool { return follower.status(0).Leader != 0 })
	leader.up().wait(100)
	m.held.Unlock()
	follower.shows(0, "a", "last")
	// The rest is for the padded marks that time a slow link.
	require.Less(t, m.bytes.Load(), int64(4*backlogBytes))
}

func TestAFullNodeIsSentNoWrites(t *testing.T) { synctest.Test(t, writeBesideAFullNode) }

func writeBesideAFullNode(t *testing.T) {
	net, m, _, follower := metered(t)
	rest := others(net.all(), follower)
	setFree(follower, 1<<20)
	for _, other := range rest {
		net.eventually("its peers know", func() bool { return other.up().peer(follower.up().ID()).flags.Load()&flagFull != 0 })
	}
	writeBacklog(net, rest...)
	follower.up().wait(100)
	require.Less(t, m.bytes.Load(), int64(backlogBytes/4))
	setFree(follower, 100<<30)
	follower.shows(0, "a", "last")
}
