package cluster_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

func (s *store) awaitSealNaming(n *clustertest.Node, peers int) {
	s.t.Helper()
	s.Await("its seal to name the nodes that are up", func(cluster.Status) bool { return len(n.Replicas().SealNames()) == peers })
}

func sealedStore(t *testing.T, nodes int) *store {
	s := startStore(t, clustertest.Options{Nodes: nodes})
	s.write(0, 10)
	for _, n := range s.Nodes {
		s.awaitSealNaming(n, nodes-1)
	}
	return s
}

func TestARestartJustAfterAnotherNodesLossNeedsNoOperator(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := sealedStore(t, 3)
		s.Nodes[2].Kill()
		for i, end := range []func(*clustertest.Node){(*clustertest.Node).Kill, (*clustertest.Node).Stop, (*clustertest.Node).Kill} {
			s.awaitSealNaming(s.Nodes[i%2], 1)
			end(s.Nodes[i%2])
			s.Nodes[i%2].Start()
			s.awaitNil("it to be ready", s.Nodes[i%2].Ready)
			s.write(0, 10)
		}
		s.requireAll(0, 1)
	})
}

// K120.
func TestANodeThatWasAwayMakesUpForOneThatDies(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := sealedStore(t, 3)
		s.Isolate(s.Nodes[2])
		s.write(0, 10)
		s.Await("it to count as away", func(cluster.Status) bool { return s.Nodes[0].Replicas().Away(uint64(s.Nodes[2].Node())) })
		s.write(0, 10)
		s.Nodes[1].Kill()
		s.Heal()
		s.write(0, 10)
		s.requireAll(0, 2)
	})
}

// K121.
func TestAShardThatIsBeingRebuiltOutlivesASecondFault(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := sealedStore(t, 3)
		empty := s.Nodes[2]
		empty.Wipe()
		empty.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40}) // This holds up its copy.
		empty.Start()
		s.Await("it to have heard both voters", func(cluster.Status) bool {
			return !slices.ContainsFunc(empty.Replicas().Statuses(), func(r replica.Status) bool { return r.Term == 0 })
		})
		s.write(0, 10)
		s.awaitProblem("4 of 4 shards have fewer than 3 live copies")
		s.Nodes[1].Kill()
		s.awaitSealNaming(empty, 1)
		empty.Kill()
		empty.Start()
		require.True(t, empty.Replicas().Blank())
		empty.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		s.write(0, 10)
		s.requireAll(0, 2)
	})
}

func TestARestartAndAWipeMayOverlap(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := sealedStore(t, 3)
		s.Nodes[1].Kill()
		s.Nodes[2].Wipe()
		s.StartAll()
		s.write(0, 10)
		s.AwaitBalance()
		s.requireAll(0, 1, 2)
	})
}

func TestAnOldDiskBesideALostOneWaits(t *testing.T) {
	t.Parallel()
	for name, evidence := range map[string]struct {
		copied, ended func(*store, *clustertest.Node)
	}{
		"its machine has a later seal": {func(*store, *clustertest.Node) {}, func(_ *store, b *clustertest.Node) { b.Kill() }},
		// All three disks are as after a plain reboot, had the last writes not been made.
		"nothing shows it to be old": {func(s *store, _ *clustertest.Node) { s.Isolate(s.Nodes[0]) }, func(_ *store, b *clustertest.Node) { b.CutPower() }},
		"a peer has met a later run": {
			func(s *store, b *clustertest.Node) { b.Kill(); b.Start(); s.AwaitBalance() },
			func(s *store, b *clustertest.Node) { b.CutPower(); s.Nodes[0].CutPower() },
		},
		"it lacks what all had": {
			func(s *store, _ *clustertest.Node) { s.write(0, 40); time.Sleep(3 * time.Second) },
			func(_ *store, b *clustertest.Node) { b.CutPower() },
		},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := sealedStore(t, 3)
			b := s.Nodes[1]
			old := b.CopyDisk()
			evidence.copied(s, b)
			s.Isolate(s.Nodes[0])
			s.write(1, 20)
			evidence.ended(s, b)
			lost := s.Nodes[2].FS
			s.Nodes[2].Wipe()
			b.FS = old
			s.Heal()
			for range 2 { // Another reboot does not make it current.
				s.StartAll()
				time.Sleep(3 * time.Second)
				s.awaitProblem("may lack confirmed writes")
				s.requireNoWrite()
				b.CutPower()
			}
			s.Nodes[2].Kill()
			s.Nodes[2].FS = lost
			s.StartAll()
			s.requireAll(0)
		})
	}
}

