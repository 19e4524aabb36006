package shard

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxWithheld bounds a shard's withheld repos. One that finds no room is noted at a later commit.
const maxWithheld = 1024

// withheld counts the commits of repos that a new app has yet to be given. The
// app hears of none of them until then, so the busiest are replayed first.
type withheld struct {
	mu      sync.Mutex
	commits map[string]int // by DID
}

func (w *withheld) note(did string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.commits == nil {
		w.commits = map[string]int{}
	}
	if w.commits[did] > 0 || len(w.commits) < maxWithheld {
		w.commits[strings.Clone(did)]++
	}
}

// takeBusiest returns "" if there is none.
func (w *withheld) takeBusiest() (busiest string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	most := 0
	for did, n := range w.commits {
		if n > most {
			busiest, most = did, n
		}
	}
	delete(w.commits, busiest)
	return busiest
}

// replayApps gives the repos that are already held to each new app.
func (l *Leader) replayApps() error {
	for nap := time.Duration(0); syncx.Sleep(l.ctx, nap); {
		var loading []*appEntry
		l.log.locked(func(_ *store.Header, apps *appSet) {
			for _, a := range apps.list {
				if !a.row.Complete {
					loading = append(loading, a)
				}
			}
		})
		if nap = 100 * time.Millisecond; len(loading) == 0 {
			continue
		}
		// Once the apps' own entry is applied, so is every load that left them out.
		if err := l.log.settle(l.ctx); err != nil {
			return err
		}
		whole, err := l.replayAll()
		if err == nil && whole {
			err = l.log.commit(l.ctx, func(e *entry) error {
				for _, a := range loading {
					a.update(e, func(row *store.App) { row.Complete = true })
				}
				return nil
			})
		} else {
			nap = time.Second
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replayAll makes one pass over the repos, and reports whether none is left.
func (l *Leader) replayAll() (whole bool, err error) {
	var left atomic.Bool
	var workers errgroup.Group
	workers.SetLimit(8)
	w := l.world()
	for after, more := "", true; more && err == nil && l.ctx.Err() == nil; {
		var dids []string
		seen := 0
		more = false
		err = l.view.States(after, func(did string, s *actor.State) bool {
			if s.NeedsReplay(w) {
				dids = append(dids, did)
			}
			seen++
			after, more = did, seen == 1000
			return !more
		})
		for _, did := range dids {
			workers.Go(func() error {
				for busy := l.withheld.takeBusiest(); busy != ""; busy = l.withheld.takeBusiest() {
					l.replayOne(busy) // If this fails, the pass comes to it, or already has.
				}
				if !l.replayOne(did) {
					left.Store(true)
				}
				return nil
			})
		}
	}
	err = errors.Join(err, workers.Wait(), l.ctx.Err())
	return !left.Load(), err
}

func (l *Leader) replayOne(did string) (done bool) {
	var due bool
	if _, err := l.call(did, func(r *repo) { r.holds++; due = !r.Parked() && r.NeedsReplay(l.world()) }); err != nil {
		return false
	}
	var failure error
	if due {
		failure = l.runBulk(l.ctx, l.replay(did, actor.Backfill))
	}
	_, err := l.call(did, func(r *repo) {
		r.holds--
		r.parkOn(failure)
		done = !r.NeedsReplay(l.world())
	})
	return done && err == nil
}
