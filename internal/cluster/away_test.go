package cluster_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// withOneAway kills the last of three nodes and waits until it is taken for dead, and has no vote. From then on no shard may be led by its only voter.
func withOneAway(t *testing.T, before func(*store)) *store {
	var member [4]atomic.Pointer[cluster.Cluster]
	s := startStore(t, clustertest.Options{
		Nodes:    3,
		Register: func(n *clustertest.Node) { member[n.Index].Store(n.Cluster) },
		Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			cfg.Tick, cfg.DeadAfter = 25*time.Millisecond, 3*time.Second
			cfg.OnLead = func(shard int, _ *replica.Lead) {
				if status, _ := member[n.Index].Load().Replicas().Status(uint16(shard)); len(status.Voters) == 1 && member[n.Index].Load().Recovered(shard).At == 0 {
					t.Errorf("shard %d confirms writes on one copy", shard)
				}
			}
		},
	})
	s.write(0, 10)
	before(s)
	s.Nodes[2].Kill()
	s.Await("the node to lose its votes", func(cluster.Status) bool {
		return !slices.ContainsFunc(s.Nodes[0].Replicas().Statuses(), func(r replica.Status) bool { return len(r.Voters) != 2 })
	})
	s.write(0, 10)
	return s
}

func TestARestartWhileANodeIsAwayNeedsNoTrust(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var rollBack func()
		s := withOneAway(t, func(s *store) {
			old := s.Nodes[1].CopyDisk()
			rollBack = func() { s.Nodes[1].FS = old }
		})
		s.Nodes[0].CutPower()
		s.Nodes[0].Start()
		s.write(0, 10)
		s.Nodes[1].Kill()
		rollBack()
		s.Nodes[1].Start()
		s.write(1, 10)
		s.requireAll(0, 1)

		s.Nodes[2].Start()
		s.awaitNil("its votes to be back", s.Nodes[2].Ready)
		s.Nodes[0].Wipe()
		s.write(2, 10)
		s.requireAll(1, 2)
	})
}

func TestADiskThatIsLostWhileANodeIsAwayIsReplacedBeforeAnyWrite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := withOneAway(t, func(*store) {})
		s.Nodes[1].Wipe()
		s.Nodes[1].Start()
		s.write(0, 10)
		s.Nodes[2].Start()
		require.Len(t, s.AwaitBalance().Nodes, 3)
		s.requireAll(0, 1, 2)
	})
}

func TestEachCureEndsTheWaitOfAPair(t *testing.T) {
	t.Parallel()
	for name, cure := range map[string]func(*store){
		"start it":                           func(s *store) { s.Nodes[1].Start() },
		"start an empty node at its address": func(s *store) { s.Nodes[1].Wipe(); s.Nodes[1].Start() },
		"run `atmirror cluster recover`":     func(s *store) { s.recover(s.Nodes[1].Addr) },
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := withOneAway(t, func(*store) {})
			s.Nodes[1].Kill()
			s.Nodes[2].Start()
			s.awaitProblem("5 replica groups have only two voters, and wait for " + s.Nodes[1].Addr)
			s.awaitProblem(name)
			cure(s)
			s.write(2, 10)
			s.requireAll(0, 2)
		})
	}
}

// recover is `cluster recover` at the first node, for shards that have a copy there.
func (s *store) recover(lost ...string) {
	ctx, first := s.Context(), s.Nodes[0]
	plan, err := first.PlanRecovery(ctx, lost)
	require.NoError(s.t, err)
	require.NoError(s.t, first.BeginRecovery(ctx, plan))
	ended := map[int]cluster.Recovered{}
	for _, f := range plan.Forks {
		holder := s.Nodes[slices.IndexFunc(s.Nodes, func(n *clustertest.Node) bool { return n.Cluster != nil && n.Node() == f.Node })]
		require.NoError(s.t, holder.ForkHere(ctx, f.Shard, nil))
		ended[f.Shard] = cluster.Recovered{At: first.Recovered(f.Shard).At}
	}
	require.NoError(s.t, first.EndRecovery(ctx, ended))
}

