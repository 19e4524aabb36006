package engine

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestAReadReservesNothingWhileItsShardIsStopped(t *testing.T) {
	w := newWorld(t, small(3, 2), quiet, func(c *Config) { c.Replicas, c.Shards = 1, 2 })
	nodes := w.grow(2)
	w.converge()
	did := w.net.Repo(0).DID()
	shard := w.node.ShardOf(did)
	holder, other := nodes[0], nodes[1]
	if _, held := holder.node.cluster.Replicas().Status(uint16(shard)); !held {
		holder, other = other, holder
	}
	require.NoError(t, holder.node.Close())
	holder.node = nil
	defer holder.start()
	w.eventually(func() error {
		if other.node.cluster.Led(shard) {
			return errors.New("it still counts on the leader")
		}
		return nil
	})
	reader := other.node.Reader("ledger")
	for name, read := range map[string]func(context.Context) error{
		"export": func(ctx context.Context) error { _, err := other.node.Export(ctx, did); return err },
		"records": func(ctx context.Context) error {
			_, err := reader.ListRecords(ctx, did, likeCollection, "", 100, false)
			return err
		},
		"scan": func(ctx context.Context) error { _, err := reader.Scan(ctx, query.Range{Limit: 100}); return err },
		"sum":  func(ctx context.Context) error { _, err := reader.Sum(ctx, [][]byte{{1}}); return err },
	} {
		noRoom := memory.NewPool(1) // It refuses any reservation at once.
		ctx, cancel := context.WithTimeout(memory.WithClaim(t.Context(), noRoom.Open()), 50*time.Millisecond)
		require.ErrorIs(t, read(ctx), context.DeadlineExceeded, name)
		cancel()
	}
}
