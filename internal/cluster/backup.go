package cluster

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
)

const (
	// backupTries is how often one shard is begun before a backup gives up.
	backupTries = 5
	// backupPatience is how long a backup waits for a shard to have a leader.
	backupPatience = time.Minute
)

// Backup writes every shard to w while the cluster runs. Each shard is copied
// at one moment, with all that was committed to it before the call; shards are
// copied one after another. A shard whose node fails midway is begun again. A
// stream that ends early lacks its final checksum, and is refused by
// VerifyBackup and by a restore.
func (c *Cluster) Backup(ctx context.Context, w io.Writer) error {
	if err := c.await(ctx); err != nil {
		return err
	}
	l := c.view.Load()
	out, err := newBackupWriter(w, BackupInfo{
		DataFormat: c.cfg.DataFormat, Cluster: l.Cluster, Shards: l.Shards, Apps: c.cfg.Apps, Began: time.Now().UTC(),
	})
	if err != nil {
		return err
	}
	for shard := range l.Shards {
		for try := 1; ; try++ {
			began, err := c.backUpShard(ctx, shard, out)
			if err == nil {
				break
			}
			if !began || try == backupTries || out.err != nil || ctx.Err() != nil {
				return fmt.Errorf("backing up shard %d: %w", shard, err)
			}
			c.log.Warn("a shard's backup begins again", "shard", shard, "error", err)
			out.frame(frameAgain, nil)
		}
		out.frame(frameShardEnd, nil)
	}
	return out.finish()
}

func (c *Cluster) backUpShard(ctx context.Context, shard int, w io.Writer) (began bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	impatience := time.AfterFunc(backupPatience, cancel)
	r, err := c.own.export.Open(ctx, shard, struct{}{})
	impatience.Stop()
	if err != nil {
		return false, err
	}
	defer r.Close()
	_, err = io.CopyBuffer(w, r, make([]byte, maxFrame))
	return true, err
}

func (c *Cluster) serveExport(ctx context.Context, shard int, _ struct{}, w io.Writer) error {
	lead := c.host.Lead(uint16(shard))
	if lead == nil {
		return replica.ErrNotLeader
	}
	if err := lead.Confirm(ctx); err != nil {
		return err
	}
	return c.host.Export(ctx, uint16(shard), w)
}
