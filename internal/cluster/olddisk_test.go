package cluster_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestALateOrderDeletesNoReplicaThatHasComeBack(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Shards: 1})
		n := s.Nodes[0]
		then, _ := n.Replicas().Status(0)
		s.write(0, 10)
		n.DropLate(0, then.Term, then.Commit)
		_, here := n.Replicas().Status(0)
		require.True(t, here)
		s.requireAll(0)
	})
}

// rolledBackToAlone grows a lone node to three, stops it, and gives it back the disk that it had alone.
func rolledBackToAlone(t *testing.T) (*store, *clustertest.Node) {
	s := startStore(t, clustertest.Options{Shards: 2})
	first := s.Nodes[0]
	s.write(0, 10)
	first.Stop()
	old := first.CopyDisk()
	s.Add()
	s.Add()
	s.StartAll()
	s.Await("three replicas", func(s cluster.Status) bool { return s.Balanced && len(s.Nodes) == 3 })
	s.write(0, 10)
	first.Stop()
	first.FS = old
	return s, first
}

func (s *store) requireNoWrite() {
	ctx, cancel := context.WithTimeout(s.Context(), 2*time.Second)
	defer cancel()
	require.Error(s.t, s.put(ctx, 0), "the old disk has acknowledged a write by itself")
	s.written.Add(-1)
}

// The peers have said hello, and were gone before any replica heard them.
func TestADiskFromWhenTheNodeWasAloneRemembersThatItIsNot(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s, first := rolledBackToAlone(t)
		require.NoError(t, s.Nodes[1].SaveLayoutOn(first.FS))
		s.Nodes[1].Kill()
		s.Nodes[2].Kill()
		first.Start()
		s.requireNoWrite()
		s.StartAll()
		s.AwaitBalance()
		s.requireAll(0)
	})
}

func TestADiskFromWhenTheNodeWasAloneAndNoPeerInReach(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s, first := rolledBackToAlone(t)
		s.Nodes[1].Kill()
		s.Nodes[2].Kill()
		s.ListAll()
		first.Start()
		s.requireNoWrite()
		require.ErrorContains(t, first.CanServe(), "the disk may be an old copy")
		s.StartAll()
		s.AwaitBalance()
		s.requireAll(0)
	})
}

func TestALoneNodeThatIsToGrowWaitsForOnePeerOrAnOrder(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Shards: 2})
		first := s.Nodes[0]
		s.Add()
		s.Add()
		s.ListAll()
		first.Stop()
		first.Start()
		_, err := first.TrustDisks(s.Context())
		require.NoError(t, err)
		s.write(0, 10)

		first.Stop()
		first.Start()
		require.ErrorContains(t, first.CanServe(), "the disk may be an old copy")
		s.Nodes[1].Start()
		s.write(0, 10)
		s.requireAll(0, 1)
	})
}

// See journal/bugs/what-a-disk-cannot-know.md.
func TestAWipedNodeWithoutItsSettingsFoundsNoCluster(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		bare := false
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: func(_ *clustertest.Node, cfg *cluster.Config) {
			if bare {
				require.NoError(t, cfg.Listener.Close())
				cfg.Listener, cfg.Join, cfg.Secret = nil, nil, ""
			}
		}})
		bare = true
		s.Nodes[2].Wipe()
		testenv.ExpectFailure(t, func(t assert.TestingT) {
			assert.Error(t, s.Nodes[2].TryStart(s.Context()))
		})
	})
}

// Its successor would be a new member, and take leads on the same disk.
func TestADrainedNodeDoesNotGiveUpItsDisk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var cfg cluster.Config
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: func(n *clustertest.Node, given *cluster.Config) {
			if n.Index == 2 {
				cfg = *given
			}
		}})
		admin, n := s.Nodes[0], s.Nodes[2]
		require.NoError(t, admin.Drain(s.Context(), n.Addr))
		n.Stop()
		require.ErrorContains(t, cluster.GiveUpDisk(s.Context(), cfg), "it is being drained")
		require.NoError(t, admin.Resume(s.Context(), n.Addr))
		require.NoError(t, cluster.GiveUpDisk(s.Context(), cfg))
	})
}

