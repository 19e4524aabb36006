package cluster_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
)

func TestReadyMeansThatAnotherNodeCanBeLost(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		s.write(0, 10)
		restarted, next := s.Nodes[1], s.Nodes[2]
		restarted.CutPower()
		next.Kill()
		restarted.Start()
		s.Await("it to name the node that it waits for", func(cluster.Status) bool {
			err := restarted.Ready()
			require.Error(t, err)
			return strings.HasSuffix(err.Error(), "do not vote until they hear from "+next.Addr)
		})
		next.Start()
		s.AwaitBalance()

		restarted.Stop()
		restarted.Start()
		for ctx := s.Context(); restarted.Ready() != nil; {
			require.NoError(t, ctx.Err())
			time.Sleep(time.Millisecond)
		}
		for _, replica := range restarted.Replicas().Statuses() {
			require.True(t, replica.Trusted, "group %d", replica.Group)
		}
		next.Wipe()
		s.write(1, 10)
		s.requireAll(0, 1)
	})
}

func TestANodeTellsLeaderlessShardsFromBeingCutOff(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 5, Shards: 10})
		var meta replica.Status
		for _, n := range s.Nodes {
			if len(meta.Voters) == 0 {
				meta, _ = n.Replicas().Status(replica.MetaGroup)
			}
		}
		// Two voters of one shard, that the membership group can do without.
		var lost []*clustertest.Node
		for _, shard := range s.AwaitBalance().Shards {
			lost = slices.DeleteFunc(slices.Clone(s.Nodes), func(n *clustertest.Node) bool { return !slices.Contains(shard.Voters, n.Addr) })[:2]
			if len(meta.Voters) == 5 || !slices.Contains(meta.Voters, uint64(lost[0].Node())) || !slices.Contains(meta.Voters, uint64(lost[1].Node())) {
				break
			}
		}
		survivor := s.Nodes[slices.IndexFunc(s.Nodes, func(n *clustertest.Node) bool { return !slices.Contains(lost, n) })]
		lost[0].Kill()
		lost[1].Kill()
		await := func(holds func(error) bool) {
			for ctx := s.Context(); !holds(survivor.Ready()); time.Sleep(10 * time.Millisecond) {
				require.NoError(t, ctx.Err())
			}
		}
		await(func(err error) bool { return errors.Is(err, cluster.ErrLeaderless) })
		require.NoError(t, survivor.CanServe())
		require.Error(t, survivor.SafeToRestart(s.Context()))
		s.Isolate(survivor)
		await(func(err error) bool { return err != nil && !errors.Is(err, cluster.ErrLeaderless) })
		require.Error(t, survivor.CanServe())
	})
}

func (s *store) awaitNil(what string, check func() error) {
	s.t.Helper()
	s.Await(what, func(cluster.Status) bool { return check() == nil })
}

func TestNoRestartIsSafeWhileANodeIsDown(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		safe := func() error { return s.Nodes[0].SafeToRestart(t.Context()) }
		s.awaitNil("a restart to be safe", safe)
		s.Nodes[2].Stop()
		require.ErrorContains(t, safe(), "5 of 5 replica groups cannot spare a node")
		require.NoError(t, s.Nodes[0].CanServe())
		s.Nodes[2].Start()
		s.awaitNil("a restart to be safe again", safe)
		s.Nodes[1].Wipe()
		s.write(0, 10)
	})
}

// The membership group stops too, and the restarted node's copies of the stopped shards can never catch up.
func TestANodeThatRestartsBesideStoppedShardsServesTheRest(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 6, Configure: func(_ *clustertest.Node, cfg *cluster.Config) { cfg.Replicas = 2 }})
		s.Nodes[2].Kill()
		s.Nodes[1].Kill()
		s.Nodes[1].Start()
		s.Await("both to serve what is left", func(cluster.Status) bool {
			return errors.Is(s.Nodes[0].Ready(), cluster.ErrLeaderless) && errors.Is(s.Nodes[1].Ready(), cluster.ErrLeaderless)
		})
	})
}

// requireFullShardsOnceReady waits until a node passes Ready, and checks that every shard could then spare a voter.
func (s *store) requireFullShardsOnceReady(n *clustertest.Node) {
	s.t.Helper()
	for ctx := s.Context(); n.Ready() != nil; time.Sleep(time.Millisecond) {
		require.NoError(s.t, ctx.Err())
	}
	for _, node := range s.Nodes {
		for _, r := range node.Replicas().Statuses() {
			if r.Leading && r.Group != replica.MetaGroup {
				require.GreaterOrEqual(s.t, len(r.Voters), 3, "shard %d", r.Group)
			}
		}
	}
}

func TestANodeThatWasDeadIsReadyOnlyWhenItsVotesAreBack(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 4} {
		for _, absence := range []string{"stopped", "cut off"} {
			runInVirtualTime(t, fmt.Sprint(absence, " among ", nodes), func(t *testing.T) {
				s := startStore(t, clustertest.Options{Nodes: nodes, Configure: func(_ *clustertest.Node, cfg *cluster.Config) {
					cfg.DeadAfter, cfg.LogBytes, cfg.SnapshotBytes = time.Second, 1<<20, 1<<20
				}})
				// Whichever node gets the votes needs snapshots for them, and those take a while.
				fill := func(from int) {
					for i := from; i < from+16; i++ {
						_, err := s.at(0).put.Call(s.Context(), i%s.Nodes[0].Shards(), fmt.Sprint(i, strings.Repeat(" ", 256<<10)))
						require.NoError(t, err)
					}
				}
				fill(0)
				away := s.Nodes[2]
				if absence == "stopped" {
					away.Stop()
				} else {
					s.Isolate(away)
				}
				fill(16)
				s.Await("a shard to lose its vote", func(status cluster.Status) bool {
					// On a slow machine a fourth node may have all its votes by now.
					return slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return len(shard.Voters) == 2 }) ||
						!slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool {
							return shard.Voters == nil || slices.Contains(shard.Voters, away.Addr)
						})
				})
				if absence == "stopped" {
					away.Start()
				} else {
					s.Heal()
				}
				s.requireFullShardsOnceReady(away)
			})
		}
	}
}
