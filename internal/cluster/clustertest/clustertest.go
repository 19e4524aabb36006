// Package clustertest runs clusters inside a test's process, with sockets and disks in memory,
// so that they can run in virtual time. A benchmark gets real sockets.
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
)

// Patience bounds every wait. It is there to end a hung test, not to time one.
const Patience = time.Minute

// Options describe a test cluster. The zero value is one node with four shards.
type Options struct {
	Nodes, Shards int
	// Configure may change a node's settings, such as OnLead, before each of its starts.
	Configure func(n *Node, cfg *cluster.Config)
	// Register adds methods to n.Cluster before each of its starts.
	Register func(n *Node)
	// OpenDB opens a data store without a WAL. The default is a plain Pebble.
	OpenDB func(fs vfs.FS, dir string) (*pebble.DB, error)
}

// Net is a set of nodes and the network between them.
type Net struct {
	Nodes []*Node

	t    testing.TB
	opts Options
	join []string
	wires
}

// Node is one machine. Cluster and DB are new after each start, and Cluster is nil while it is stopped.
type Node struct {
	*cluster.Cluster
	Index int
	Addr  string
	FS    *memdisk.Disk
	DB    *pebble.DB
	// Memory is what the machine keeps until it loses power.
	Memory *memdisk.Disk

	net  *Net
	port *port
}

// Start starts a cluster, waits until it is balanced, and stops it when the
// test ends. A single node has no peer port until it is restarted after Add.
func Start(t testing.TB, opts Options) *Net {
	t.Helper()
	n := New(t, opts)
	n.StartAll()
	n.AwaitBalance()
	return n
}

// New makes the machines of a cluster without starting any.
func New(t testing.TB, opts Options) *Net {
	t.Helper()
	n := &Net{t: t, opts: opts}
	n.changed, n.sockets = sync.NewCond(&n.mu), memnet.New(memnet.Config{Delay: time.Millisecond}).Process(0)
	if _, timed := t.(*testing.B); timed {
		n.sockets = machine.TCP
	}
	for range max(opts.Nodes, 1) {
		n.join = append(n.join, n.Add().Addr)
	}
	t.Cleanup(func() {
		n.each(func(node *Node) error { node.Kill(); return nil })
		n.each(func(node *Node) error { return node.port.socket.Close() })
	})
	return n
}

// Add makes one more machine, whose join list is that of the first ones. It does not start it.
func (n *Net) Add() *Node {
	n.t.Helper()
	p, err := newPort(n.sockets)
	if err != nil {
		n.t.Fatal(err)
	}
	node := &Node{Index: len(n.Nodes), Addr: p.socket.Addr().String(), FS: memdisk.New(), Memory: memdisk.New(), net: n, port: p}
	n.Nodes = append(n.Nodes, node)
	return node
}

// ListAll puts every machine in the join list, for the starts that follow.
func (n *Net) ListAll() {
	n.join = nil
	for _, node := range n.Nodes {
		n.join = append(n.join, node.Addr)
	}
}

// StartAll starts every stopped node at once.
func (n *Net) StartAll() {
	n.t.Helper()
	n.each(func(node *Node) error {
		if node.Cluster != nil {
			return nil
		}
		return node.TryStart(n.Context())
	})
}

func (n *Net) each(fn func(*Node) error) {
	n.t.Helper()
	errs := make([]error, len(n.Nodes))
	var wg sync.WaitGroup
	for i, node := range n.Nodes {
		wg.Go(func() { errs[i] = fn(node) })
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		n.t.Fatal(err)
	}
}

// Context ends after Patience, or with the test.
func (n *Net) Context() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), Patience)
	n.t.Cleanup(cancel)
	return ctx
}

// AwaitBalance waits until every running node is ready and the first finds the cluster balanced.
func (n *Net) AwaitBalance() cluster.Status {
	n.t.Helper()
	return n.Await("balance", func(s cluster.Status) bool {
		for _, node := range n.Nodes {
			if node.Cluster != nil && node.Err() == nil && node.Ready() != nil {
				return false
			}
		}
		return s.Balanced
	})
}

