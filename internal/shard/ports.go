package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/discovery"
	"github.com/larkfeed/atmirror/internal/shard/migrate"
	"github.com/larkfeed/atmirror/internal/shard/retention"
	"github.com/larkfeed/atmirror/internal/shard/review"
	"github.com/larkfeed/atmirror/internal/shard/visit"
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

// queues is the leader as its background jobs see it.
type queues struct{ port }

func (q queues) World() actor.World { return q.l.world() }

func (q queues) Each(ctx context.Context, dids []string, step func(int, *actor.Repo)) error {
	return q.l.each(ctx, dids, func(i int, r *repo) { step(i, &r.Repo) })
}

func (l *Leader) wireJobs() {
	env := l.env
	l.visits = &visit.Shard{Queues: queues{port{l}}, Ctx: l.ctx, Log: l.log, View: l.view, Sched: env.Sched, Shards: env.Shards}
	l.Reviews = &review.Reviewer{Shard: l.visits, Relays: env.Hosts, Asker: l.jobs}
	l.search = &discovery.Search{Shard: l.visits, Hosts: env.Hosts, Listings: &env.listed, Seed: env.Seed}
	l.Retention = &retention.Keeper{Config: retention.Config{
		Shard: l.visits, Apps: l.apps, Consumers: l.consumers, Limits: env.Limits, Wall: &env.Wall, FinishDrop: env.FinishDrop,
		IsBusy: l.isBusy, EraseLabels: l.eraseLabels,
		EndErasures: func(dids []string, count uint32) error {
			return l.each(l.ctx, dids, func(_ int, r *repo) { r.endErasure(count) })
		},
	}}
}

func (l *Leader) migrator() *migrate.Migrator {
	filters, _ := l.changes.Filters()
	return &migrate.Migrator{
		Shard: l.visits, DB: l.env.DB, Logger: l.logger, Consumers: l.consumers, BeganPartial: len(filters[0]) > 0, ReportDamage: l.reportDamage,
		Purge: func(did string, due func(*actor.State) bool) error { return l.runBulk(l.ctx, l.purge(did, due)) },
		Save: func(did string) error {
			_, err := l.call(did, func(r *repo) { r.writes() })
			return err
		},
		Spawn: func(run func() error) {
			l.spawn(func() error {
				select {
				case <-l.running:
					return run()
				case <-l.ctx.Done():
					return nil
				}
			})
		},
	}
}
