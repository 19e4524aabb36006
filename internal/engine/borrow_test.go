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

func TestANodeThatAloneLosesTheRelayBorrowsTheStream(t *testing.T) { loseTheRelayAlone(t, 1) }

func TestANodeThatAloneLosesTheRelayLeavesItsCommitsToOthers(t *testing.T) { loseTheRelayAlone(t, 3) }

func loseTheRelayAlone(t *testing.T, replicas int) {
	network := small(66, 20)
	network.Traffic = traffic(50, 3*time.Minute)
	w := newWorld(t, network, quiet, func(c *Config) { c.Replicas = replicas })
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
		if routed && replicas > 1 {
			// Whoever leads them now, all of its shards must get further than the stream was.
			head := victim.Stats().Streams[0].Seq
			for s := range victim.Shards() {
				require.Eventually(t, func() bool {
					header, _ := victim.local(s).Header()
					return header.Cursors[victim.streams[0].Origin] > head+20
				}, time.Minute, 10*time.Millisecond)
			}
			return
		}
		before := victim.env.Stats.Commits.Load()
		require.Eventually(t, func() bool { return victim.env.Stats.Commits.Load() > before+20 }, time.Minute, 10*time.Millisecond)
	}
	awaitCommits(false)
	sever()
	awaitCommits(true)
	way.Store(new(machine.TCP))
	awaitCommits(false)
}
