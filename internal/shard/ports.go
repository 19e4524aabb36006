package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/change"
)

// port is the leader as its jobs and its apps' builds see it.
type port struct{ l *Leader }

func (p port) World() actor.World { return p.l.fetchWorld() }

func (p port) Call(did string, step func(*actor.Repo)) error {
	_, err := p.l.call(did, func(r *repo) { step(&r.Repo) })
	return err
}

func (p port) RunBulk(ctx context.Context, b change.Bulk) error { return p.l.runBulk(ctx, b) }

func (p port) Refresh(ctx context.Context, did string, urgent bool) error {
	return p.l.refresh(ctx, did, urgent)
}

func (p port) Park(r *actor.Repo, err error) { p.l.park(r, err) }

func (p port) ReportDamage(did string, err error) { p.l.reportDamage(did, err) }

func (p port) Replay(did string) (problem string) { return p.l.replayOne(did) }
