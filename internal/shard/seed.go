package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The repos that wait for a seed which is down go to their own hosts. They go about as fast as hosts
// can be fetched from, so that a seed which comes back still serves the rest.
const (
	seedPatience = 30 * time.Second
	unseedEvery  = time.Second
	unseedAtOnce = 4000 // in the whole cluster
)

// watchSeed runs for as long as the shard is led.
func (l *Leader) watchSeed() error {
	for l.env.Seed != "" && syncx.Sleep(l.ctx, unseedEvery) {
		if l.env.Hosts.SeedDownFor() < seedPatience {
			continue
		}
		for _, class := range []actor.Class{actor.Repair, actor.Hot, actor.Busy, actor.Backfill} {
			dids, err := l.view.Wanted(store.Queue{Host: store.SeedHost, Class: class}, "", max(1, unseedAtOnce/l.env.Shards))
			if err == nil {
				err = l.each(l.ctx, dids, func(_ int, r *repo) {
					if r.Seeded && !r.Fetching {
						r.Unseed(l.world())
					}
				})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
