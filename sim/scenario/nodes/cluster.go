// Package nodes runs a mirror's nodes as child processes and does to them what
// machines suffer: kills, pauses, partitions, lost disks and old disks.
//
// It knows the mirror only by its command line, its HTTP port and /proc. It
// needs no privileges: partitions are made by a proxy in front of each peer
// port, which finds out from /proc which node dialled it.
package nodes

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Config says how to start the nodes.
type Config struct {
	Bin     string   // the program; it is given "run" and the flags of a node
	BaseBin string   // if set, the program of each node until Install
	Dir     string   // receives nodeN/ and nodeN.log
	Relay   string   // until SetRelay
	Args    []string // other flags for every node, such as --plc
	Env     []string // NAME=value for every node
	Listen  string   // HTTP address of node 0; empty picks a free port
	Proxies bool     // route peer traffic through proxies, so that Cut and BytesAcrossZones work
	Zones   int      // how many zones the nodes are dealt to; 0 gives them none

	Cores      int // pin each node to this many cores of its own; 0 does not pin
	FirstCore  int // the first core that Cores hands out, counted among those that this process may use
	GoMaxProcs int // GOMAXPROCS of each node; 0 leaves it to the runtime

	// OnCrash is told when a node ends without having been asked to.
	OnCrash func(n *Node, err error)
}

// Cluster is a set of nodes. Nodes are numbered from 0 and never renumbered.
type Cluster struct {
	cfg    Config
	secret string
	ip     string
	join   []string
	links  *links
	cores  []int  // those that this process was allowed at first
	unpin  func() // lets this process back on the nodes' cores; may be nil

	mu    sync.Mutex
	nodes []*Node
	relay string
}

// New prepares count founding nodes and starts none of them.
func New(cfg Config, count int) (*Cluster, error) {
	if cfg.Cores > 0 && cfg.FirstCore+count*cfg.Cores > len(allowedCores()) {
		return nil, fmt.Errorf("%d nodes of %d cores from core %d do not fit on this machine's %d cores; --cores 0 turns pinning off",
			count, cfg.Cores, cfg.FirstCore, len(allowedCores()))
	}
	if cfg.Proxies && runtime.GOOS != "linux" {
		return nil, errors.New("partitions need Linux's /proc to tell which node made a connection")
	}
	if err := os.MkdirAll(cfg.Dir, 0o755); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, secret: rand.Text(), ip: ownLoopback(), relay: cfg.Relay, cores: allowedCores()}
	c.links = newLinks(c.pids)
	if cfg.Cores > 0 {
		c.unpin = keepOff(c.cores[cfg.FirstCore : cfg.FirstCore+count*cfg.Cores])
	}
	for range count {
		n, err := c.Add()
		if err != nil {
			c.Close()
			return nil, err
		}
		c.join = append(c.join, n.advertise)
	}
	return c, nil
}

// Attach returns a cluster of nodes that someone else runs. They can be read
// but not started, harmed or measured.
func Attach(urls []string) *Cluster {
	c := &Cluster{links: newLinks(nil)}
	for i, u := range urls {
		if !strings.Contains(u, "://") {
			u = "http://" + u
		}
		c.nodes = append(c.nodes, &Node{Index: i, URL: strings.TrimSuffix(u, "/"), cluster: c, external: true})
	}
	return c
}

// Add prepares one more node, which joins the founders once it is started.
func (c *Cluster) Add() (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cfg.Bin == "" {
		return nil, ErrExternal
	}
	i := len(c.nodes)
	name := filepath.Join(c.cfg.Dir, "node"+strconv.Itoa(i))
	n := &Node{Index: i, Dir: name, Log: name + ".log", cluster: c}
	// A node that is not running still owns its ports, though the system calls them free.
	addrs, err := freeAddrs(c.ip, 2*(i+1))
	if err != nil {
		return nil, err
	}
	for _, other := range c.nodes {
		addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == other.listen || addr == other.peer })
	}
	n.listen, n.peer, n.advertise = addrs[0], addrs[1], addrs[1]
	if i == 0 && c.cfg.Listen != "" {
		n.listen = c.cfg.Listen
	}
	n.URL = "http://" + n.listen
	if c.cfg.Proxies {
		if n.advertise, err = c.links.front(i, n.peer); err != nil {
			return nil, err
		}
	}
	c.nodes = append(c.nodes, n)
	return n, nil
}

// SetRelay changes the relay of nodes started from now on.
func (c *Cluster) SetRelay(url string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.relay = url
}

// Nodes returns every node, running or not.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// URLs returns the HTTP origin of every node, running or not.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, n := range c.Nodes() {
		urls = append(urls, n.URL)
	}
	return urls
}

// Each runs fn on every node at once and returns the first error.
func (c *Cluster) Each(ctx context.Context, fn func(context.Context, *Node) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes() {
		g.Go(func() error { return fn(ctx, n) })
	}
	return g.Wait()
}

// Cut stops the bytes that node from sends to node to, until Heal.
func (c *Cluster) Cut(from, to int) error {
	if !c.cfg.Proxies {
		return errors.New("a partition needs proxies = true under [cluster]")
	}
	c.links.cut(from, to)
	return nil
}

// Heal ends every Cut and returns how many of a node's transfers were held up
// since its last Heal. Zero means that the partition did not touch it.
func (c *Cluster) Heal(node int) int { return c.links.heal(node) }

// Zone returns the name of a node's zone.
func Zone(node, zones int) string { return string(rune('a' + node%zones)) }

// BytesAcrossZones returns what the proxies have carried from one zone to another.
func (c *Cluster) BytesAcrossZones() int64 {
	if c.cfg.Zones == 0 {
		return 0
	}
	return c.links.carried(func(a, b int) bool { return Zone(a, c.cfg.Zones) != Zone(b, c.cfg.Zones) })
}

// Usage sums the nodes' CPU time and reads, and takes the largest of their memory figures.
func (c *Cluster) Usage() Usage {
	var sum Usage
	for _, n := range c.Nodes() {
		u := n.Usage()
		sum.CPU, sum.Read = sum.CPU+u.CPU, sum.Read+u.Read
		sum.RSS = max(sum.RSS, u.RSS)
		sum.PeakRSS = max(sum.PeakRSS, u.PeakRSS)
	}
	return sum
}

// Close kills the nodes and closes the proxies. It leaves the files.
func (c *Cluster) Close() {
	for _, n := range c.Nodes() {
		_ = n.Kill() // Not running is the state we want.
	}
	c.links.close()
	if c.unpin != nil {
		c.unpin()
	}
}

// pids maps the running nodes' process ids to their numbers.
func (c *Cluster) pids() map[int]int {
	pids := map[int]int{}
	for _, n := range c.Nodes() {
		if p := n.process(); p != nil {
			pids[p.cmd.Process.Pid] = n.Index
		}
	}
	return pids
}

// ownLoopback picks a loopback address for this cluster alone. A node's ports
// are unbound while it is down, and on 127.0.0.1 any outgoing connection or
// other run could take one. Systems with only 127.0.0.1 accept that risk.
func ownLoopback() string {
	var b [2]byte
	_, _ = rand.Read(b[:])
	ip := net.IPv4(127, 250, b[0], b[1]%254+1).String()
	if _, err := freeAddrs(ip, 1); err != nil {
		return "127.0.0.1"
	}
	return ip
}

func freeAddrs(ip string, count int) ([]string, error) {
	var addrs []string
	for range count {
		l, err := net.Listen("tcp", net.JoinHostPort(ip, "0"))
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs, nil
}
