package engine

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// Backups makes backups of the cluster.
func (n *Node) Backups() *backup.Source { return n.backups }

// backupLeaders gives backups the shards that this node leads.
type backupLeaders struct{ n *Node }

func (b backupLeaders) Acked(ctx context.Context, s int) (position uint64, err error) {
	err = b.n.withLeader(ctx, s, func(_ context.Context, l *shard.Leader) error { position = l.Retention.Acked(); return nil })
	return position, err
}

func (b backupLeaders) AwaitErasure(ctx context.Context, s int, upTo uint64, since time.Time) error {
	return b.n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return l.Retention.AwaitErasure(ctx, upTo, since) })
}

func (b backupLeaders) Commit(ctx context.Context, s int, fn func(*layers.Stack, *store.Writes)) error {
	return b.n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return l.CommitLayers(ctx, fn) })
}

func (b backupLeaders) MergeOrders(ctx context.Context, s int, list []orders.Order) error {
	return b.n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return l.MergeOrders(ctx, list) })
}

func (b backupLeaders) OrdersSince(ctx context.Context, s, earlier int) (list []orders.Order, count int, err error) {
	err = b.n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) (err error) {
		list, count, err = l.OrdersSince(ctx, earlier)
		return err
	})
	return list, count, err
}

func (b backupLeaders) NoteSchedule(ctx context.Context) error { return b.n.settings.NoteSchedule(ctx) }

func (b backupLeaders) OthersFolder(ctx context.Context) (string, error) {
	return b.n.settings.OthersFolder(ctx)
}
