package cluster_test

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/memdisk"
)

// tweaks holds changes to some nodes' settings, for their next starts.
type tweaks struct{ sync.Map }

func (t *tweaks) set(node int, fn func(*cluster.Config)) { t.Store(node, fn) }

func (t *tweaks) apply(n *clustertest.Node, cfg *cluster.Config) {
	if fn, ok := t.Load(n.Index); ok {
		fn.(func(*cluster.Config))(cfg)
	}
}

// requireWaits checks that a node is still no member well after it could have founded a cluster.
func requireWaits(t *testing.T, n *clustertest.Node, because string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	err := n.TryStart(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, because)
}

func TestNodesFoundOneClusterTogether(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := newStore(t, clustertest.Options{Nodes: 3, Shards: 6})
		requireWaits(t, s.Nodes[0], "only when all of them answer")
		s.StartAll()
		for _, n := range s.AwaitBalance().Nodes {
			require.Equal(t, []int{6, 2}, []int{n.Replicas, n.Leads})
			require.Zero(t, n.Health.Snapshots, "founders start as replicas")
		}
		s.write(0, 20)
		for _, n := range s.Nodes {
			n.FS = n.CopyDisk() // a power cut everywhere
		}
		for _, n := range s.Nodes {
			n.Kill()
		}
		s.StartAll()
		s.requireAll(0, 1, 2)
	})
}

func TestALoneNodeGrowsWithoutAFailedWrite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Shards: 6})
		require.Equal(t, "local", s.Nodes[0].Name())
		s.write(0, 20)
		id := s.Nodes[0].ID()
		s.Nodes[0].Stop()
		s.Add()
		s.Add()
		s.Nodes[0].Start()
		stop := s.keepWriting(0)
		s.StartAll()
		status := s.Await("three replicas", func(s cluster.Status) bool { return s.Balanced && len(s.Nodes) == 3 })
		stop()
		require.Equal(t, id, status.Cluster)
		for _, n := range status.Nodes {
			require.Equal(t, []int{6, 2}, []int{n.Replicas, n.Leads})
		}
		s.Nodes[0].Kill()
		s.requireAll(1, 2)
	})
}

func TestAWipedNodeReplacesItself(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var tw tweaks
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: tw.apply})
		s.write(0, 20)
		wiped := s.Nodes[2]
		id, oldID, oldDisk := wiped.ID(), wiped.Node(), wiped.CopyDisk()
		check := func() {
			t.Helper()
			require.Equal(t, id, wiped.ID())
			s.requireAll(2)
			status := s.AwaitBalance()
			require.Len(t, status.Nodes, 3)
			require.Equal(t, wiped.Node(), nodeStatus(status, wiped).ID)
			s.write(2, 10)
		}

		wiped.Wipe()
		wiped.Start()
		require.Equal(t, oldID, wiped.Node())
		check()

		// Its first disk comes back, and is an old one.
		wiped.Kill()
		wiped.FS = oldDisk
		wiped.Start()
		require.Equal(t, oldID, wiped.Node())
		check()

		s.Nodes[0].Kill()
		s.requireAll(1, 2)
	})
}

func TestAWipedNodeWaitsWhileItsPeersAreDown(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		s.write(0, 10)
		s.Nodes[0].Kill()
		s.Nodes[1].Wipe()
		s.Nodes[2].Wipe()
		var wg sync.WaitGroup
		for _, n := range s.Nodes[1:] {
			wg.Go(func() { requireWaits(t, n, "only when all of them answer") })
		}
		wg.Wait()
	})
}

// The first node of a grown cluster may still list only itself.
func TestAWipedFounderNeverServesASecondCluster(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var tw tweaks
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: tw.apply})
		s.write(0, 10)
		first := s.Nodes[0]
		id := first.ID()
		tw.set(0, func(cfg *cluster.Config) { cfg.Join = []string{first.Addr} })

		// Cut off, it cannot know better. It stops at the first contact.
		s.Isolate(first)
		first.Wipe()
		first.Start()
		require.NotEqual(t, id, first.ID())
		s.Heal()
		<-first.Done()
		require.ErrorContains(t, first.Ready(), "has a member at this address")
		_, err := s.at(0).count.CallAll(s.Context(), struct{}{})
		require.ErrorContains(t, err, "separate cluster")
		s.requireAll(1)
	})
}

func TestAWipedFounderIsCalledHome(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var tw tweaks
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: tw.apply})
		s.write(0, 10)
		first := s.Nodes[0]
		// It lists nobody who could tell it: only itself, and a node that never starts.
		absent := s.Add().Addr
		tw.set(0, func(cfg *cluster.Config) { cfg.Join = []string{first.Addr, absent} })
		first.Wipe()
		first.Start()
		s.requireAll(0)
	})
}

func TestDifferentListsFoundNothing(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var tw tweaks
		net := clustertest.New(t, clustertest.Options{Nodes: 3, Configure: tw.apply})
		a, b, c := net.Nodes[0].Addr, net.Nodes[1].Addr, net.Nodes[2].Addr
		var wg sync.WaitGroup
		for i, list := range [][]string{{a, b}, {a, b, c}, {b, c}} {
			tw.set(i, func(cfg *cluster.Config) { cfg.Join = list })
			wg.Go(func() { requireWaits(t, net.Nodes[i], "not yet a member") })
		}
		wg.Wait()
	})
}

