package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const importMethod = "cluster.import"

// Restore describes the backup that a new cluster is to hold. The cluster serves nothing until Import has been
// called for each shard, and then EndRestore.
type Restore struct {
	Cluster string // that the backup is of
	Shards  int
	HasList bool // of exclusions, which must be carried out before any node serves
}

// Import loads a shard's export on one of its nodes, from where the usual means copy it to the
// others, so no node needs room for more than its share. After a failure it may be called again.
func (c *Cluster) Import(ctx context.Context, shard int, r io.Reader) error {
	ctx, cancel := syncx.Within(ctx, c.ctx)
	defer cancel()
	if node := c.view.Load().founding(shard)[0]; node != c.id {
		return c.importAt(ctx, node, shard, r)
	}
	return c.host.Import(ctx, uint16(shard), r)
}

// EndRestore waits until every shard has all its copies, and then lets the cluster serve.
func (c *Cluster) EndRestore(ctx context.Context, rewound time.Duration) error {
	ctx, cancel := syncx.Within(ctx, c.ctx)
	defer cancel()
	for !c.survey(ctx, c.view.Load().layout, noBriefing).allSettled() {
		if !syncx.Sleep(ctx, busySurvey) {
			return ctx.Err()
		}
	}
	_, err := c.request(ctx, change{Kind: changeRestored, Rewound: rewound, HasList: c.cfg.Restore.HasList})
	return err
}

// AwaitsList reports whether the restore had a list, and this node has not heard of a call of ListTaken.
func (c *Cluster) AwaitsList() bool { return c.view.Load().AwaitsList }

// ListTaken ends AwaitsList on every node.
func (c *Cluster) ListTaken(ctx context.Context) error {
	for c.AwaitsList() {
		if _, err := c.request(ctx, change{Kind: changeListTaken}); err != nil && !syncx.Sleep(ctx, surveyEvery) {
			return err
		} else if err := c.Err(); err != nil {
			return err
		}
	}
	return nil
}

// FurthestReplicas returns, for each shard, the node that has applied the most of it. It needs no leader.
func (c *Cluster) FurthestReplicas(ctx context.Context) ([]NodeID, error) {
	if err := c.await(ctx); err != nil {
		return nil, err
	}
	p := c.survey(ctx, c.view.Load().layout, noBriefing)
	best, applied := make([]NodeID, p.Shards), make([]uint64, p.Shards)
	ids := slices.Collect(maps.Keys(p.reports))
	for i, result := range c.own.replicas.CallEach(ctx, ids, func(NodeID) struct{} { return struct{}{} }) {
		for _, s := range result.Resp {
			if int(s.Group) < p.Shards && !s.Installing && s.Applied > applied[s.Group] {
				best[s.Group], applied[s.Group] = ids[i], s.Applied
			}
		}
	}
	if shard := slices.Index(best, 0); shard >= 0 {
		return nil, fmt.Errorf("no node that is up has a copy of shard %d", shard)
	}
	return best, nil
}

// Rewound is about how much time restores have taken back from this data, in
// all. It is zero without one, rises with each, and is higher for the later of
// two restores of one backup. It is fixed once the cluster serves.
func (c *Cluster) Rewound() time.Duration { return c.view.Load().Rewound }

// RestoredFrom returns the cluster that the backup was of, or "".
func (c *Cluster) RestoredFrom() string { return c.view.Load().RestoredFrom }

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
	_, copyErr := io.CopyBuffer(conn, r, make([]byte, 1<<20))
	_ = conn.EndWrite() // if the stream has ended, the verdict says why
	if err := c.calls.AwaitVerdict(conn); err != nil {
		return err
	}
	return copyErr
}

// openImport waits until the node, which may be a moment behind in starting, takes the stream.
func (c *Cluster) openImport(ctx context.Context, node NodeID, shard int) (*peer.Stream, error) {
	for {
		conn, err := c.calls.Offer(ctx, node, importMethod, shard)
		if !errors.Is(err, peer.ErrUnreachable) || !syncx.Sleep(ctx, surveyEvery) {
			return conn, err
		}
		c.log.Warn("the restore waits for a node", "err", err)
	}
}

func (c *Cluster) serveImport(ctx context.Context, _ NodeID, conn *peer.Stream) error {
	var shard int
	if err := rpc.Receive(conn, &shard); err != nil {
		return err
	}
	v := c.view.Load()
	if err := v.checkSlot(shard, rpc.Leader); err != nil {
		return err
	}
	if !v.Restoring {
		return errors.New("this cluster is not being restored")
	}
	c.calls.SendVerdict(conn, nil)
	err := c.host.Import(ctx, uint16(shard), conn)
	if err == nil {
		_, err = io.Copy(io.Discard, conn)
	}
	c.calls.SendVerdict(conn, err)
	return nil
}
