package cluster_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	rows "github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// leaders stands in for the shards' leaders, of which this store has none.
type leaders struct{}

func (leaders) Acked(context.Context, int) (uint64, error) { return 0, nil }

func (leaders) AwaitErasure(context.Context, int, uint64, time.Time) error { return nil }

func (leaders) Commit(context.Context, int, func(*layers.Stack, *rows.Writes)) error { return nil }

func (leaders) NoteSchedule(context.Context) error { return nil }

func (leaders) OthersFolder(context.Context) (string, error) { return "", nil }

// restoring is a cluster whose first node is given a backup at its first start.
type restoring struct {
	*store
	from *backup.Restoring
}

func newRestoring(t *testing.T, nodes int, saved []byte) restoring {
	from, err := backup.BeginRestore(bytes.NewReader(saved))
	require.NoError(t, err)
	var once sync.Once
	return restoring{newStore(t, clustertest.Options{Nodes: nodes, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
		if cfg.Shards = 0; n.Index == 0 {
			once.Do(func() { cfg.Restore = from.Config() })
		}
	}}), from}
}

func (r restoring) restore() error {
	r.StartAll()
	return r.from.Into(r.Context(), r.Nodes[0].Cluster, slog.New(slog.DiscardHandler))
}

func TestBackupWhileWritingAndRestore(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 5})
		s.write(0, 50)
		stop := s.keepWriting(0)
		var saved bytes.Buffer
		require.NoError(t, s.at(1).backups.Write(s.Context(), &saved, nil))
		stop()
		info, err := backup.Verify(bytes.NewReader(saved.Bytes()))
		require.NoError(t, err)
		require.Equal(t, []any{s.Nodes[0].ID(), 5}, []any{info.Cluster, info.Shards})

		var totals []int
		for _, nodes := range []int{1, 4} {
			r := newRestoring(t, nodes, saved.Bytes())
			require.NoError(t, r.restore())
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
	})
}

func TestADamagedBackupIsNeverServed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Shards: 2})
		s.write(0, 5)
		var buf bytes.Buffer
		require.NoError(t, s.at(0).backups.Write(s.Context(), &buf, nil))
		saved := buf.Bytes()
		flipped := func(i int) []byte {
			b := slices.Clone(saved)
			b[i] ^= 1
			return b
		}
		for i := range saved {
			for _, bad := range [][]byte{saved[:i], flipped(i)} {
				_, err := backup.Verify(bytes.NewReader(bad))
				require.Error(t, err, "at byte %d", i)
			}
		}
		_, err := backup.Verify(io.MultiReader(bytes.NewReader(saved), bytes.NewReader(saved)))
		require.ErrorContains(t, err, "follows its end")

		// Every shard loads, and only the final checksum is wrong.
		r := newRestoring(t, 1, flipped(len(saved)-1))
		require.ErrorContains(t, r.restore(), "checksum does not match")
		r.Nodes[0].Kill()
		r.Nodes[0].Start()
		require.ErrorContains(t, r.Nodes[0].Ready(), "being restored")

		used := newRestoring(t, 1, saved)
		s.Nodes[0].Stop()
		used.Nodes[0].FS = s.Nodes[0].FS
		require.ErrorContains(t, used.Nodes[0].TryStart(used.Context()), "restore into an empty directory")
	})
}

// writerFunc calls itself for each Write.
type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) { f(p); return len(p), nil }

func TestABackupOutlivesALeader(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 1})
		leader := s.Leader(0)
		from := (leader.Index + 1) % 3
		// More than the network can buffer, so the dump is under way when its node dies.
		random := rand.NewChaCha8([32]byte{})
		for range 8 {
			key := make([]byte, 1<<20)
			_, _ = random.Read(key)
			_, err := s.at(from).put.Call(s.Context(), 0, string(key))
			require.NoError(t, err)
		}
		var saved bytes.Buffer
		require.NoError(t, s.at(from).backups.Write(s.Context(), writerFunc(func(p []byte) {
			if saved.Write(p); saved.Len() > 1<<20 {
				leader.Kill()
			}
		}), nil))
		r := newRestoring(t, 2, saved.Bytes())
		require.NoError(t, r.restore())
		require.Equal(t, 8, r.total(1))
	})
}

