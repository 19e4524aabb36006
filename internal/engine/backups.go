package engine

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

// Backups makes backups of the cluster.
func (n *Node) Backups() *backup.Source { return n.backups }

// backupLeaders gives backups the shards that this node leads.
type backupLeaders struct{ n *Node }

func (b backupLeaders) AwaitErasure(ctx context.Context, s int, age time.Duration) error {
	return b.n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return l.AwaitErasure(ctx, age) })
}

func (b backupLeaders) Commit(ctx context.Context, s int, fn func(*store.Stack, *store.Writes)) error {
	return b.n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error { return l.CommitLayers(ctx, fn) })
}
