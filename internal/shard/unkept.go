package shard

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/pace"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// countUnkept gives each repo of a partial mirror from format 1 the count that it lacks.
// It runs until it has been through the shard once.
func (l *Leader) countUnkept() error {
	var done bool
	l.log.Locked(func(h *store.Header) { done = h.Counted })
	if all, _ := l.changes.Filters(); done || len(all[0]) == 0 {
		return nil
	}
	for after, more := "", true; more; {
		if err := l.env.Pacer.Yield(l.ctx, l.log.Strain); err != nil {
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
	return l.log.Commit(l.ctx, func(e *entry.Entry) {
		e.Header.Counted = true
	})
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
			err = pace.Breathe(l.ctx, seen)
		}
		if err != nil {
			return did, state, 0, err
		} else if e.Record == nil {
			unkept++
		}
	}
	return did, state, unkept, nil
}
