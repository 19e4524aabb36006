package engine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// awaitReaders waits until each relay has one connection, and returns the nodes that have them.
func (w *world) awaitReaders(nodes []*world) (readers []*world) {
	relays := len(w.cfg.Relays)
	w.eventually(func() error {
		routed := 0
		readers = nil
		for relay := range relays {
			for _, n := range nodes {
				if st := n.node.Stats().Streams[relay]; st.Routed && st.Connected {
					routed++
				} else if !st.Routed && st.Connected {
					readers = append(readers, n)
				}
			}
		}
		if consumers := int(w.net.Stats().Consumers); routed != relays*(len(nodes)-1) || consumers != relays || len(readers) != relays {
			return fmt.Errorf("%d streams are routed, and the relays have %d connections", routed, consumers)
		}
		return nil
	})
	return readers
}

func (w *world) awaitReader(nodes []*world) *world { return w.awaitReaders(nodes)[0] }

func TestRelaysThatEachCarrySomeHostsAreReadByDifferentNodes(t *testing.T) {
	network := small(62, 40)
	network.Repos.Active, network.Relay.Parts, network.Traffic = 40, routeFrom, traffic(200, time.Second)
	w := newWorld(t, network, quiet)
	nodes := w.grow(routeFrom, func(c *Config) { c.Relays = w.net.RelayURLs() })
	w.converge()

	played := make(chan error, 1)
	go func() { played <- w.net.Play(t.Context()) }()
	w.awaitReaders(nodes)
	require.NoError(t, nodes[routeFrom-1].node.Close())
	require.NoError(t, <-played)
	w.converge()
	w.awaitReaders(nodes[:routeFrom-1])
	nodes[routeFrom-1].start()
	w.eventually(func() error {
		if readers := slices.Compact(slices.Sorted(slices.Values(names(w.awaitReaders(nodes))))); len(readers) != routeFrom {
			return fmt.Errorf("only %v read", readers)
		}
		return nil
	})

	// A loss on one relay is repaired, though the others have nothing to report.
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "lose-last", Host: "0"}))
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "relay-renumber"}))
	w.converge()
	w.audit()
}

func names(nodes []*world) (names []string) {
	for _, n := range nodes {
		names = append(names, n.node.Cluster().Name())
	}
	return names
}

func TestALargeClusterOutlivesItsReader(t *testing.T) {
	network := small(61, 40)
	network.Traffic = traffic(100, 3*time.Second)
	w := newWorld(t, network, quiet)
	nodes := w.grow(routeFrom)
	w.converge()

	played := make(chan error, 1)
	go func() { played <- w.net.Play(t.Context()) }()
	reader := w.awaitReader(nodes)
	require.NoError(t, reader.node.Cluster().Abort())
	require.NoError(t, <-played)

	var rest []*world
	for _, n := range nodes {
		if n != reader {
			rest = append(rest, n)
		}
	}
	require.NoError(t, reader.node.Close())
	rest[0].converge()
	rest[0].audit()
	require.NotSame(t, reader, w.awaitReader(rest))
	for _, n := range rest {
		require.Zero(t, n.node.Stats().Repairs, "every commit came on the stream")
	}
}

func TestASlowReaderHandsOverOnlyToANodeThatIsFaster(t *testing.T) {
	network := small(64, 20)
	network.Traffic = traffic(100, 3*time.Minute)
	w := newWorld(t, network, quiet)
	var links []*rate.Limiter
	nodes := w.grow(routeFrom, func(c *Config) {
		links = append(links, rate.NewLimiter(rate.Inf, 1<<10))
		c.Net = testenv.Narrow{Network: machine.TCP, To: w.net.RelayURL(), Limiter: links[len(links)-1]}
	})
	ctx, cancel := context.WithCancel(t.Context())
	var playing sync.WaitGroup
	defer playing.Wait()
	defer cancel()
	playing.Go(func() { _ = w.net.Play(ctx) })
	reader := w.awaitReader(nodes)
	for i, link := range links {
		if link.SetLimit(10 << 10); nodes[i] == reader {
			link.SetLimit(40 << 10)
		}
	}
	src := reader.node.streams[0]
	require.False(t, reader.node.offerStream(src.Router, src.Origin, 0))
	require.True(t, reader.node.frames.Mine(0))

	// The last in line has the only wide link.
	last := len(nodes) - 1
	if nodes[last] == reader {
		last--
	}
	links[last].SetLimit(rate.Inf)
	w.eventually(func() error {
		if !reader.node.offerStream(src.Router, src.Origin, 0) {
			return errors.New("no node was faster")
		}
		return nil
	})
	w.eventually(func() error {
		if !nodes[last].node.frames.Mine(0) || reader.node.frames.Mine(0) {
			return errors.New("another node reads")
		}
		return nil
	})
}

// severable is a network whose way to one address can be cut for good.
type severable struct {
	machine.Network
	to  string
	cut context.Context
}

func (s severable) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, err := s.Network.Dial(ctx, dialer, address)
	if err == nil && strings.HasSuffix(s.to, "/"+address) {
		if context.AfterFunc(s.cut, func() { conn.Close() }); s.cut.Err() != nil {
			return nil, syscall.EHOSTUNREACH
		}
	}
	return conn, err
}

func TestAReaderThatLosesTheRelayHandsOver(t *testing.T) {
	network := small(65, 20)
	network.Traffic = traffic(50, 3*time.Minute)
	w := newWorld(t, network, quiet)
	var cuts []func()
	nodes := w.grow(routeFrom, func(c *Config) {
		cut, cancel := context.WithCancel(t.Context())
		cuts, c.Net = append(cuts, cancel), severable{machine.TCP, w.net.RelayURL(), cut}
	})
	ctx, cancel := context.WithCancel(t.Context())
	var playing sync.WaitGroup
	defer playing.Wait()
	defer cancel()
	playing.Go(func() { _ = w.net.Play(ctx) })
	reader := w.awaitReader(nodes)
	cuts[slices.Index(nodes, reader)]()
	w.eventually(func() error {
		if st := reader.node.Stats().Streams[0]; !st.Routed || !st.Connected {
			return errors.New("its shards get no frames")
		}
		return nil
	})
}

func TestAReaderThatGivesUpIsReplaced(t *testing.T) {
	network := small(63, 40)
	network.Traffic = traffic(100, time.Second)
	w := newWorld(t, network, quiet)
	nodes := w.grow(routeFrom)
	w.converge()

	played := make(chan error, 1)
	go func() { played <- w.net.Play(t.Context()) }()
	slow := w.awaitReader(nodes)
	slow.node.frames.Decline()
	w.eventually(func() error {
		if w.awaitReader(nodes) == slow {
			return errors.New("it still reads")
		}
		return nil
	})
	require.NoError(t, <-played)
	w.converge()
	w.audit()

	// When the last one gives up too, they all start again.
	w.eventually(func() error {
		for _, n := range nodes {
			if n != slow {
				n.node.frames.Decline()
			}
		}
		if !slow.node.frames.Mine(0) {
			return errors.New("the first reader has not taken it back")
		}
		return nil
	})
}
