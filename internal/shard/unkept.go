package shard

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// counts is some records, and those of them that the mirror does not keep.
type counts struct{ records, unkept int64 }

func (c *counts) note(kept bool, n int64) {
	if c.records += n; !kept {
		c.unkept += n
	}
}

func (c counts) addTo(s *actor.State) { s.Records, s.Unkept = s.Records+c.records, s.Unkept+c.unkept }

// setCopy gives a repo the new copy whose counts these are.
func (c counts) setCopy(s *actor.State, copyID uint64) {
	s.Copy, s.Rows, s.Records, s.Unkept, s.Counted = copyID, 0, c.records, c.unkept, true
}

// keeps reports whether the mirror keeps the record at a path.
func (l *Leader) keeps(path string) bool {
	collection, _ := atp.SplitPath(path)
	return l.env.Collections.Match(collection)
}

// countUnkept gives each repo of a partial mirror from format 1 the count that it lacks.
// It runs until it has been through the shard once.
func (l *Leader) countUnkept() error {
	var done bool
	l.log.locked(func(h *store.Header, _ *appSet) { done = h.Counted })
	if done || len(l.env.Collections) == 0 {
		return nil
	}
	for after, more := "", true; more; {
		if err := l.env.Pacer.Yield(l.ctx, l.strain); err != nil {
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
			// Commits since the count have moved Unkept by the right amounts. A new copy is counted afresh.
			_, err = l.call(did, func(r *repo) {
				if !r.Counted && r.Copy == was.Copy {
					r.Unkept, r.Counted = r.Unkept+unkept-was.Unkept, true
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return l.log.commit(l.ctx, func(e *entry) error {
		e.header.Counted = true
		return nil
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
			err = breathe(l.ctx, seen)
		}
		if err != nil {
			return did, state, 0, err
		} else if !l.keeps(e.Path) {
			unkept++
		}
	}
	return did, state, unkept, nil
}