func TestASurvivorOfTheOldClusterDoesNotStopARestoredNode(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var tw tweaks
		s := startStore(t, clustertest.Options{Nodes: 2, Configure: tw.apply})
		s.write(0, 10)
		var saved bytes.Buffer
		require.NoError(t, s.at(0).backups.Write(s.Context(), &saved, nil))
		s.Nodes[1].Kill()
		s.Nodes[0].Wipe()
		from, err := backup.BeginRestore(&saved)
		require.NoError(t, err)
		tw.set(0, func(cfg *cluster.Config) { cfg.Restore, cfg.Join = from.Config(), []string{s.Nodes[0].Addr} })
		s.Nodes[0].Start()
		require.NoError(t, from.Into(s.Context(), s.Nodes[0].Cluster, slog.New(slog.DiscardHandler)))

		tw.set(1, func(cfg *cluster.Config) { cfg.Join = nil })
		require.ErrorContains(t, s.Nodes[1].TryStart(s.Context()), "holds data of cluster")
		s.Isolate(s.Nodes[1]) // so that it starts before it finds out
		s.Nodes[1].Start()
		s.Heal()
		s.Await("the warning", func(status cluster.Status) bool {
			return len(status.Problems) == 1 && strings.Contains(status.Problems[0], "which is in another cluster")
		})
		s.requireAll(0)
	})
}

func TestSalvageFromTheLastDisk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3})
		s.write(0, 30)
		for shard := range uint16(4) {
			require.NoError(t, s.Nodes[0].Replicas().Confirm(s.Context(), shard))
		}
		s.Nodes[1].Wipe()
		s.Nodes[2].Wipe()
		s.Nodes[0].Kill()
		s.Nodes[0].Start()
		var saved bytes.Buffer
		require.NoError(t, s.at(0).backups.Salvage(s.Context(), &saved))
		r := newRestoring(t, 1, saved.Bytes())
		require.NoError(t, r.restore())
		require.Equal(t, 30, r.total(0))
	})
}

// restless loses its lead while it waits for an erasure, so many times.
type restless struct {
	leaders
	losses *atomic.Int32
	with   error
}

func (r restless) AwaitErasure(context.Context, int, uint64, time.Time) error {
	if r.losses.Add(-1) >= 0 {
		return r.with
	}
	return nil
}

// fleeting loses its lead until it is told that the acks have had their grace.
type fleeting struct{ leaders }

func (fleeting) AwaitErasure(_ context.Context, _ int, _ uint64, since time.Time) error {
	if since.IsZero() || time.Since(since) < 200*time.Millisecond {
		time.Sleep(10 * time.Millisecond) // A virtual clock moves only while all wait.
		return rpc.ErrRetry
	}
	return nil
}

func TestABackupTellsEachLeaderHowLongItHasWaited(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := newStore(t, clustertest.Options{Nodes: 1, Shards: 1})
		s.leaders = fleeting{}
		s.StartAll()
		require.NoError(t, s.at(0).backups.Write(s.Context(), new(bytes.Buffer), nil))
	})
}

// A lone node passes the error on as it is, which is how a broken connection shows.
func TestABackupOutlastsAnyNumberOfKilledLeaders(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var losses atomic.Int32
		losses.Store(20)
		s := newStore(t, clustertest.Options{Nodes: 1, Shards: 1})
		s.leaders = restless{losses: &losses, with: peer.ErrUnreachable}
		s.StartAll()
		s.write(0, 10)
		var saved bytes.Buffer
		require.NoError(t, s.at(0).backups.Write(s.Context(), &saved, nil))
		require.Negative(t, losses.Load())
	})
}

func TestABackupOutlastsAnyNumberOfLeads(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var losses atomic.Int32
		s := newStore(t, clustertest.Options{Nodes: 2, Shards: 1})
		s.leaders = restless{losses: &losses, with: rpc.ErrRetry}
		s.StartAll()
		s.write(0, 10)
		for node := range s.Nodes { // The leader, and the other.
			losses.Store(20)
			var saved bytes.Buffer
			require.NoError(t, s.at(node).backups.Write(s.Context(), &saved, nil))
			r := newRestoring(t, 1, saved.Bytes())
			require.NoError(t, r.restore())
			require.Equal(t, 10, r.total(0))
		}
	})
}

func (leaders) MergeOrders(context.Context, int, []orders.Order) error { return nil }

func (leaders) OrdersSince(context.Context, int, int) ([]orders.Order, int, error) {
	return nil, 0, nil
}
