package engine

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/machine"
)

// mendable is a network that can be swapped for another.
type mendable struct {
	machine.Network
	now *atomic.Pointer[machine.Network]
}

func (m mendable) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return (*m.now.Load()).Dial(ctx, dialer, address)
}

func TestANodeThatAloneLosesTheRelayBorrowsTheStream(t *testing.T) {
	network := small(66, 20)
	network.Traffic = traffic(50, 3*time.Minute)
	w := newWorld(t, network, quiet, func(c *Config) { c.Replicas = 1 }) // With more, it would hand over its leads.
	cut, sever := context.WithCancel(t.Context())
	defer sever()
	var way atomic.Pointer[machine.Network]
	first := true
	way.Store(new(machine.Network(severable{machine.TCP, w.net.RelayURL(), cut})))
	victim := w.grow(routeFrom-1, func(c *Config) {
		if first {
			c.Net, first = mendable{machine.TCP, &way}, false
		}
	})[0].node
	w.converge()
	ctx, cancel := context.WithCancel(t.Context())
	var playing sync.WaitGroup
	defer playing.Wait()
	defer cancel()
	playing.Go(func() { _ = w.net.Play(ctx) })

	awaitCommits := func(routed bool) {
		w.eventually(func() error {
			if st := victim.Stats().Streams[0]; st.Routed != routed || !st.Connected {
				return errors.New("its frames do not come the expected way")
			}
			return nil
		})
		before := victim.env.Stats.Commits.Load()
		require.Eventually(t, func() bool { return victim.env.Stats.Commits.Load() > before+20 }, time.Minute, 10*time.Millisecond)
	}
	awaitCommits(false)
	sever()
	awaitCommits(true)
	way.Store(new(machine.TCP))
	awaitCommits(false)
}
