package shard

import (
	"context"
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

// withheldRoom is how many times the usual backlog a withheld repo's replay may add to. Every new
// consumer waits for that repo's commits, so the slowest of them must not set the pace.
const withheldRoom = 32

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
	pass, end := context.WithCancel(l.ctx)
	var busy sync.WaitGroup
	defer busy.Wait()
	defer end()
	busy.Go(func() { l.replayWithheld(pass) })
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
				l.replayBusiest()
				if !l.replayOne(did, 0) {
					left.Store(true)
				}
				return nil
			})
		}
	}
	err = errors.Join(err, workers.Wait(), l.ctx.Err())
	return !left.Load(), err
}

// replayWithheld goes on with withheld repos while the pass's own workers wait for a consumer.
func (l *Leader) replayWithheld(ctx context.Context) {
	for syncx.Sleep(ctx, entryEvery) {
		l.replayBusiest()
	}
}

func (l *Leader) replayBusiest() {
	for did := l.withheld.takeBusiest(); did != ""; did = l.withheld.takeBusiest() {
		l.replayOne(did, withheldRoom*l.env.Limits.Pause) // If this fails, the pass comes to it, or already has.
	}
}

func (l *Leader) replayOne(did string, backlog uint64) (done bool) {
	var due bool
	if _, err := l.call(did, func(r *repo) { r.holds++; due = !r.Parked() && r.NeedsReplay(l.world()) }); err != nil {
		return false
	}
	var failure error
	if due {
		b := l.replay(did, actor.Backfill)
		b.backlog = backlog
		failure = l.runBulk(l.ctx, b)
	}
	_, err := l.call(did, func(r *repo) {
		r.holds--
		r.parkOn(failure)
		done = !r.NeedsReplay(l.world())
	})
	return done && err == nil
}
