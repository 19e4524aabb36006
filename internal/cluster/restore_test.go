package cluster_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
)

// lastByteHook reads a file, and calls a function before it gives the last byte.
type lastByteHook struct {
	file *bytes.Reader
	hook func()
}

func (r *lastByteHook) Read(p []byte) (int, error) {
	if r.file.Len() == 1 {
		r.hook()
	}
	return io.LimitReader(r.file, int64(max(r.file.Len()-1, 1))).Read(p)
}

func TestARestoreEndsWhenADiskIsReplaced(t *testing.T) {
	t.Parallel()
	old := startStore(t, clustertest.Options{Shards: 6})
	old.write(0, 30)
	var saved bytes.Buffer
	require.NoError(t, old.at(0).backups.Write(old.Context(), &saved, nil))

	for name, tt := range map[string]struct {
		replicas, disks int
		loaded          bool
		lost            string
	}{
		"before its shards are loaded":    {replicas: 3, disks: 1},
		"before its only copies are made": {replicas: 1, disks: 1},
		"with the only copy of a shard":   {replicas: 1, disks: 1, loaded: true, lost: "shard"},
		"with most of the members":        {replicas: 3, disks: 2, lost: "the membership group"},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			file := &lastByteHook{file: bytes.NewReader(saved.Bytes()), hook: func() {}}
			from, err := backup.BeginRestore(file)
			require.NoError(t, err)
			s := newStore(t, clustertest.Options{Nodes: 3, Configure: func(n *clustertest.Node, cfg *cluster.Config) {
				if cfg.Shards, cfg.Replicas = 0, tt.replicas; n.Index == 0 {
					cfg.Restore = from.Config()
				}
				if n.Index == 0 && tt.lost != "" {
					cfg.DeadAfter = 3 * time.Second
				}
			}})
			s.StartAll()
			var starts sync.WaitGroup
			defer starts.Wait()
			ctx, stop := context.WithCancel(s.Context())
			defer stop()
			replace := func() {
				for _, n := range s.Nodes[1:][:tt.disks] {
					n.Wipe()
				}
				for _, n := range s.Nodes[1:][:tt.disks] {
					starts.Go(func() { _ = n.TryStart(ctx) }) // It is not admitted without a majority.
				}
			}
			// No group has a leader before all its founders have heard each other.
			require.NoError(t, s.Nodes[0].Replicas().Confirm(ctx, replica.MetaGroup))
			if tt.loaded {
				file.hook = replace
			} else {
				replace()
			}
			err = from.Into(ctx, s.Nodes[0].Cluster, slog.New(slog.DiscardHandler))
			if tt.lost != "" {
				require.ErrorContains(t, err, tt.lost)
				require.ErrorContains(t, err, "which has been replaced")
				return
			}
			require.NoError(t, err)
			starts.Wait()
			s.AwaitBalance()
			require.Equal(t, 30, s.total(1))
		})
	}
}
