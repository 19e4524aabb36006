package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	importMethod = "cluster.import"
	// strandedAfter is far longer than an election takes.
	strandedAfter = 30 * time.Second
)

// Restore describes the backup that a new cluster is to hold. The cluster serves nothing until Import has been
// called for each shard, and then EndRestore.
type Restore struct {
	Cluster string // that the backup is of
	Origin  string // of that cluster, if known
	Shards  int
	Version int  // of its data
	HasList bool // of exclusions, which must be carried out before any node serves
	// Present is what every shard must come to agree with before that. It may be set until EndRestore.
	Present string
	// Short has the shards that may lack repos which they had.
	Short map[int]Recovered
}

// Import loads a shard's dump on one of its nodes, from where the usual means copy it to the
// others, so no node needs room for more than its share. After a failure it may be called again.
func (c *Cluster) Import(ctx context.Context, shard int, r io.Reader) error {
	ctx, cancel := syncx.Within(ctx, c.ctx)
	defer cancel()
	conn, err := c.openImport(ctx, shard)
	if conn != nil {
		err = c.sendImport(conn, r)
	} else if err == nil {
		err = c.host.Import(ctx, uint16(shard), r)
	}
	if err != nil {
		return cmp.Or(c.Err(), err)
	}
	c.imported.Store(shard, nil)
	return nil
}

// ImportBy is Import for a dump that the shard's node can fetch by itself. load has that node call ImportHere.
func (c *Cluster) ImportBy(ctx context.Context, shard int, load func(context.Context, NodeID) error) error {
	ctx, cancel := syncx.Within(ctx, c.ctx)
	defer cancel()
	node := c.view.Load().importer(shard, c.id)
	for since := time.Now(); ; {
		began := time.Now()
		err := load(ctx, node)
		if err == nil {
			c.imported.Store(shard, nil)
			return nil
		} else if time.Since(began) > strandedAfter { // It has been at work.
			since = time.Now()
		}
		// No other node may take over, since this one may have loaded the shard already.
		again := errors.Is(err, peer.ErrUnreachable) && !c.view.Load().dead(node) || errors.Is(err, replica.ErrExists) && time.Since(since) < strandedAfter
		if !again || !syncx.Sleep(ctx, busySurvey) {
			return cmp.Or(c.Err(), err)
		}
	}
}

// ImportHere loads a dump on this node. It does nothing if the node has the shard.
func (c *Cluster) ImportHere(ctx context.Context, shard int, r io.Reader) error {
	if err := c.await(ctx); err != nil {
		return err
	} else if err := c.checkImport(shard); err != nil {
		return err
	} else if _, has := c.host.Status(uint16(shard)); has {
		return nil
	}
	return c.host.Import(ctx, uint16(shard), r)
}

func (c *Cluster) checkImport(shard int) error {
	v := c.view.Load()
	if !v.Restoring {
		return errors.New("this cluster is not being restored")
	}
	return v.checkSlot(shard, rpc.Leader)
}

// watchRestore stops the node that restores once a lost disk has left a group without a leader for good.
// The backup is a stream, so what that disk held cannot be loaded again.
func (c *Cluster) watchRestore() {
	sound := time.Now()
	for syncx.Sleep(c.ctx, surveyEvery) && c.Restoring() {
		err := c.stranded(c.survey(c.ctx, c.view.Load().layout, noBriefing))
		if err == nil {
			sound = time.Now()
		} else if time.Since(sound) > min(strandedAfter, c.cfg.DeadAfter) {
			c.fail(err)
		}
	}
}

// stranded describes a group that has no leader, if a disk has been replaced and all other nodes answer.
func (c *Cluster) stranded(p *picture) error {
	slot := p.metaSlot()
	for shard := range c.imported.Range {
		if p.groups[slot] != nil {
			slot = shard.(int)
		}
	}
	if p.groups[slot] != nil {
		return nil
	}
	var replaced []NodeID
	for id := range p.errs {
		// Without a majority of the membership group, the layout does not learn of the new disk.
		if !p.lost(id) && !c.displaced(*p.member(id)) {
			return nil
		}
		replaced = append(replaced, id)
	}
	if len(replaced) == 0 {
		return nil
	}
	return fmt.Errorf("%s was lost with the disk of node %s, which has been replaced", p.slotName(slot), strings.Join(p.names(replaced...), " and "))
}

// displaced reports whether another node answers at a member's address.
func (c *Cluster) displaced(m member) bool {
	g := c.greet(c.ctx, []string{m.Addr})[0]
	return g.err == nil && g.ID != m.ID
}

