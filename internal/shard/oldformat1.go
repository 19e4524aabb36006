package shard

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// countUnkept gives each repo of a partial mirror from format 1 the count that it lacks.
func (l *Leader) countUnkept() error {
	if all, _ := l.changes.Filters(); len(all[0]) == 0 {
		return nil
	}
	for after, more := "", true; more; {
		if err := l.giveWayAs(l.ctx, sched.Upkeep); err != nil {
			return err
		}
		did, was, unkept, err := l.nextUncounted(after)
		if after, more = did, did != ""; store.IsDamage(err) && more {
			l.reportDamage(did, err) // Its repair counts it.
			continue
		} else if err != nil {
			return err
		}
		if more {
			_, err = l.call(did, func(r *repo) { r.CountedUnkept(&was, unkept) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nextUncounted finds the first such repo after a DID, if any, and counts its copy at one moment.
func (l *Leader) nextUncounted(after string) (did string, state actor.State, unkept int64, err error) {
	snapshot := l.env.DB.NewSnapshot()
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	v := store.View{Shard: l.shard, Reader: snapshot}
	err = v.States(after, func(found string, s *actor.State) bool {
		if s.Loaded() && !s.Counted {
			did, state = found, *s
		}
		return did == ""
	})
	if err != nil {
		return did, state, 0, err
	}
	seen := 0
	for e, err := range v.Records(state.Copy, "", "", false) {
		if seen++; err == nil {
			err = sched.StepAt(l.ctx, seen)
		}
		if err != nil {
			return did, state, 0, err
		} else if e.Record == nil {
			unkept++
		}
	}
	return did, state, unkept, nil
}

// indexAtOnce is how many states indexTroubled reads for one entry.
const indexAtOnce = 4096

// indexTroubled lists the repos that were behind, parked or failing already in
// format 1, which had no index of them.
func (l *Leader) indexTroubled() error {
	for after, done := "", false; !done; {
		w, read := l.shard.NewWrites(), 0
		err := l.view.States(after, func(did string, s *actor.State) bool {
			w.IndexTroubled(did, s)
			after, read = did, read+1
			return read < indexAtOnce
		})
		if err != nil {
			return err
		}
		done = read < indexAtOnce
		if err := l.log.Commit(l.ctx, func(e *entry.Entry) { e.Take(w) }); err != nil {
			return err
		}
	}
	return nil
}

// forgetAtOnce is how many of format 1's purges are completed side by side.
const forgetAtOnce = 64

// completePurges brings the purges of format 1, which kept the handle, the ID and the private keys, up to today's.
func (l *Leader) completePurges() error {
	var purges errgroup.Group
	purges.SetLimit(forgetAtOnce)
	purged := func(s *actor.State) bool { return s.Rev != 0 && !s.Loaded() }
	err := l.view.States("", func(did string, s *actor.State) bool {
		if s.Status == actor.Untracked { // Format 1 had no list of them.
			purges.Go(func() error {
				return l.log.Commit(l.ctx, func(e *entry.Entry) { e.SetExcluded(store.Excluded{In: store.Untracked, Name: did}, true) })
			})
		}
		if purged(s) {
			purges.Go(func() error { return l.runBulk(l.ctx, l.purge(did, purged)) })
		}
		return l.ctx.Err() == nil
	})
	return errors.Join(err, purges.Wait())
}

// loadConsumers also sorts those of format 1 out of the shard's apps.
func (l *Leader) loadConsumers() (apps []store.App, old []changelog.Format1Consumer, err error) {
	rows, err := l.view.Apps()
	if err != nil {
		return nil, nil, err
	}
	for _, row := range rows {
		if !row.Consumer {
			apps = append(apps, row)
			continue
		}
		head, err := l.view.LogHead(row)
		if err != nil {
			return nil, nil, err
		}
		old = append(old, changelog.Format1Consumer{App: row, Head: head})
	}
	l.consumers, err = changelog.LoadConsumers(l.view, l.env.Era(l.ID()))
	return apps, old, err
}
