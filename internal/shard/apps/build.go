package apps

import (
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Repos are the shard's repos, as a build sees them.
type Repos interface {
	World() actor.World
	// Replay gives a repo to the versions that lack it. It says why that is still to be done, or returns "".
	Replay(did string) (problem string)
}

// Build gives the repos that are already held to each new app.
func (r *Registry) Build(repos Repos) error {
	var passed *Set
	var next time.Time
	waits := syncx.Doubling(time.Second, visit.MaxWait)
	for nap := time.Duration(0); syncx.Sleep(r.ctx, nap); nap = 100 * time.Millisecond {
		set := r.set.Load()
		loading := slices.DeleteFunc(slices.Clone(set.list), func(a *Version) bool {
			row := r.rowOf(a)
			return row.Complete || row.Lapsed
		})
		if len(loading) == 0 {
			r.added.Wait(r.ctx)
			continue
		}
		loading = slices.DeleteFunc(loading, r.predated)
		if set != passed {
			next = time.Time{}
			waits.Reset()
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
		err = r.updateAll(loading, func(row *store.App) {
			row.Complete, row.Problem, row.Mending = left == "", left, row.Mending && left != ""
			if row.Complete {
				row.After = ""
			}
		})
		if err != nil {
			return err
		}
		if left != "" {
			passed, next = set, time.Now().Add(waits.NextBackOff())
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
	w := repos.World()
	last := r.rowOf(slices.MinFunc(loading, func(a, b *Version) int { return strings.Compare(r.rowOf(a).After, r.rowOf(b).After) }))
	return visit.Pass{
		From:   visit.Place{After: last.After, Scanned: last.Scanned},
		Wanted: func() bool { return slices.ContainsFunc(loading, func(a *Version) bool { return !a.lapsed.Load() }) },
		Due:    func(s *actor.State) bool { return s.NeedsReplay(w) },
		Do:     repos.Replay,
		Progress: func(at visit.Place) error {
			return r.updateAll(loading, func(row *store.App) { row.After, row.Scanned = at.After, at.Scanned })
		},
	}.Run(r.ctx, r.view)
}