func TestANodeMovesToAnotherAddress(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		s.write(0, 10)
		old, moved := s.Nodes[2], s.Add()
		moved.FS = old.CopyDisk()
		require.ErrorContains(t, moved.TryStart(s.Context()), "is a copy of the data directory of the node that runs at "+old.Addr)

		old.Stop()
		moved.FS = old.FS
		moved.Start()
		status := s.Await("the new address", func(s cluster.Status) bool { return s.Balanced && nodeStatus(s, moved).ID == moved.Node() })
		require.Len(t, status.Nodes, 3)
		s.Nodes[0].Kill()
		s.requireAll(1, 3)
	})
}

func TestANodeWhoseCopyHasTakenItsPlaceStops(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		s.write(0, 10)
		original, copied := s.Nodes[2], s.Add()
		copied.FS = original.CopyDisk()
		s.Isolate(original)
		copied.Start()
		s.Await("the new address", func(s cluster.Status) bool { return s.Balanced && nodeStatus(s, copied).ID == copied.Node() })
		s.write(0, 10)

		s.Heal()
		s.Await("the original to stop", func(cluster.Status) bool { return original.Err() != nil })
		require.ErrorContains(t, original.Err(), "runs on a copy of")
		original.Kill()
		s.write(3, 10)
		s.requireAll(0, 3)
		require.NoError(t, copied.Err())
		copied.Kill()
		original.Start()
		s.AwaitBalance()
		s.requireAll(0, 2)
	})
}

func TestMistakesAreRefusedWithTheirCause(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var tw tweaks
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: tw.apply})
		s.write(0, 10)
		other := clustertest.Start(t, clustertest.Options{})
		other.Nodes[0].Stop()
		node := s.Nodes[2]
		node.Stop()
		own := node.FS
		copyOf := func(fs *memdisk.Disk) *memdisk.Disk { return fs.CrashClone(vfs.CrashCloneCfg{}) }
		edited := func(old, replacement string) *memdisk.Disk {
			fs := copyOf(own)
			f, err := fs.Open("/data/cluster.json")
			require.NoError(t, err)
			text, _ := io.ReadAll(f)
			f, err = fs.Create("/data/cluster.json", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, _ = f.Write([]byte(strings.Replace(string(text), old, replacement, 1)))
			return fs
		}
		without := func(path string) *memdisk.Disk {
			fs := copyOf(own)
			require.NoError(t, fs.RemoveAll(path))
			return fs
		}
		const wrong = "this is not the right secret"
		for i, c := range []struct {
			fs    *memdisk.Disk
			tweak func(*cluster.Config)
			want  string
		}{
			{memdisk.New(), func(c *cluster.Config) { c.Secret = wrong }, "different secret"},
			{copyOf(own), func(c *cluster.Config) { c.Secret = wrong }, "different secret"},
			{memdisk.New(), func(c *cluster.Config) { c.Secret = "" }, "set ATMIRROR_SECRET"},
			{memdisk.New(), func(c *cluster.Config) { c.Shards = 8 }, "set to 8 shards"},
			{copyOf(own), func(c *cluster.Config) { c.Shards = 8 }, "set to 8 shards"},
			{memdisk.New(), func(c *cluster.Config) { c.Shards = -1 }, "shard count"},
			{memdisk.New(), func(c *cluster.Config) { c.Replicas = 5 }, "set to 5 replicas"},
			{memdisk.New(), func(c *cluster.Config) { c.Join = nil }, "needs --join"},
			{memdisk.New(), func(c *cluster.Config) { c.Join = []string{"http://127.0.0.1:1"} }, "not a host and port"},
			{memdisk.New(), func(c *cluster.Config) { c.Advertise = "0.0.0.0:2481" }, "set --advertise"},
			{memdisk.New(), func(c *cluster.Config) { c.Listener.Close(); c.Listener = nil }, "need --peer-listen"},
			{copyOf(own), func(c *cluster.Config) { c.Listener.Close(); c.Listener, c.Join = nil, nil }, "belongs to a cluster of 3 nodes"},
			{edited(`"format":`, `"format":9`), nil, "run a newer version"},
			{edited(`"place"`, `"pl`), nil, "is damaged"},
			{edited(`"version":`, `"version":9`), nil, "is damaged"},
			{edited(`"sum"`, `"suo"`), nil, "is damaged"},
			{without("/data/cluster.json"), nil, "not from the same node"},
			{other.Nodes[0].FS, nil, "cluster"},
		} {
			if tw.Delete(2); c.tweak != nil {
				tw.set(2, c.tweak)
			}
			node.FS = c.fs
			err := node.TryStart(s.Context())
			require.ErrorContains(t, err, c.want, "case %d", i)
			require.NotContains(t, err.Error(), wrong, "case %d", i)
		}
		node.FS = own
		node.Start()
		require.Len(t, s.AwaitBalance().Nodes, 3)
		s.requireAll(2)
	})
}
