package cluster_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/version"
)

// settings holds a change to each node's configuration, for its next starts.
type settings struct{ byNode sync.Map }

func (s *settings) give(change func(*cluster.Config), nodes ...int) {
	for _, node := range nodes {
		s.byNode.Store(node, change)
	}
}

func (s *settings) configure(n *clustertest.Node, cfg *cluster.Config) {
	if change, ok := s.byNode.Load(n.Index); ok {
		change.(func(*cluster.Config))(cfg)
	}
}

// restart gives nodes a change one by one, and writes after each.
func (s *settings) restart(on *store, change func(*cluster.Config), nodes ...int) {
	for _, node := range nodes {
		s.give(change, node)
		on.Nodes[node].Stop()
		on.write((node+1)%3, 5)
		on.Nodes[node].Start()
		on.AwaitBalance()
	}
}

func older(cfg *cluster.Config) {
	cfg.Versions = version.Range{Oldest: version.Oldest, Newest: version.Oldest}
}
func newer(*cluster.Config) {}

func needTwoVersions(t *testing.T) {
	if r := version.Program(); r.Oldest == r.Newest {
		t.Skip("this program has one cluster version")
	}
}

func TestTheVersionRisesOnlyOnceEveryNodeCanAndThenForGood(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		needTwoVersions(t)
		var programs settings
		programs.give(older, 2)
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 1, Configure: programs.configure})
		first, last := s.Nodes[0], s.Nodes[2]
		require.Equal(t, version.Oldest, first.ActiveVersion(), "founders agree on what all of them have")
		_, err := first.RaiseVersion(s.Context())
		require.ErrorIs(t, err, cluster.ErrRefused)
		require.ErrorContains(t, err, last.Addr)

		programs.restart(s, older, 1)
		programs.restart(s, newer, 1, 2)
		require.Equal(t, cluster.VersionStatus{Active: version.Oldest, Required: version.Oldest, Possible: version.Newest}, s.AwaitBalance().Version)
		last.Stop()
		oldDisk := last.CopyDisk()
		_, err = first.RaiseVersion(s.Context())
		require.ErrorContains(t, err, "every node must answer")
		last.Start()
		s.Await("the raise", func(cluster.Status) bool {
			_, err := first.RaiseVersion(s.Context())
			return err == nil
		})
		require.Equal(t, version.Newest, first.ActiveVersion())

		last.Kill()
		require.Equal(t, fmt.Sprint(version.Newest), string(readNodeFile(t, last)["format"]))
		programs.give(older, 2)
		for _, changeDisk := range []func(){func() {}, func() { last.FS = oldDisk }, last.Wipe} {
			changeDisk()
			require.ErrorContains(t, last.TryStart(s.Context()), "run a newer version")
		}
		programs.give(newer, 2)
		last.FS = oldDisk
		last.Start()
		s.AwaitBalance()
		require.Equal(t, version.Newest, last.ActiveVersion())
		s.requireAll(0, 1, 2)
	})
}

func TestARestoredClusterHasItsBackupsVersion(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for saved, want := range map[int]int{3: version.Oldest, version.Newest: version.Newest} {
			var programs settings
			programs.give(func(cfg *cluster.Config) { cfg.Restore = &cluster.Restore{Cluster: "lost", Shards: 1, Version: saved} }, 0)
			node := clustertest.New(t, clustertest.Options{Shards: 1, Configure: programs.configure}).Nodes[0]
			node.Start()
			require.Equal(t, want, node.ActiveVersion())
		}
	})
}

func TestTheSecretChangesWithNoStopAndShutsTheOldOneOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const was, is = "the secret that has leaked", "the secret that replaces it"
		with := func(secret, old string) func(*cluster.Config) {
			return func(cfg *cluster.Config) { cfg.Secret, cfg.OldSecret = secret, old }
		}
		var secrets settings
		secrets.give(with(was, ""), 0, 1, 2, 3)
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 1, Configure: secrets.configure})
		secrets.restart(s, with(is, was), 0, 1, 2)
		require.True(t, s.AwaitBalance().Nodes[0].OldSecret)
		secrets.restart(s, with(is, ""), 0, 1, 2)
		require.False(t, s.AwaitBalance().Nodes[0].OldSecret)
		s.requireAll(0, 1, 2)
		require.ErrorIs(t, s.Add().TryStart(s.Context()), peer.ErrWrongSecret)
	})
}
