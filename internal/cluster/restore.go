package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const importMethod = "cluster.import"

// openBackup reads the start of the backup, which sets the shard count.
func (c *Cluster) openBackup() (*backupReader, error) {
	b, err := newBackupReader(c.cfg.Restore)
	if err != nil {
		return nil, err
	}
	if b.DataFormat > c.cfg.DataFormat {
		return nil, fmt.Errorf("the backup has data format %d, and this program reads up to %d: run a newer version", b.DataFormat, c.cfg.DataFormat)
	}
	if err := c.cfg.fits(b.Shards, 0, "the backup"); err != nil {
		return nil, err
	}
	c.cfg.Shards, c.restores = b.Shards, b.Cluster
	return b, nil
}

// restore loads each shard on one of its nodes, from where the usual means copy
// it to the others, so no node needs room for more than its share. The cluster
// serves only once the checksum has held and every shard has all its copies.
func (c *Cluster) restore(ctx context.Context, b *backupReader) error {
	ctx, cancel := syncx.Within(ctx, c.ctx)
	defer cancel()
	err := b.shards(func(shard int, r io.Reader) error {
		c.log.Info("restoring", "shard", shard, "of", b.Shards)
		if node := c.view.Load().founding(shard)[0]; node != c.id {
			return c.importAt(ctx, node, shard, r)
		}
		return c.host.Import(ctx, uint16(shard), r)
	})
	for err == nil && !c.survey(ctx, c.view.Load().layout, noBriefing).allSettled() {
		syncx.Sleep(ctx, busySurvey)
		err = ctx.Err()
	}
	if err == nil {
		_, err = c.request(ctx, change{Kind: changeRestored, Rewound: b.Rewound + undone(time.Since(b.Began))})
	}
	if err != nil {
		return fmt.Errorf("the restore failed, so empty every node's data directory before the next try: %w", err)
	}
	return nil
}

// undone is how long a backup's cluster can have run on after it. A day is added
// for wrong clocks, and for a salvaged shard that is older than its backup. Time
// past a month counts for less, so that old backups do not use up the range.
func undone(age time.Duration) time.Duration {
	const day, month = 24 * time.Hour, 30 * 24 * time.Hour
	age = max(age, 0)
	return day + min(age, month) + max(age-month, 0)/32
}

// Rewound is about how much time restores have taken back from this data, in
// all. It is zero without one, rises with each, and is higher for the later of
// two restores of one backup. It is fixed once the cluster serves.
func (c *Cluster) Rewound() time.Duration { return c.view.Load().Rewound }

func (p *picture) allSettled() bool {
	for slot := range p.Place {
		if !p.settled(slot) {
			return false
		}
	}
	return true
}

// importAt sends one shard's export and waits
// for the verdict. It waits even when r fails, so that tries do not overlap.
func (c *Cluster) importAt(ctx context.Context, node NodeID, shard int, r io.Reader) error {
	conn, err := c.openImport(ctx, node, shard)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, copyErr := io.CopyBuffer(conn, r, make([]byte, maxFrame))
	_ = conn.EndWrite() // if the stream has ended, the verdict says why
	if err := c.awaitVerdict(conn); err != nil {
		return err
	}
	return copyErr
}

// openImport waits until the node, which may be a moment behind in starting, takes the stream.
func (c *Cluster) openImport(ctx context.Context, node NodeID, shard int) (*peer.Stream, error) {
	for {
		conn, err := c.offer(ctx, node, importMethod, shard)
		if !errors.Is(err, peer.ErrUnreachable) || !syncx.Sleep(ctx, surveyEvery) {
			return conn, err
		}
		c.log.Warn("the restore waits for a node", "err", err)
	}
}

func (c *Cluster) serveImport(ctx context.Context, _ NodeID, conn *peer.Stream) error {
	var shard int
	if err := receive(conn, &shard); err != nil {
		return err
	}
	v := c.view.Load()
	if err := v.checkSlot(shard, Leader); err != nil {
		return err
	}
	if !v.Restoring {
		return errors.New("this cluster is not being restored")
	}
	c.sendVerdict(conn, nil)
	err := c.host.Import(ctx, uint16(shard), conn)
	if err == nil {
		_, err = io.Copy(io.Discard, conn)
	}
	c.sendVerdict(conn, err)
	return nil
}
