package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// panic-1. The others write less than was given up, or more.
func TestANodeWhoseWritesTrustGaveUpIsRefused(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 3, 100} {
		runInVirtualTime(t, fmt.Sprint(later), func(t *testing.T) {
			s := sealedStore(t, 3)
			behind, trusted, lost := s.Nodes[0], s.Nodes[1], s.Nodes[2]
			old := trusted.CopyDisk()
			s.Isolate(behind)
			s.write(1, 30)
			time.Sleep(3 * time.Second)
			lost.Kill()
			trusted.CutPower()
			trusted.FS = old
			s.Heal()
			trusted.Start()
			s.awaitProblem("trust-disk")
			_, err := behind.TrustDisks(s.Context())
			require.NoError(t, err)
			s.write(0, later)
			time.Sleep(5 * time.Second)

			if err = lost.TryStart(s.Context()); err == nil {
				ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
				defer cancel()
				for shard, err := range lost.Replicas().ConfirmAll(ctx, []int{0, 1, 2, 3}, func(int, time.Duration) error { return nil }) {
					require.Error(t, err, "shard %d would answer reads from the history that was given up", shard)
				}
				<-ctx.Done()
				err = lost.Err()
			}
			require.True(t, errors.Is(err, cluster.ErrGivenUp), err)
			s.write(0, 10)
		})
	}
}

// givenUpPair returns five nodes, of which two are down and have writes that trust has given up.
// They alone have the latest keys of the shards in needed, which want counts.
func givenUpPair(t *testing.T, forkMembership bool) (s *store, pair, rest []*clustertest.Node, needed, want []int) {
	s = startStore(t, clustertest.Options{Nodes: 5, Shards: 16})
	s.write(0, 50)
	shards := s.AwaitBalance().Shards
	on := func(with *clustertest.Node, other *clustertest.Node, both bool) (found []int) {
		for _, shard := range shards {
			if slices.Contains(shard.Voters, with.Addr) && slices.Contains(shard.Voters, other.Addr) == both {
				found = append(found, shard.Shard)
			}
		}
		return found
	}
	for _, c := range s.Nodes {
		for _, d := range s.Nodes {
			if c != d && on(c, d, true) != nil && on(c, d, false) != nil && on(d, c, false) != nil {
				pair, needed = []*clustertest.Node{c, d}, on(c, d, true)
			}
		}
	}
	require.NotNil(t, pair, "%+v", shards)
	rest = slices.DeleteFunc(slices.Clone(s.Nodes), func(n *clustertest.Node) bool { return slices.Contains(pair, n) })
	var old []*memdisk.Disk
	for _, n := range rest {
		old = append(old, n.CopyDisk())
	}
	s.write(0, 300)
	want = s.counts(0, needed)
	if forkMembership {
		for i := range 3 * len(s.Nodes) {
			require.NoError(t, s.Nodes[i%len(s.Nodes)].Bar(fmt.Sprint("127.0.0.2:", 1+i)))
		}
	}
	time.Sleep(3 * time.Second)
	for _, n := range s.Nodes {
		n.CutPower()
	}
	for i, n := range rest {
		n.FS = old[i]
	}
	require.NoError(t, errors.Join(syncx.Together(rest, func(n *clustertest.Node) error { return n.TryStart(s.Context()) })...))
	time.Sleep(10 * time.Second)
	_, err := rest[0].TrustDisks(s.Context())
	require.NoError(t, err)
	time.Sleep(10 * time.Second)
	return s, pair, rest, needed, want
}

// harm-3. The operator does as status and the logs say.
func TestAGivenUpNodeServesTheShardsThatNeedIt(t *testing.T) {
	t.Parallel()
	for _, forkMembership := range []bool{false, true} {
		runInVirtualTime(t, fmt.Sprint(forkMembership), func(t *testing.T) {
			s, pair, rest, needed, want := givenUpPair(t, forkMembership)
			pair[0].Start()
			s.awaitProblem(pair[0].Addr + " has writes that")
			time.Sleep(30 * time.Second)
			require.NoError(t, pair[0].Err(), "shards %v wait for it", needed)
			meta, _ := pair[0].Replicas().Status(replica.MetaGroup)
			require.True(t, meta.GivenUp || !forkMembership)
			for _, r := range pair[0].Replicas().Statuses() {
				require.False(t, r.GivenUp && (r.Ready || r.Trusted || r.Leader != 0), "%+v", r)
			}

			pair[1].Start()
			for left := slices.Clone(pair); len(left) > 0; {
				stopped := func(n *clustertest.Node) bool { return n.Err() != nil }
				s.Await("a given-up node to stop", func(cluster.Status) bool { return slices.ContainsFunc(left, stopped) })
				time.Sleep(10 * time.Second)
				i := slices.IndexFunc(left, stopped)
				require.ErrorIs(t, left[i].Err(), cluster.ErrGivenUp)
				require.Equal(t, want, s.counts(rest[0].Index, needed))
				left[i].Wipe()
				left[i].Start()
				left = slices.Delete(left, i, i+1)
			}
			s.AwaitBalance()
			require.Equal(t, want, s.counts(rest[0].Index, needed))
			s.write(0, 50)
			require.NoError(t, rest[0].Drain(s.Context(), rest[0].Addr), "the nodes follow the controller's layout")
		})
	}
}

func (s *store) counts(node int, shards []int) (counts []int) {
	for _, shard := range shards {
		n, err := s.at(node).count.Call(s.Context(), shard, struct{}{})
		require.NoError(s.t, err, "shard %d", shard)
		counts = append(counts, n)
	}
	return counts
}

// last-4. To the others, a node that wakes from a pause is one that was cut off.
func TestALayoutThatTrustGaveUpRemovesNobody(t *testing.T) {
	t.Parallel()
	for i := range 4 {
		runInVirtualTime(t, fmt.Sprint(i), func(t *testing.T) {
			s := sealedStore(t, 3)
			removed, trusted, paused := s.Nodes[0], s.Nodes[1], s.Nodes[2]
			old := trusted.CopyDisk()
			removed.Kill()
			time.Sleep(4 * time.Second)
			require.NoError(t, trusted.Remove(s.Context(), removed.Addr))
			time.Sleep(3 * time.Second)
			s.Isolate(paused)
			trusted.CutPower()
			removed.CutPower()
			trusted.FS = old
			require.NoError(t, errors.Join(syncx.Together(s.Nodes[:2], func(n *clustertest.Node) error { return n.TryStart(s.Context()) })...))
			time.Sleep(10 * time.Second)
			_, err := removed.TrustDisks(s.Context())
			require.NoError(t, err)
			s.write(0, 20)
			time.Sleep(time.Second + time.Duration(i)*700*time.Millisecond)

			s.Heal()
			time.Sleep(30 * time.Second)
			require.NoError(t, removed.Err())
			require.ErrorIs(t, paused.Err(), cluster.ErrGivenUp)
			s.write(0, 10)
		})
	}
}
