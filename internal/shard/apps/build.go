package apps

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxPassWait bounds the wait between passes over a shard in which some repo cannot be replayed.
const maxPassWait = time.Minute

// Repos are the shard's repos, as a build sees them.
type Repos interface {
	World() actor.World
	// Replay gives a repo to the versions that lack it. It says why that is still to be done, or returns "".
	Replay(did string) (problem string)
}

// Build gives the repos that are already held to each new app.
func (r *Registry) Build(repos Repos) error {
	var passed *Set
	var wait time.Duration
	var next time.Time
	for nap := time.Duration(0); syncx.Sleep(r.ctx, nap); nap = 100 * time.Millisecond {
		set := r.set.Load()
		loading := slices.DeleteFunc(slices.Clone(set.list), func(a *Version) bool {
			row := r.rowOf(a)
			return row.Complete || row.Lapsed || r.predated(a)
		})
		if set != passed {
			wait, next = time.Second, time.Time{}
		}
		if len(loading) == 0 || time.Now().Before(next) {
			continue
		}
		// Every load that left them out has been published. Now the store must show those.
		if err := r.log.Settle(r.ctx); err != nil {
			return err
		}
		left, err := r.replayAll(repos, loading)
		if err != nil {
			return err
		}
		err = r.updateAll(loading, func(row *store.App) { row.Complete, row.Problem = left == "", left })
		if err != nil {
			return err
		}
		if left != "" {
			passed, next, wait = set, time.Now().Add(wait), min(2*wait, maxPassWait)
		}
	}
	return nil
}

// updateAll changes the rows of those apps that have not been stopped.
func (r *Registry) updateAll(apps []*Version, fn func(*store.App)) error {
	return r.log.Commit(r.ctx, func(e *entry.Entry) {
		for _, a := range apps {
			if !a.row.Lapsed {
				r.update(e, a, fn)
			}
		}
	})
}

// replayAll makes one pass over the repos. If any is left, it says which and why.
func (r *Registry) replayAll(repos Repos, loading []*Version) (problem string, err error) {
	var left atomic.Pointer[string]
	left.Store(new(""))
	var workers errgroup.Group
	workers.SetLimit(8)
	w := repos.World()
	fed := func(a *Version) bool { return !a.lapsed.Load() }
	var scanned uint32
	progress := rate.Sometimes{Interval: time.Second}
	for after, more := "", true; more && err == nil && r.ctx.Err() == nil && slices.ContainsFunc(loading, fed); {
		var dids []string
		seen := 0
		more = false
		err = r.view.States(after, func(did string, s *actor.State) bool {
			if s.NeedsReplay(w) {
				dids = append(dids, did)
			}
			seen++
			after, more = did, seen == 1000
			return !more
		})
		for _, did := range dids {
			workers.Go(func() error {
				if problem := repos.Replay(did); problem != "" {
					left.Store(&problem)
				}
				return nil
			})
		}
		if scanned += uint32(seen); more && err == nil {
			progress.Do(func() { err = r.updateAll(loading, func(row *store.App) { row.Scanned = scanned }) })
		}
	}
	err = errors.Join(err, workers.Wait(), r.ctx.Err())
	return *left.Load(), err
}
