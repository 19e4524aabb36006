package cluster

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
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
	return c.backUp(ctx, w, func(ctx context.Context, shard int) (io.ReadCloser, error) {
		return c.own.export.Open(ctx, shard, struct{}{})
	})
}

// Salvage is Backup for a cluster that has lost most of some shard's disks for
// good. It needs no leader, and takes each shard from the surviving replica that
// has applied the most. The last acknowledged writes may be missing.
func (c *Cluster) Salvage(ctx context.Context, w io.Writer) error {
	if err := c.await(ctx); err != nil {
		return err
	}
	p := c.survey(ctx, c.view.Load().layout, noBriefing)
	best, applied := make([]NodeID, p.Shards), make([]uint64, p.Shards)
	ids := slices.Collect(maps.Keys(p.reports))
	for i, result := range c.own.replicas.callEach(ctx, ids, func(NodeID) struct{} { return struct{}{} }) {
		for _, s := range result.Resp {
			if int(s.Group) < p.Shards && !s.Installing && s.Applied > applied[s.Group] {
				best[s.Group], applied[s.Group] = ids[i], s.Applied
			}
		}
	}
	if shard := slices.Index(best, 0); shard >= 0 {
		return fmt.Errorf("no node that is up has a copy of shard %d", shard)
	}
	return c.backUp(ctx, w, func(ctx context.Context, shard int) (io.ReadCloser, error) {
		return c.own.salvage.openOn(ctx, best[shard], shard, struct{}{})
	})
}

type exporter func(ctx context.Context, shard int) (io.ReadCloser, error)

func (c *Cluster) backUp(ctx context.Context, w io.Writer, export exporter) error {
	if err := c.await(ctx); err != nil {
		return err
	}
	l := c.view.Load()
	out, err := newBackupWriter(w, BackupInfo{
		DataFormat: c.cfg.DataFormat, Cluster: l.Cluster, Shards: l.Shards, Apps: c.cfg.Apps, Began: time.Now().UTC(), Rewound: l.Rewound,
	})
	if err != nil {
		return err
	}
	for shard := range l.Shards {
		for try := 1; ; try++ {
			began, err := backUpShard(ctx, shard, out, export)
			if err == nil {
				break
			}
			if !began || try == backupTries || out.err != nil || ctx.Err() != nil {
				return fmt.Errorf("backing up shard %d: %w", shard, err)
			}
			c.log.Warn("a shard's backup begins again", "shard", shard, "err", err)
			out.frame(frameAgain, nil)
		}
		out.frame(frameShardEnd, nil)
	}
	return out.finish()
}

func backUpShard(ctx context.Context, shard int, w io.Writer, export exporter) (began bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	impatience := time.AfterFunc(backupPatience, cancel)
	r, err := export(ctx, shard)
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
	if c.cfg.BeforeBackup != nil {
		// The empty write ends the caller's wait for a leader.
		if _, err := w.Write(nil); err != nil {
			return err
		} else if err := c.cfg.BeforeBackup(ctx, shard); err != nil {
			return err
		}
	}
	return c.serveSalvage(ctx, shard, struct{}{}, w)
}

func (c *Cluster) serveSalvage(ctx context.Context, shard int, _ struct{}, w io.Writer) error {
	return c.host.Export(ctx, uint16(shard), w)
}