func TestNodesThatAllRestartGoOnWithoutOneIfAnotherStayedUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := sealedStore(t, 4)
		syncx.Together(s.Nodes[:3], func(n *clustertest.Node) error { n.Kill(); return nil })
		s.Nodes[0].Start()
		s.Nodes[1].Start()
		s.write(0, 10)
		s.requireAll(0, 1, 3)
	})
}

func TestStatusNamesEachWaitAndItsCures(t *testing.T) {
	t.Parallel()
	start := func(s *store) { s.StartAll() }
	trust := func(s *store) {
		_, err := s.Nodes[0].TrustDisks(s.Context())
		require.NoError(s.t, err)
	}
	giveUpLast := func(s *store) { s.recover(s.Nodes[2].Addr) }
	var unmounted *memdisk.Disk
	const forLast = "%[2]s has restarted, and does not vote until it hears from %[3]s, or is told to trust its disk: start that node, or run `atmirror cluster trust-disk`"
	for name, wait := range map[string]struct {
		cause   func(b, c *clustertest.Node, s *store)
		problem string // of the three addresses
		cures   []func(*store)
	}{
		"a loss of power in an outage": {func(b, c *clustertest.Node, _ *store) { c.Kill(); b.CutPower(); b.Start() }, forLast, []func(*store){start, trust, giveUpLast}},
		"an old disk in an outage": {func(b, c *clustertest.Node, s *store) {
			old := b.CopyDisk()
			s.write(0, 10)
			c.Kill()
			s.awaitSealNaming(b, 1)
			b.Kill()
			b.FS = old
			b.Start()
		}, forLast, []func(*store){start, giveUpLast}},
		"no node stayed up": {func(b, c *clustertest.Node, s *store) {
			c.Kill()
			s.awaitSealNaming(b, 1)
			s.awaitSealNaming(s.Nodes[0], 1)
			b.Kill()
			s.Nodes[0].Kill()
			s.Nodes[0].Start()
			b.Start()
		}, forLast, []func(*store){start, trust}},
		"two nodes are down": {
			func(b, c *clustertest.Node, _ *store) { b.Kill(); c.Kill() }, "have lost most of their voters, and wait for %[3]s",
			[]func(*store){start, func(s *store) { s.recover(s.Nodes[1].Addr, s.Nodes[2].Addr) }},
		},
		"a lost disk and a loss of power": {
			func(b, c *clustertest.Node, s *store) { b.CutPower(); c.Wipe(); s.StartAll() }, "may lack confirmed writes", []func(*store){trust, func(s *store) { s.recover() }},
		},
		"a missing disk and a loss of power": {
			func(b, c *clustertest.Node, s *store) { b.CutPower(); unmounted = c.FS; c.Wipe(); s.StartAll() }, "put the lost disks back",
			[]func(*store){func(s *store) { s.Nodes[2].Kill(); s.Nodes[2].FS = unmounted; s.StartAll() }},
		},
	} {
		for i, cure := range wait.cures {
			runInVirtualTime(t, fmt.Sprint(name, " ", i), func(t *testing.T) {
				s := sealedStore(t, 3)
				s.requireAll(0) // The first node has every write, so no cure loses one.
				wait.cause(s.Nodes[1], s.Nodes[2], s)
				s.awaitProblem(fmt.Sprintf("%.0[1]s"+wait.problem, s.Nodes[0].Addr, s.Nodes[1].Addr, s.Nodes[2].Addr))
				s.requireNoWrite()
				cure(s)
				s.write(0, 10)
				s.requireAll(0)
			})
		}
	}
}

