package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxPassWait bounds the wait between passes over a shard in which some repo cannot be replayed.
const maxPassWait = time.Minute

// replayApps gives the repos that are already held to each new app.
func (l *Leader) replayApps() error {
	var passed *appSet
	var wait time.Duration
	var next time.Time
	for nap := time.Duration(0); syncx.Sleep(l.ctx, nap); nap = 100 * time.Millisecond {
		set := l.apps.Load()
		loading := slices.DeleteFunc(slices.Clone(set.list), func(a *appEntry) bool {
			row := l.rowOf(a)
			return row.Complete || row.Lapsed || l.predated(a)
		})
		if set != passed {
			wait, next = time.Second, time.Time{}
		}
		if len(loading) == 0 || time.Now().Before(next) {
			continue
		}
		// Every load that left them out has been published. Now the store must show those.
		if err := l.log.settle(l.ctx); err != nil {
			return err
		}
		left, err := l.replayAll(loading)
		if err != nil {
			return err
		}
		err = l.updateApps(loading, func(row *store.App) { row.Complete, row.Problem = left == "", left })
		if err != nil {
			return err
		}
		if left != "" {
			passed, next, wait = set, time.Now().Add(wait), min(2*wait, maxPassWait)
		}
	}
	return nil
}

// updateApps changes the rows of those apps that have not been stopped.
func (l *Leader) updateApps(apps []*appEntry, fn func(*store.App)) error {
	return l.log.commit(l.ctx, func(e *entry) error {
		for _, a := range apps {
			if !a.row.Lapsed {
				a.update(e, fn)
			}
		}
		return nil
	})
}

// replayAll makes one pass over the repos. If any is left, it says which and why.
func (l *Leader) replayAll(loading []*appEntry) (problem string, err error) {
	var left atomic.Pointer[string]
	left.Store(new(""))
	var workers errgroup.Group
	workers.SetLimit(8)
	w := l.world()
	fed := func(a *appEntry) bool { return !a.lapsed.Load() }
	var scanned uint32
	progress := rate.Sometimes{Interval: time.Second}
	for after, more := "", true; more && err == nil && l.ctx.Err() == nil && slices.ContainsFunc(loading, fed); {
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
				if problem := l.replayOne(did); problem != "" {
					left.Store(&problem)
				}
				return nil
			})
		}
		if scanned += uint32(seen); more && err == nil {
			progress.Do(func() { err = l.updateApps(loading, func(row *store.App) { row.Scanned = scanned }) })
		}
	}
	err = errors.Join(err, workers.Wait(), l.ctx.Err())
	return *left.Load(), err
}

// replayOne says why the repo is still to be replayed, or returns "". A parked repo is
// replayed too: a new version may be the cure for the failure of the live one.
func (l *Leader) replayOne(did string) (problem string) {
	w := l.world()
	var due bool
	if _, err := l.call(did, func(r *repo) { r.holds++; due = r.NeedsReplay(w) }); err != nil {
		return err.Error()
	}
	var failure error
	if due {
		failure = l.runBulk(l.ctx, l.replay(did, actor.Backfill))
	}
	_, err := l.call(did, func(r *repo) {
		r.holds--
		r.parkOn(failure)
		if r.NeedsReplay(w) {
			problem = problemText(fmt.Sprintf("it waits for %s: %v", did, failure))
		}
	})
	if err != nil {
		return err.Error()
	}
	return problem
}
