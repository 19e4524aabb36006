package cluster_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
)

func restoring(t *testing.T, nodes int, backup []byte) *store {
	var once sync.Once
	return newStore(t, clustertest.Options{Nodes: nodes, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
		if cfg.Shards = 0; n.Index == 0 {
			once.Do(func() { cfg.Restore = bytes.NewReader(backup) })
		}
	}})
}

func TestBackupWhileWritingAndRestore(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: 3, Shards: 5})
	s.write(0, 50)
	stop := s.keepWriting(0)
	var backup bytes.Buffer
	require.NoError(t, s.Nodes[1].Backup(s.Context(), &backup))
	stop()
	info, err := cluster.VerifyBackup(bytes.NewReader(backup.Bytes()))
	require.NoError(t, err)
	require.Equal(t, []any{s.Nodes[0].ID(), 5}, []any{info.Cluster, info.Shards})

	var totals []int
	for _, nodes := range []int{1, 4} {
		r := restoring(t, nodes, backup.Bytes())
		r.StartAll()
		require.NotEqual(t, info.Cluster, r.Nodes[0].ID())
		require.Equal(t, 5, r.Nodes[nodes-1].Shards())
		r.Nodes[0].Stop() // as the restore command does
		r.Nodes[0].Start()
		r.AwaitBalance()
		total := r.total(nodes - 1)
		r.written.Store(1 << 20)
		r.write(0, 10)
		require.Equal(t, total+10, r.total(0))
		totals = append(totals, total)
	}
	require.Equal(t, totals[0], totals[1])
	require.GreaterOrEqual(t, totals[0], 50)
	require.LessOrEqual(t, totals[0], s.total(0))
}

func TestADamagedBackupIsNeverServed(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Shards: 2})
	s.write(0, 5)
	var buf bytes.Buffer
	require.NoError(t, s.Nodes[0].Backup(s.Context(), &buf))
	backup := buf.Bytes()
	flipped := func(i int) []byte {
		b := slices.Clone(backup)
		b[i] ^= 1
		return b
	}
	for i := range backup {
		for _, bad := range [][]byte{backup[:i], flipped(i)} {
			_, err := cluster.VerifyBackup(bytes.NewReader(bad))
			require.Error(t, err, "at byte %d", i)
		}
	}
	_, err := cluster.VerifyBackup(io.MultiReader(bytes.NewReader(backup), bytes.NewReader(backup)))
	require.ErrorContains(t, err, "follows its end")

	// Every shard loads, and only the final checksum is wrong.
	r := restoring(t, 1, flipped(len(backup)-1))
	require.ErrorContains(t, r.Nodes[0].TryStart(r.Context()), "checksum does not match")
	r.Nodes[0].Start()
	require.ErrorContains(t, r.Nodes[0].Ready(), "being restored")

	used := restoring(t, 1, backup)
	s.Nodes[0].Stop()
	used.Nodes[0].FS = s.Nodes[0].FS
	require.ErrorContains(t, used.Nodes[0].TryStart(used.Context()), "restore into an empty directory")
}

// writerFunc calls itself for each Write.
type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) { f(p); return len(p), nil }

func TestABackupOutlivesALeader(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: 3, Shards: 1})
	leader := s.Leader(0)
	from := (leader.Index + 1) % 3
	// More than the network can buffer, so the export is under way when its node dies.
	random := rand.NewChaCha8([32]byte{})
	for range 8 {
		key := make([]byte, 1<<20)
		_, _ = random.Read(key)
		_, err := s.at(from).put.Call(s.Context(), 0, string(key))
		require.NoError(t, err)
	}
	var backup bytes.Buffer
	require.NoError(t, s.Nodes[from].Backup(s.Context(), writerFunc(func(p []byte) {
		if backup.Write(p); backup.Len() > 1<<20 {
			leader.Kill()
		}
	})))
	r := restoring(t, 2, backup.Bytes())
	r.StartAll()
	require.Equal(t, 8, r.total(1))
}

func TestASurvivorOfTheOldClusterDoesNotStopARestoredNode(t *testing.T) {
	t.Parallel()
	var tw tweaks
	s := startStore(t, clustertest.Options{Nodes: 2, Configure: tw.apply})
	s.write(0, 10)
	var backup bytes.Buffer
	require.NoError(t, s.Nodes[0].Backup(s.Context(), &backup))
	s.Nodes[1].Kill()
	s.Nodes[0].Wipe()
	tw.set(0, func(cfg *cluster.Config) { cfg.Restore, cfg.Join = &backup, []string{s.Nodes[0].Addr} })
	s.Nodes[0].Start()

	tw.set(1, func(cfg *cluster.Config) { cfg.Join = nil })
	require.ErrorContains(t, s.Nodes[1].TryStart(s.Context()), "holds data of cluster")
	s.Isolate(s.Nodes[1]) // so that it starts before it finds out
	s.Nodes[1].Start()
	s.Heal()
	s.Await("the warning", func(status cluster.Status) bool {
		return len(status.Problems) == 1 && strings.Contains(status.Problems[0], "which is in another cluster")
	})
	s.requireAll(0)
}

func TestSalvageFromTheLastDisk(t *testing.T) {
	t.Parallel()
	s := startStore(t, clustertest.Options{Nodes: 3})
	s.write(0, 30)
	for shard := range uint16(4) {
		require.NoError(t, s.Nodes[0].Replicas().Confirm(s.Context(), shard))
	}
	s.Nodes[1].Wipe()
	s.Nodes[2].Wipe()
	s.Nodes[0].Kill()
	s.Nodes[0].Start()
	var backup bytes.Buffer
	require.NoError(t, s.Nodes[0].Salvage(s.Context(), &backup))
	r := restoring(t, 1, backup.Bytes())
	r.StartAll()
	require.Equal(t, 30, r.total(0))
}
