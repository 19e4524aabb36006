package discovery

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

// WatchSeed runs for as long as the shard is led.
func (se *Search) WatchSeed() error {
	for se.Seed != "" && syncx.Sleep(se.Ctx, unseedEvery) {
		if se.Hosts.SeedDownFor() < seedPatience {
			continue
		}
		for _, class := range []actor.Class{actor.Repair, actor.Hot, actor.Busy, actor.Backfill} {
			dids, err := se.View.Wanted(store.Queue{Host: store.SeedHost, Class: class}, "", max(1, unseedAtOnce/se.Shards))
			if err == nil {
				err = se.Each(se.Ctx, dids, func(_ int, r *actor.Repo) {
					if r.Seeded && !r.Fetching {
						r.Unseed(se.World())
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