// clone-1, once a pair has formed. If the copy took over, the other voter's old disk would go on with the original.
func TestACopyAtAnotherAddressDoesNotTakeOverInAPair(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := withOneAway(t, func(*store) {})
		original, copied := s.Nodes[0], s.Add()
		s.Isolate(original)
		copied.FS = original.CopyDisk()
		copied.Start()
		s.Await("it to wait", func(cluster.Status) bool {
			return strings.HasSuffix(fmt.Sprint(copied.Ready()), "do not vote until they hear from "+s.Nodes[2].Addr)
		})
		require.Error(t, s.putInTime(1))
	})
}

func TestTheLastZoneAndOneThatReturnsOutliveTheThird(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 5, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			cfg.Tick, cfg.Zone = 25*time.Millisecond, string("aabbc"[n.Index])
		}})
		s.Nodes[0].Kill()
		s.Nodes[1].Kill()
		for _, n := range s.Nodes[2:4] {
			s.awaitSealNaming(n, 2)
			n.Stop()
			n.Start()
			s.awaitNil("it to be ready", n.Ready)
		}
		s.write(4, 10)
		s.Nodes[2].Wipe()
		s.Nodes[3].Wipe()
		s.StartAll()
		s.AwaitBalance()
		s.requireAll(0, 2, 4)
	})
}

// Unless they have kept their seals, the two that return cannot show that they have not forgotten writes which they shared only with the lost disk.
func TestFiveCopiesLoseADiskWhileTwoAreDown(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		runInVirtualTime(t, fmt.Sprint("power cut: ", powerCut), func(t *testing.T) {
			s := startStore(t, clustertest.Options{Nodes: 5, Shards: 2, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Replicas = 5 }})
			for _, n := range s.Nodes[3:] {
				if n.Kill(); powerCut {
					n.CutPower()
				}
			}
			s.write(0, 10)
			s.Nodes[2].Wipe()
			s.requireNoWrite()
			s.StartAll()
			if powerCut {
				s.awaitProblem("may lack confirmed writes")
				_, err := s.Nodes[0].TrustDisks(s.Context())
				require.NoError(t, err)
			}
			s.write(0, 10) // The first has the key of the write that was not confirmed, which may have been kept.
			s.AwaitBalance()
			s.requireAll(0, 2, 4)
		})
	}
}

func TestADiskThatComesBackAfterAStartWithoutItTakesItsPlaceAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := withOneAway(t, func(*store) {})
		n := s.Nodes[1]
		other := n.FS
		n.Wipe()
		for range 3 {
			n.Start()
			s.write(0, 10)
			s.awaitNil("it to vote", n.Ready)
			n.Stop()
			n.FS, other = other, n.FS
		}
		s.StartAll()
		require.Len(t, s.AwaitBalance().Nodes, 3)
		s.requireAll(0, 1, 2)
	})
}

func TestTheSidesOfAPartitionCannotRemoveEachOther(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 2, Shards: 1, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Tick = 25 * time.Millisecond }})
		s.Add()
		s.Add()
		for i, n := range s.Nodes { // Each side has a member and a new machine.
			s.Sever(n, s.Nodes[(i+1)%4], s.Nodes[(i+3)%4])
		}
		ctx, cancel := context.WithTimeout(s.Context(), 20*time.Second)
		defer cancel()
		for _, err := range syncx.Together(s.Nodes, func(n *clustertest.Node) error {
			if n.Index >= 2 {
				return n.TryStart(ctx)
			}
			return n.Remove(ctx, s.Nodes[1-n.Index].Addr)
		}) {
			require.Error(t, err)
		}
		for _, n := range s.Nodes[:2] {
			meta, _ := n.Replicas().Status(replica.MetaGroup)
			require.Equal(t, []uint64{uint64(s.Nodes[1-n.Index].Node())}, meta.Partners)
		}
		s.awaitProblem("switch it off for good and run `atmirror cluster recover`")
		s.Heal()
		s.write(0, 10)
		s.requireAll(0, 1)
	})
}
