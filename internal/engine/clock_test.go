package engine

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/machine"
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

// gatedNetwork lets no dial through until it is opened.
type gatedNetwork struct {
	machine.Network
	open chan struct{}
}

func (g gatedNetwork) Dial(ctx context.Context, d *net.Dialer, address string) (net.Conn, error) {
	select {
	case <-g.open:
		return g.Network.Dial(ctx, d, address)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestANodeThatStartsWithASlowClockRejectsNoWaitingCommit(t *testing.T) {
	var clock wrongClock
	var broken atomic.Bool
	w := newWorld(t, oneHost(7, 5), quiet, clock.install, versions(faultyLedger(1, func(*app.Change) bool { return broken.Load() })))
	w.converge()
	broken.Store(true)
	w.hit(1, sim.Fault{Kind: "commits"})
	did := w.net.Repo(1).DID()
	w.eventually(func() error { return unless(w.storedState(did).Inbox > 0, "no commit waits") })
	require.NoError(t, w.node.Close())
	broken.Store(false)
	clock.set(-time.Hour)
	gate := gatedNetwork{machine.TCP, make(chan struct{})}
	w.start(func(c *Config) { c.Net = gate })
	time.Sleep(3 * time.Second) // If that is too short for the next try, the test only proves less.
	close(gate.open)
	w.converge()
	require.Zero(t, w.node.Stats().Rejected)
	require.Equal(t, 5, w.requests("getRepo"))
}
