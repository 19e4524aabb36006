package cluster_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// withOneAway kills the last of three nodes and waits until it has no vote. From then on no shard may be led by its only voter.
func withOneAway(t *testing.T, before func(*store)) *store {
	t.Parallel()
	var member [3]atomic.Pointer[cluster.Cluster]
	s := startStore(t, clustertest.Options{
		Nodes:    3,
		Register: func(n *clustertest.Node) { member[n.Index].Store(n.Cluster) },
		Configure: func(n *clustertest.Node, cfg *cluster.Config) {
			cfg.Tick = 25 * time.Millisecond
			cfg.OnLead = func(shard int, _ *replica.Lead) {
				if status, _ := member[n.Index].Load().Replicas().Status(uint16(shard)); len(status.Voters) == 1 {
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
	var rollBack func()
	s := withOneAway(t, func(s *store) {
		old := s.Nodes[1].CopyDisk()
		rollBack = func() { s.Nodes[1].FS = old }
	})
	s.Nodes[0].Stop()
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
}

func TestADiskThatIsLostWhileANodeIsAwayIsReplacedBeforeAnyWrite(t *testing.T) {
	s := withOneAway(t, func(*store) {})
	s.Nodes[1].Wipe()
	s.Nodes[1].Start()
	s.write(0, 10)
	s.Nodes[2].Start()
	require.Len(t, s.AwaitBalance().Nodes, 3)
	s.requireAll(0, 1, 2)
}

func TestANodeThatDiesWhileAnotherIsAwayIsRemovedOnceThatIsBack(t *testing.T) {
	s := withOneAway(t, func(*store) {})
	s.Nodes[1].Kill()
	s.Nodes[2].Start()
	s.Await("the cure to be named", func(status cluster.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool {
			return strings.HasPrefix(problem, "5 replica groups have only two voters, and wait for "+s.Nodes[1].Addr)
		})
	})
	require.NoError(t, s.Nodes[2].Remove(s.Context(), s.Nodes[1].Addr))
	s.write(2, 10)
	s.requireAll(0, 2)
}

func TestTheLastZoneAndOneThatReturnsOutliveTheThird(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: 5, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
		cfg.Tick, cfg.Zone = 25*time.Millisecond, string("aabbc"[n.Index])
	}})
	last := s.Nodes[4]
	s.Nodes[0].Kill()
	s.Nodes[1].Kill()
	s.Await("one voter to be left in each zone", func(cluster.Status) bool {
		return !slices.ContainsFunc(last.Replicas().Statuses(), func(r replica.Status) bool { return len(r.Voters) != 2 })
	})
	for _, n := range s.Nodes[2:4] {
		n.Stop()
		n.Start()
		s.awaitNil("it to be ready, with or without a vote on the membership", n.Ready)
	}
	s.write(4, 10)
	s.Nodes[2].Wipe()
	s.Nodes[3].Wipe()
	s.StartAll()
	s.AwaitBalance()
	s.requireAll(0, 2, 4)
}

// The two that return cannot show that they have not forgotten writes which they shared only with the lost disk.
func TestFiveCopiesLoseADiskWhileTwoAreDown(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: 5, Shards: 2, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Replicas = 5 }})
	s.Nodes[3].Kill()
	s.Nodes[4].Kill()
	s.write(0, 10)
	s.Nodes[2].Wipe()
	// Its start returns only once a majority has admitted it.
	ctx, admitted := s.Context(), make(chan error, 1)
	go func() { admitted <- s.Nodes[2].TryStart(ctx) }()
	s.requireNoWrite()
	for _, n := range s.Nodes[3:] {
		n.Start()
	}
	for _, n := range s.Nodes[3:] {
		s.awaitProblem(n.Addr + " has restarted, and does not vote until it hears from " + s.Nodes[2].Addr + ", or is told to trust its disk")
	}
	_, err := s.Nodes[0].TrustDisks(s.Context())
	require.NoError(t, err)
	require.NoError(t, <-admitted)
	s.write(0, 10) // The first has the key of the write that was not confirmed, which may have been kept.
	s.AwaitBalance()
	s.requireAll(0, 2, 4)
}

func TestADiskThatComesBackAfterAStartWithoutItTakesItsPlaceAgain(t *testing.T) {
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
}

func TestTheSidesOfAPartitionCannotRemoveEachOther(t *testing.T) {
	t.Parallel()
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
}

// K120 and K121. journal/absent-votes.md shows why going on would let one old disk lose a write.
func TestAPairThatLosesAVoterGoesOnWithTheThirdNode(t *testing.T) {
	s := withOneAway(t, func(*store) {})
	s.Nodes[1].Kill()
	s.Nodes[2].Start()
	s.awaitProblem("have only two voters, and wait for " + s.Nodes[1].Addr)
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Second)
	defer cancel()
	err := s.put(ctx, 0)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}