func TestAShardWhoseOnlyDiskIsReplacedIsRecoveredOnTheNewOne(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 3, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Replicas = 1 }})
		ctx, blank := s.Context(), s.Nodes[2]
		blank.Wipe()
		blank.Start()
		s.awaitProblem("1 replica groups wait because " + blank.Addr + " may lack confirmed writes, which no other node is known to have: put the lost disks back, or run `atmirror cluster recover`")
		plan, err := s.Nodes[0].PlanRecovery(ctx, []string{blank.Addr})
		require.NoError(t, err)
		require.Len(t, plan.Forks, 1)
		plan.Forks[0].Node = blank.Node()
		require.NoError(t, s.Nodes[0].BeginRecovery(ctx, plan))
		shard, nothing := plan.Forks[0].Shard, new(bytes.Buffer)
		require.NoError(t, replica.NoReplica(uint16(shard)).Dump(nothing, func(func([]byte) error) error { return nil }))
		require.NoError(t, blank.ForkHere(ctx, shard, nothing))
		require.Equal(t, blank, s.Leader(shard))
	})
}

func TestEmptyNodesStayOutOfAClusterThatCannotGoOnWithThem(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := sealedStore(t, 3)
		s.Nodes[2].Kill()
		s.Nodes[1].Wipe()
		requireWaits(t, s.Nodes[1], "too few nodes with data are up")
		ctx, admitted := s.Context(), make(chan error, 1)
		go func() { admitted <- s.Nodes[1].TryStart(ctx) }()
		s.awaitProblem("wait for " + s.Nodes[1].Addr + " among others: the node at its address has another disk")
		s.awaitProblem("wait for " + s.Nodes[2].Addr + " among others: start it")
		s.Nodes[2].Start()
		require.NoError(t, <-admitted)
		s.AwaitBalance()
		s.requireAll(0, 1, 2)
	})
}

// trust-1.
func TestEveryNodeInReachIsToldBeforeADiskIsTrusted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var told [3]atomic.Bool
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			cfg.OnTrust = func() error { told[n.Index].Store(true); return nil }
		}})
		s.Nodes[2].Kill()
		s.Nodes[1].CutPower()
		s.Nodes[1].Start()
		trust, err := s.Nodes[1].TrustDisks(s.Context())
		require.NoError(t, err)
		require.Equal(t, []string{s.Nodes[1].Addr}, trust.Trusted)
		require.True(t, told[0].Load() && told[1].Load())
	})
}

func TestSealsAndSeatsWaitForVersion7(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		newest := version.Sixth
		s := startStore(t, clustertest.Options{Nodes: 3, Configure: func(_ *clustertest.Node, cfg *cluster.Config) {
			cfg.Versions = version.Range{Oldest: version.Sixth, Newest: newest}
		}})
		s.write(0, 10)
		newest = version.Newest
		for _, n := range s.Nodes {
			id := n.Node()
			n.Wipe()
			n.Start()
			s.AwaitBalance()
			require.NotEqual(t, id, n.Node())
			require.Empty(t, n.Replicas().SealNames())
		}
		_, err := s.Nodes[0].RaiseVersion(s.Context())
		require.NoError(t, err)
		s.Nodes[2].Kill()
		s.write(0, 10)
		s.awaitSealNaming(s.Nodes[1], 1)
		s.Nodes[1].Kill()
		s.Nodes[1].Start()
		s.write(0, 10)
		s.requireAll(0, 1)
	})
}

func TestANodeSaysWhyItKeepsNoSeal(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		missing := t.TempDir() + "/missing"
		s := startStore(t, clustertest.Options{Nodes: 2, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			if n.Index == 0 {
				cfg.SealFS, cfg.SealDir = nil, missing
			}
		}})
		status := s.AwaitBalance()
		require.NotEmpty(t, nodeStatus(status, s.Nodes[0]).Health.Unsealed)
		require.Empty(t, nodeStatus(status, s.Nodes[1]).Health.Unsealed)
	})
}