// Await waits until the status, as the first running node finds it, satisfies ok.
func (n *Net) Await(what string, ok func(cluster.Status) bool) (s cluster.Status) {
	n.t.Helper()
	for ctx := n.Context(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, node := range n.Nodes {
			if node.Cluster == nil || node.Err() != nil {
				continue
			}
			if now, err := node.Status(n.t.Context()); err == nil {
				if s = now; ok(s) {
					return s
				}
			}
			break
		}
	}
	n.t.Fatalf("gave up waiting for %s; the status is %+v", what, s)
	return s
}

// Leader waits until a running node holds shard's lead, and returns it.
func (n *Net) Leader(shard int) (leader *Node) {
	n.t.Helper()
	n.Await("a leader", func(cluster.Status) bool {
		for _, node := range n.Nodes {
			if node.Cluster != nil && node.Replicas().Lead(uint16(shard)) != nil {
				leader = node
			}
		}
		return leader != nil
	})
	return leader
}

// Start starts a stopped node on its disk, and waits until it is a member.
func (node *Node) Start() {
	node.net.t.Helper()
	if err := node.TryStart(node.net.Context()); err != nil {
		node.net.t.Fatal(err)
	}
}

// TryStart is Start with an error.
func (node *Node) TryStart(ctx context.Context) (err error) {
	n := node.net
	open := n.opts.OpenDB
	if open == nil {
		open = openDB
	}
	if node.DB, err = open(node.FS, "/data/data"); err != nil {
		return err
	}
	cfg := cluster.Config{
		Dir: "/data", FS: node.FS, SealFS: node.Memory, DB: node.DB, Shards: cmp.Or(n.opts.Shards, 4), FitnessSlack: Patience,
		Uptime: func() cluster.Uptime { return cluster.Uptime{Boot: "simulated", For: time.Since(time.Unix(0, 0))} },
		Logger: slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("at", node.Index),
	}
	if len(n.Nodes) > 1 {
		cfg.Listener, cfg.Join, cfg.Secret = node.port.listen(), n.join, "a secret for tests only"
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) { return n.dial(ctx, node.Addr, addr) }
	}
	if n.opts.Configure != nil {
		n.opts.Configure(node, &cfg)
	}
	node.Cluster = cluster.New(cfg)
	if n.opts.Register != nil {
		n.opts.Register(node)
	}
	if err = node.Cluster.Start(ctx); err != nil {
		node.Kill()
	}
	return err
}

func openDB(fs vfs.FS, dir string) (*pebble.DB, error) {
	return pebble.Open(dir, &pebble.Options{FS: fs, DisableWAL: true, Logger: quiet{pebble.DefaultLogger}})
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// Stop stops a node gracefully.
func (node *Node) Stop() { node.stop((*cluster.Cluster).Close) }

// Kill stops a node without a handover. Its disk keeps all that was written.
func (node *Node) Kill() { node.stop((*cluster.Cluster).Abort) }

func (node *Node) stop(how func(*cluster.Cluster) error) {
	if node.Cluster == nil {
		return
	}
	if err := errors.Join(how(node.Cluster), node.DB.Close()); err != nil {
		node.net.t.Errorf("stopping node %d: %v", node.Index, err)
	}
	node.Cluster = nil
}

// CutPower is Kill for a machine that also loses its memory.
func (node *Node) CutPower() {
	node.Kill()
	node.Memory = memdisk.New()
}

// Wipe kills a node and gives it an empty disk.
func (node *Node) Wipe() {
	node.Kill()
	node.FS = memdisk.New()
}

// CopyDisk returns the disk as a power cut would leave it now. Assign it to a
// stopped node's FS to bring it back.
func (node *Node) CopyDisk() *memdisk.Disk { return node.FS.CrashClone(vfs.CrashCloneCfg{}) }
