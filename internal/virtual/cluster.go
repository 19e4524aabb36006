package virtual

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/backlinks"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/larkfeed"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// Nodes are machines 0, 1 and so on.
const (
	worldMachine  = 1000 // hosts, relays and the directory
	clientMachine = 1001 // the checker
)

// upgradeEnv gives a node, and all that start after it, a second version of Larkfeed to build.
const upgradeEnv = "UPGRADE=1"

// Run plays a plan, and must be called inside a bubble whose date has passed the repos'. The nodes' logs go to dir.
func Run(ctx context.Context, p Plan, dir string, event func(time.Duration, string)) (*scenario.Report, error) {
	network := p.network()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	world, clients := network.Process(worldMachine), network.Process(clientMachine)
	defer world.End()
	defer clients.End()
	s := p.Scenario
	s.Network.Listen = world.Listen
	go func() {
		for range p.Machines.Resets {
			if syncx.Sleep(ctx, p.Machines.ResetEvery.D()) {
				network.ResetOne()
			}
		}
	}()
	return scenario.Run(ctx, &s, scenario.Options{
		Dir: dir, Event: event,
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return clients.Dial(ctx, new(net.Dialer), address)
		},
		Nodes: func(world *sim.Network, crashed func(error)) scenario.Nodes {
			c := &cluster{plan: p, net: network, world: world, logDir: dir, crashed: crashed, relays: world.RelayURLs()}
			for range s.Cluster.Nodes {
				c.add()
			}
			return c
		},
	})
}

func (p *Plan) network() *memnet.Network {
	m := p.Machines
	return memnet.New(memnet.Config{Seed: p.Scenario.Seed, Delay: m.Delay.D(), Jitter: m.Jitter.D(), Backoff: m.Backoff.D()})
}

// cluster is scenario.Nodes in memory.
type cluster struct {
	plan     Plan
	net      *memnet.Network
	world    *sim.Network
	logDir   string
	crashed  func(error)
	upgraded atomic.Bool

	mu      sync.Mutex
	nodes   []*node
	relays  []string
	chosen  []string // the DIDs to mirror, or none for the whole network
	signal  string   // a collection that chooses repos
	webhook string
	// handleOwner, if set, answers the lookups of handles.
	handleOwner func(handle string) string
	mends       []func() // of the partitions
}

func httpAddress(index int) string { return fmt.Sprintf("127.250.0.%d:2480", index+1) }
func peerAddress(index int) string { return fmt.Sprintf("127.250.0.%d:2481", index+1) }

// config is that of a node that starts now.
func (c *cluster) config(index int) atmirror.Config {
	c.mu.Lock()
	defer c.mu.Unlock()
	founders, m := c.plan.Scenario.Cluster, c.plan.Machines
	cfg := atmirror.Config{
		Dir: "/data", Listen: httpAddress(index), Relays: slices.Clone(c.relays), PLC: c.world.DirectoryURL(),
		AllowNet: []netip.Prefix{netip.MustParsePrefix(c.world.AllowNet())}, Shards: founders.Shards,
		Replicas: m.Replicas, DeadAfter: m.DeadAfter.D(), LogBytes: m.LogBytes, CacheBytes: m.CacheBytes, IdentityCacheBytes: 1 << 20,
		PeerListen: peerAddress(index), Secret: "a secret for tests only",
	}
	if c.webhook != "" {
		cfg.TapWebhook = fmt.Sprint(c.webhook, index)
	}
	if founders.Zones > 0 {
		cfg.Zone = nodes.Zone(index, founders.Zones)
	}
	cfg.DIDs, cfg.SignalCollection, cfg.WholeNetwork = c.chosen, c.signal, len(c.chosen) == 0 && c.signal == ""
	for i := range founders.Nodes {
		cfg.Join = append(cfg.Join, peerAddress(i))
	}
	if founders.App == "larkfeed" {
		cfg.Apps, cfg.Routes = []atmirror.AppConfig{larkfeed.Config}, larkfeed.Routes
		if c.upgraded.Load() {
			next := larkfeed.Config
			next.Version, next.Previous, next.ClusterVersion = next.Version+1, nil, 0
			cfg.Apps = append(cfg.Apps, next)
		}
	}
	if slices.Contains(founders.Args, "--backlinks") {
		backlinks.Enable(&cfg)
	}
	return cfg
}

func (c *cluster) add() {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := len(c.nodes)
	c.nodes = append(c.nodes, &node{
		cluster: c, index: index, disk: memdisk.New(), memory: memdisk.New(), rand: rand.New(rand.NewPCG(c.plan.Scenario.Seed, uint64(index))),
	})
}

func (c *cluster) Grow() error {
	c.add()
	return nil
}

func (c *cluster) List() (list []scenario.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		list = append(list, n)
	}
	return list
}

func (c *cluster) URLs() (urls []string) {
	for i := range c.List() {
		urls = append(urls, "http://"+httpAddress(i))
	}
	return urls
}

func (c *cluster) SetRelay(url string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.relays[0] = url
}

func (c *cluster) Cut(from, to int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mends = append(c.mends, c.net.Cut(from, to))
	return nil
}

func (c *cluster) Heal(node int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, mend := range c.mends {
		mend()
	}
	c.mends = nil
	return c.net.Held(node)
}

func (c *cluster) Close() {
	for _, n := range c.List() {
		_ = n.Kill() // Not running is the state we want.
	}
}
