package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// statesPerSecond is how many states a second one kind of scan reads in the whole cluster. That takes
// about half a core, and seven minutes for 40 million repos.
const statesPerSecond, scanPage = 100_000, 256

// scan passes each the states after a DID. After each page it calls next, and goes on if
// that returns true. It reports whether it came to the end, and so has seen all that was done before it began.
func (l *Leader) scan(after string, each func(did string, s *actor.State), next func() (bool, error)) (done bool, err error) {
	if err := l.log.Settle(l.ctx); err != nil {
		return false, err
	}
	for {
		scanned := 0
		err := l.view.States(after, func(did string, s *actor.State) bool {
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
		if scanned < scanPage || !syncx.Sleep(l.ctx, time.Duration(l.env.Shards)*scanPage*time.Second/statesPerSecond) {
			return l.ctx.Err() == nil, nil
		}
	}
}

// visitSlowly passes visit the repos after a DID that pick chooses, perSecond in the whole
// cluster, while it returns true. It reports whether it came to the end.
func (l *Leader) visitSlowly(after string, perSecond int, pick func(*actor.Repo) bool, visit func(did string) (bool, error)) (done bool, err error) {
	pause := time.Duration(l.env.Shards) * time.Second / time.Duration(perSecond)
	var dids []string
	var r actor.Repo
	return l.scan(after, func(did string, s *actor.State) {
		if r.State, r.DID = *s, did; pick(&r) {
			dids = append(dids, did)
		}
	}, func() (bool, error) {
		for _, did := range dids {
			if more, err := visit(did); err != nil || !more || !syncx.Sleep(l.ctx, pause) {
				return false, err
			}
		}
		dids = dids[:0]
		return true, nil
	})
}

// giveWayToStream comes before a millisecond of scanning, and reports whether the lead lasts.
func (l *Leader) giveWayToStream() bool {
	return sched.Step(l.env.Sched.For(l.ctx, sched.Upkeep)) == nil
}
