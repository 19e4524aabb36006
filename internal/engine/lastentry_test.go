package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/store"
)

func scoped(scope store.Scope) func(*Config) {
	return func(c *Config) { c.Chosen, c.WholeNetwork = scope == store.ChosenRepos, scope == store.WholeNetwork }
}

// startAll starts stopped nodes together, and waits until they all have the scope.
func startAll(t *testing.T, nodes []*world, scope store.Scope) {
	var starting sync.WaitGroup
	for _, node := range nodes {
		starting.Go(func() { node.start(scoped(scope)) })
	}
	starting.Wait()
	for _, node := range nodes {
		node.eventually(func() error {
			require.NoError(t, node.node.cluster.Err())
			header, _ := node.node.local(0).Header()
			return unless(header.Scope == scope && node.node.Ready() == nil, "it lacks the scope")
		})
	}
}

// killedInAChange leaves two stopped nodes whose logs end in a change of scope, and do not say that it was committed.
func killedInAChange(t *testing.T, from, to store.Scope) []*world {
	nodes := newWorld(t, small(69, 2), quiet, oneShard, scoped(from)).grow(2)
	stop := func() {
		var stopping sync.WaitGroup
		for _, node := range nodes {
			stopping.Go(func() { require.NoError(t, node.node.Close()) })
		}
		stopping.Wait()
	}
	stop()
	before := map[*world]string{}
	for _, node := range nodes {
		before[node] = filepath.Join(t.TempDir(), "data")
		require.NoError(t, os.CopyFS(before[node], os.DirFS(filepath.Join(node.cfg.Dir, "data"))))
	}
	startAll(t, nodes, to)
	stop()
	for _, node := range nodes {
		data := filepath.Join(node.cfg.Dir, "data")
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.Rename(before[node], data))
		log, err := raftlog.Open(raftlog.Options{FS: vfs.Default, Dir: filepath.Join(node.cfg.Dir, "raft"), SegmentBytes: 32 << 20})
		require.NoError(t, err)
		hard, _, _ := log.Group(0).State()
		hard.Commit = 0 // It is then the store's.
		log.Group(0).Write(hard)
		log.Close()
	}
	return nodes
}

func TestAStartIsJudgedByAChangeOfScopeAtTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		from, to store.Scope
		refusal  error
	}{{store.ChosenRepos, store.WholeNetwork, nil}, {store.WholeNetwork, store.ChosenRepos, settings.ErrChosenMirror}} {
		t.Run(fmt.Sprint("to scope ", c.to), func(t *testing.T) {
			nodes := killedInAChange(t, c.from, c.to)
			cfg := nodes[0].cfg
			scoped(0)(&cfg)
			alone, err := Start(t.Context(), cfg)
			if err == nil {
				require.NoError(t, alone.Close())
			}
			require.ErrorIs(t, err, c.refusal)
			startAll(t, nodes, c.from) // The change can be taken back.
		})
	}
}