// rolledBackToSoleVoter shrinks three nodes to one voter, copies its disk, and lets grow bring two more.
// Then all three stop, and the first starts on the copy.
func rolledBackToSoleVoter(t *testing.T, grow func(s *store) []*clustertest.Node) (*store, []*clustertest.Node) {
	s := startStore(t, clustertest.Options{Nodes: 3, Shards: 2, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.DeadAfter = 2 * time.Second }})
	first := s.Nodes[0]
	s.Nodes[2].Wipe()
	s.Await("the verdict", func(status cluster.Status) bool { return nodeStatus(status, s.Nodes[2]).State == "dead" })
	require.NoError(t, first.Remove(s.Context(), s.Nodes[1].Addr))
	s.Nodes[1].Wipe()
	first.Stop()
	old := first.CopyDisk()
	first.Start()
	require.NoError(t, first.Remove(s.Context(), s.Nodes[2].Addr))
	later := grow(s)
	for _, n := range later {
		n.Start()
	}
	s.Await("three replicas", func(s cluster.Status) bool { return s.Balanced && len(s.Nodes) == 3 })
	s.write(0, 10)
	for _, n := range s.Nodes {
		n.Kill()
	}
	first.FS = old
	first.Start()
	return s, later
}

func TestADiskFromWhenTheOnlyOtherMemberWasDead(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s, later := rolledBackToSoleVoter(t, func(s *store) []*clustertest.Node {
			defer s.ListAll()
			return []*clustertest.Node{s.Add(), s.Add()}
		})
		s.requireNoWrite()
		require.ErrorContains(t, s.Nodes[0].CanServe(), "the disk may be an old copy")
		for _, n := range later {
			n.Start()
		}
		s.AwaitBalance()
		s.requireAll(0)
	})
}

func TestADiskFromBeforeGrowthAtTheSameAddresses(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s, later := rolledBackToSoleVoter(t, func(s *store) []*clustertest.Node {
			for _, n := range s.Nodes[1:] {
				require.NoError(t, s.Nodes[0].Resume(s.Context(), n.Addr))
			}
			return s.Nodes[1:]
		})
		s.requireNoWrite()
		require.ErrorContains(t, s.Nodes[0].CanServe(), "the disk may be an old copy")
		for _, n := range later {
			n.Start()
		}
		s.AwaitBalance()
		s.requireAll(0)
	})
}

func TestTheLastNodeGoesOnAloneOnlyWhileItsPledgeHolds(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var uptime atomic.Pointer[cluster.Uptime]
		uptime.Store(&cluster.Uptime{Boot: "first", For: time.Hour})
		namesPeer := true
		s := startStore(t, clustertest.Options{Nodes: 2, Shards: 2, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			if cfg.Uptime = func() cluster.Uptime { return *uptime.Load() }; !namesPeer {
				cfg.Join = []string{n.Addr}
			}
		}})
		last, other := s.Nodes[0], s.Nodes[1]
		require.NoError(t, last.Remove(s.Context(), other.Addr))
		other.Wipe()
		s.awaitNil("the pledge", func() error { _, err := last.FS.Stat("/data/raft/alone.json"); return err })
		last.Stop()
		disk := last.CopyDisk()
		restartAt := func(boot string, up time.Duration) {
			last.Kill()
			uptime.Store(&cluster.Uptime{Boot: boot, For: up})
			last.FS = disk
			last.FS = last.CopyDisk()
			last.Start()
		}
		for boot, up := range map[string]time.Duration{"first": time.Hour + time.Minute, "second": time.Hour, "": time.Hour} {
			restartAt(boot, up)
			require.ErrorContains(t, last.CanServe(), "the disk may be an old copy", boot)
		}
		namesPeer = false
		restartAt("second", time.Hour)
		s.awaitNil("it to serve", last.CanServe)

		namesPeer = true
		restartAt("first", time.Hour+time.Second)
		s.write(0, 10)
		require.NoError(t, last.Resume(s.Context(), other.Addr))
		other.Start()
		s.Await("its copy", func(cluster.Status) bool { return other.Replicas().Ready(0) })
		require.Never(t, func() bool { r, _ := last.Replicas().Status(0); return len(r.Voters) > 1 }, time.Second, 20*time.Millisecond)
		uptime.Store(&cluster.Uptime{Boot: "first", For: time.Hour + time.Minute})
		s.AwaitBalance()
		s.requireAll(0, 1)
	})
}
