package visit

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Queues is the way to a leader's repos. A step runs on its repo's queue, and must not block.
type Queues interface {
	World() actor.World
	// Call fails only once the lead is over.
	Call(did string, step func(*actor.Repo)) error
	// Each returns when all is applied.
	Each(ctx context.Context, dids []string, step func(i int, r *actor.Repo)) error
}

// Shard is a leader as its background jobs see it.
type Shard struct {
	Queues
	Ctx    context.Context // ends with the lead
	Log    *entry.Log
	View   store.View // the store as it is now, not a snapshot
	Sched  *sched.Scheduler
	Shards int // in the cluster
}

// GiveWay comes before about a millisecond of upkeep. It fails only once the lead is over.
func (sh *Shard) GiveWay() error { return sched.Step(sh.Sched.For(sh.Ctx, sched.Upkeep)) }

// statesPerSecond is how many states a second one kind of scan reads in the whole cluster. That takes
// about half a core, and seven minutes for 40 million repos.
const statesPerSecond, scanPage = 100_000, 256

// Scan passes each the states after a DID. After each page it calls next, and goes on if
// that returns true. It reports whether it came to the end, and so has seen all that was done before it began.
func (sh *Shard) Scan(after string, each func(did string, s *actor.State), next func() (bool, error)) (done bool, err error) {
	if err := sh.Log.Settle(sh.Ctx); err != nil {
		return false, err
	}
	for sh.GiveWay() == nil {
		scanned := 0
		err := sh.View.States(after, func(did string, s *actor.State) bool {
			each(did, s)
			after, scanned = did, scanned+1
			return scanned < scanPage
		})
		if err != nil {
			return false, err
		}
		if more, err := next(); err != nil || !more {
			return false, err
		}
		if scanned < scanPage || !syncx.Sleep(sh.Ctx, time.Duration(sh.Shards)*scanPage*time.Second/statesPerSecond) {
			return sh.Ctx.Err() == nil, nil
		}
	}
	return false, nil
}

// Slowly passes visit the repos after a DID that pick chooses, perSecond in the whole
// cluster, while it returns true. It reports whether it came to the end.
func (sh *Shard) Slowly(after string, perSecond int, pick func(*actor.Repo) bool, visit func(did string) (bool, error)) (done bool, err error) {
	pause := time.Duration(sh.Shards) * time.Second / time.Duration(perSecond)
	var dids []string
	var r actor.Repo
	return sh.Scan(after, func(did string, s *actor.State) {
		if r.State, r.DID = *s, did; pick(&r) {
			dids = append(dids, did)
		}
	}, func() (bool, error) {
		for _, did := range dids {
			if more, err := visit(did); err != nil || !more || !syncx.Sleep(sh.Ctx, pause) {
				return false, err
			}
		}
		dids = dids[:0]
		return true, nil
	})
}

// StepEach runs step for the repos that are due, and reports whether it came to the end.
func (sh *Shard) StepEach(perSecond int, due func(*actor.Repo, actor.World) bool, step func(*actor.Repo, actor.World)) (done bool, _ error) {
	return sh.Slowly("", perSecond, func(r *actor.Repo) bool { return due(r, sh.World()) }, func(did string) (bool, error) {
		return true, sh.Call(did, func(r *actor.Repo) { step(r, sh.World()) })
	})
}