// EndRestore waits until every shard has all its copies, and then lets the cluster serve.
func (c *Cluster) EndRestore(ctx context.Context, rewound time.Duration) error {
	ctx, cancel := syncx.Within(ctx, c.ctx)
	defer cancel()
	for !c.survey(ctx, c.view.Load().layout, noBriefing).allSettled() {
		if !syncx.Sleep(ctx, busySurvey) {
			return cmp.Or(c.Err(), ctx.Err())
		}
	}
	r := c.cfg.Restore
	end := change{Kind: changeRestored, Rewound: rewound, HasList: r.HasList || r.Present != "", Origin: r.Origin, Present: r.Present, Recovered: r.Short}
	_, err := c.request(ctx, end)
	return err
}

// RestoredPresent returns that of the [Restore], until ListTaken.
func (c *Cluster) RestoredPresent() string {
	if v := c.view.Load(); v != nil {
		return v.Present
	}
	return ""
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

// ErrNoCopy means that a shard is on no node that answers.
var ErrNoCopy = errors.New("no node that is up has a copy")

// Copy is a node's replica of a shard, and the last entry that it has applied.
type Copy struct {
	Node    NodeID
	Applied uint64
}

// FurthestReplicas returns each shard's copies on the nodes that answer, the furthest first, also with ErrNoCopy. It needs no leader.
func (c *Cluster) FurthestReplicas(ctx context.Context) ([][]Copy, error) {
	if err := c.await(ctx); err != nil {
		return nil, err
	}
	p := c.survey(ctx, c.view.Load().layout, noBriefing)
	copies := make([][]Copy, p.Shards)
	ids := slices.Collect(maps.Keys(p.reports))
	for i, result := range c.own.replicas.CallEach(ctx, ids, func(NodeID) struct{} { return struct{}{} }) {
		for _, s := range result.Resp {
			if int(s.Group) < p.Shards && !s.Installing && s.Applied > 0 {
				copies[s.Group] = append(copies[s.Group], Copy{ids[i], s.Applied})
			}
		}
	}
	for _, list := range copies {
		slices.SortFunc(list, func(a, b Copy) int { return cmp.Compare(b.Applied, a.Applied) })
	}
	if shard := slices.IndexFunc(copies, func(list []Copy) bool { return list == nil }); shard >= 0 {
		return copies, fmt.Errorf("%w of shard %d", ErrNoCopy, shard)
	}
	return copies, nil
}

// Rewound is zero for data that was never restored, and otherwise higher
// for the later of two restores. It is fixed once the cluster serves.
func (c *Cluster) Rewound() time.Duration { return c.view.Load().Rewound }

// Origin names the mirror through all its restores, after the first cluster that it knows of.
func (c *Cluster) Origin() string { return c.view.Load().origin() }

func (l *layout) origin() string { return cmp.Or(l.Origin, l.RestoredFrom, l.Cluster) }

// IsFounder reports whether this node was one of the cluster's first.
func (c *Cluster) IsFounder() bool { return slices.Contains(c.view.Load().Founders, c.id) }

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

// sendImport sends one shard's dump and waits
// for the verdict. It waits even when r fails, so that tries do not overlap.
func (c *Cluster) sendImport(conn *peer.Stream, r io.Reader) error {
	defer conn.Close()
	_, copyErr := io.CopyBuffer(conn, r, make([]byte, 1<<20))
	_ = conn.EndWrite() // if the stream has ended, the verdict says why
	if err := c.calls.AwaitVerdict(conn); err != nil {
		return err
	}
	return copyErr
}

// importer is the first of a shard's nodes that has not been given up, or else self.
func (l *layout) importer(shard int, self NodeID) NodeID {
	for _, id := range l.Place[shard] {
		if !l.dead(id) {
			return id
		}
	}
	return self
}

// openImport waits until the shard's node, which may be a moment behind in starting, takes the stream.
// It returns none if that is this node.
func (c *Cluster) openImport(ctx context.Context, shard int) (*peer.Stream, error) {
	for {
		node := c.view.Load().importer(shard, c.id)
		if node == c.id {
			return nil, nil
		}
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
	if err := c.checkImport(shard); err != nil {
		return err
	}
	c.calls.SendVerdict(conn, nil)
	err := c.host.Import(ctx, uint16(shard), conn)
	if err == nil {
		_, err = io.Copy(io.Discard, conn)
	}
	c.calls.SendVerdict(conn, err)
	return nil
}
