package engine

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/shard"
)

// wireScrub gives the scrub its way to the shards' leaders.
func (n *Node) wireScrub() {
	mark := onLeader(n, "damage.mark", func(ctx context.Context, l *shard.Leader, m scrub.Mark) error {
		if err := n.scrub.CheckMark(m); err != nil {
			return err
		}
		return l.MarkDamaged(ctx, m.DID, m.Copy, m.Why)
	})
	n.scrub = scrub.New(n.ctx, scrub.Config{
		Cluster: n.cluster, DB: n.db, FS: n.cfg.FS, Cache: n.cache, Eraser: &n.eraser, Index: n.index,
		Reports: n.damage, Logger: n.cfg.Logger, Every: n.cfg.ScrubEvery, Yield: n.yield, Date: n.env.Wall.Agreed,
		MarkDamaged: func(ctx context.Context, s int, m scrub.Mark) error {
			_, err := mark.Call(ctx, s, m)
			return err
		},
		FoldRows: shard.FoldQuiet,
		Fold: func(s int, did string) {
			if l, leading := n.leaders.Load(s); leading {
				l.(*shard.Leader).FoldLater(n.ctx, did)
			}
		},
	})
}

// readWhole is the check before a removal gives up another node's copy of a group. A node that cannot start has no sound copy of any.
func (n *Node) readWhole(ctx context.Context, group int) error {
	if err := errors.Join(n.cache.CheckStart(ctx, n.db), n.cluster.CheckFiles()); err != nil {
		n.cfg.Logger.Error("the removal waits, since this node cannot read a file that every start needs: "+
			"it may not start again, so take a backup now, and restore that", "err", err)
		<-ctx.Done() // That spaces the tries.
		return err
	} else if group == int(replica.MetaGroup) {
		return nil
	}
	return n.scrub.ReadWhole(ctx, group)
}

func (n *Node) wireReads() {
	var apps []query.AppRef
	for _, a := range app.WithPrevious(n.cfg.Apps) {
		apps = append(apps, query.AppRef{Name: a.Name, Version: a.Version})
	}
	n.views = query.NewViews(n.cluster, n.scrub)
	n.env.OtherDisks = n.cluster.OtherDisks
	n.Service = query.New(query.Config{
		Views: n.views, Moments: n.moments, Apps: apps, Labelers: n.cfg.Labelers, Positions: logPositions{n, sync.OnceValue(time.Now)}, Identities: n.identitiesOf,
		Sched: n.env.Sched, Date: n.env.Wall.Agreed, Listing: n.hosts.Listing,
	})
}

// yield waits while live work or this node's disk is under strain.
func (n *Node) yield() error { return n.yieldAs(n.ctx, sched.Upkeep) }

func (n *Node) yieldAs(ctx context.Context, c sched.Class) error {
	return sched.Yield(n.env.Sched.For(ctx, c), n.cluster.Replicas().Strain)
}
