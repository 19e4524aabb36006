package migrate

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// countUnkept gives each repo of a partial mirror from format 1 the count that it lacks.
func (mg *Migrator) countUnkept() error {
	if !mg.BeganPartial {
		return nil
	}
	for after, more := "", true; more; {
		if err := sched.Yield(mg.Sched.For(mg.Ctx, sched.Upkeep), mg.Log.Strain); err != nil {
			return err
		}
		did, was, unkept, err := mg.nextUncounted(after)
		if after, more = did, did != ""; store.IsDamage(err) && more {
			mg.ReportDamage(did, err) // Its repair counts it.
			continue
		} else if err != nil {
			return err
		}
		if more {
			err = mg.Call(did, func(r *actor.Repo) { r.CountedUnkept(&was, unkept) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nextUncounted finds the first such repo after a DID, if any, and counts its copy at one moment.
func (mg *Migrator) nextUncounted(after string) (did string, state actor.State, unkept int64, err error) {
	snapshot := mg.DB.NewSnapshot()
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	v := store.View{Shard: mg.View.Shard, Reader: snapshot}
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
			err = sched.StepAt(mg.Ctx, seen)
		}
		if err != nil {
			return did, state, 0, err
		} else if e.Record == nil {
			unkept++
		}
	}
	return did, state, unkept, nil
}

// indexTroubled lists the repos that were behind, parked or failing already in
// format 1, which had no index of them.
func (mg *Migrator) indexTroubled() error {
	w := mg.View.Shard.NewWrites()
	_, err := mg.Scan("", func(did string, s *actor.State) { w.IndexTroubled(did, s) }, func() (_ bool, err error) {
		if w.Rows() > 0 {
			err, w = mg.Log.CommitWrites(w), mg.View.Shard.NewWrites()
		}
		return true, err
	})
	return err
}

// forgetAtOnce is how many of format 1's purges are completed side by side.
const forgetAtOnce = 64

// completePurges brings the purges of format 1, which kept the handle, the ID and the private keys, up to today's.
func (mg *Migrator) completePurges() error {
	var purges errgroup.Group
	purges.SetLimit(forgetAtOnce)
	purged := func(s *actor.State) bool { return s.Rev != 0 && !s.Loaded() }
	err := mg.View.States("", func(did string, s *actor.State) bool {
		if s.Status == actor.Untracked { // Format 1 had no list of them.
			purges.Go(func() error {
				return mg.Log.Commit(mg.Ctx, func(e *entry.Entry) { e.SetExcluded(store.Excluded{In: store.Untracked, Name: did}, true) })
			})
		}
		if purged(s) {
			purges.Go(func() error { return mg.Purge(did, purged) })
		}
		return mg.Ctx.Err() == nil
	})
	return errors.Join(err, purges.Wait())
}
