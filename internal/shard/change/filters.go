package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/sched"
)

// filters are all that the shard has had, and which of them the mirror wants now.
type filters struct {
	all    []collections.Filter
	wanted uint8
}

// kept is the filters that a record must all pass. It is empty if every record does.
type kept []collections.Filter

func (f *filters) of(set actor.Filters) (k kept) {
	if len(f.all[0]) == 0 && set == "" {
		return nil
	}
	for _, n := range set.Numbers() {
		if len(f.all[n]) > 0 {
			k = append(k, f.all[n])
		}
	}
	return k
}

func (k kept) has(path string) bool {
	for _, filter := range k {
		if collection, _ := atp.SplitPath(path); !filter.Match(collection) {
			return false
		}
	}
	return true
}

// SetFilters takes effect for the changes that begin from now on.
func (s *Shard) SetFilters(all []collections.Filter, wanted uint8) {
	s.filters.Store(&filters{all, wanted})
}

// Filters returns what SetFilters was last given.
func (s *Shard) Filters() (all []collections.Filter, wanted uint8) {
	f := s.filters.Load()
	return f.all, f.wanted
}

// IsWhole reports whether a repo's copy leaves out no collection.
func (s *Shard) IsWhole(state *actor.State) bool { return len(s.filters.Load().of(state.Filters)) == 0 }

// KeptBy says of each path whether a repo's copy has the record, and not only its CID.
func (s *Shard) KeptBy(state *actor.State) func(path string) bool {
	return s.filters.Load().of(state.Filters).has
}

func (p *Prepared) keep(set actor.Filters) { p.after, p.now = set, p.filters.of(set) }

// KeepWanted is for a change that has all of a repo's records at hand.
func (p *Prepared) KeepWanted() { p.keep(actor.Only(p.filters.wanted)) }

// Filters returns those of the copy after the change.
func (p *Prepared) Filters() actor.Filters { return p.after }

// Keeps reports whether that copy has the record at a path, and not only its CID.
func (p *Prepared) Keeps(path string) bool { return p.now.has(path) }

// Refilter drops the records that the mirror no longer wants from a copy, and finds out whether it lacks any.
func (p *Prepared) Refilter(did string, base *actor.State) (Update, error) {
	p.KeepWanted()
	var drops, lacks bool
	seen := 0
	for e, err := range p.shard.View.Records(base.Copy, "", "", false) {
		if seen++; err == nil {
			err = sched.StepAt(p.ctx, seen)
		}
		if err != nil {
			return nil, err
		}
		had, wanted := p.was.has(e.Path), p.now.has(e.Path)
		drops, lacks = drops || had && !wanted, lacks || wanted && !had
	}
	if lacks {
		p.keep(base.Filters.With(p.filters.wanted))
	}
	if !drops {
		return func(r *actor.Repo, _ actor.World) { r.Refiltered(p.after) }, nil
	}
	copyID := p.NewID()
	packed, err := p.drop(did, base, copyID)
	return func(r *actor.Repo, _ actor.World) {
		r.Packed(copyID, packed)
		r.Refiltered(p.after)
	}, err
}

// drop writes a new copy, and gives apps and consumers a delete for each record that it leaves out.
func (p *Prepared) drop(did string, base *actor.State, copyID uint64) (actor.Counts, error) {
	packed, err := p.Pack(base, copyID, func(fn func(atp.Entry) error) error {
		return p.shard.StoredOps(base, atp.Create)(func(op atp.Op) error {
			return fn(op.Entry())
		})
	})
	deletes := func(fn func(atp.Op) error) error {
		return p.shard.StoredOps(base, atp.Delete)(func(op atp.Op) error {
			if p.Keeps(op.Path) {
				return nil
			}
			return fn(op)
		})
	}
	c := Describe(app.Snapshot, did, base)
	if err == nil {
		err = p.LogChange(c, deletes)
	}
	if err == nil {
		err = p.RunApps(base, nil, c, deletes, Followers(base))
	}
	if err == nil {
		err = p.DeleteCopy(base)
	}
	return packed, err
}
