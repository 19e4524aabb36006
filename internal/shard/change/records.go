package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/pace"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Counts is some records, and those of them that the mirror does not keep.
type Counts struct{ records, unkept int64 }

func (c *Counts) note(kept bool, n int64) {
	if c.records += n; !kept {
		c.unkept += n
	}
}

// AddTo adds the counts to a repo's.
func (c Counts) AddTo(s *actor.State) { s.Records, s.Unkept = s.Records+c.records, s.Unkept+c.unkept }

// SetCopy gives a repo the new copy whose counts these are.
func (c Counts) SetCopy(s *actor.State, copyID uint64) {
	s.Copy, s.Rows, s.Records, s.Unkept, s.Counted = copyID, 0, c.records, c.unkept, true
}

// PutOps writes ops as rows on top of a copy. It must follow the last spill.
func (p *Prepared) PutOps(copyID uint64, ops []atp.Op) (added Counts) {
	p.rows = ops
	for _, op := range ops {
		kept := p.Keeps(op.Path)
		if !kept {
			op.Record = nil
		}
		p.Writes.PutOp(copyID, op)
		switch op.Action {
		case atp.Create:
			added.note(kept, 1)
		case atp.Delete:
			added.note(kept, -1)
		}
	}
	return added
}

// Pack writes sorted records into a new copy, and counts them.
func (p *Prepared) Pack(copyID uint64, walk func(func(atp.Entry) error) error) (packed Counts, err error) {
	packer := store.NewPacker(copyID)
	defer packer.Close()
	err = walk(func(e atp.Entry) error {
		kept := p.Keeps(e.Path)
		if packed.note(kept, 1); !kept {
			e.Record = nil
		}
		packer.Add(p.Writes, e)
		if err := pace.Breathe(p.ctx, int(packed.records)); err != nil {
			return err
		}
		return p.spill()
	})
	packer.Flush(p.Writes)
	return packed, err
}

// PackedOps shows a copy that has just been packed as creates. Reading it back is quicker than walking an export on the disk again.
func (p *Prepared) PackedOps(copyID uint64) (Ops, error) {
	return func(fn func(atp.Op) error) error {
		for e, err := range syncx.Ahead(p.shard.View.Records(copyID, "", "", false), func(e atp.Entry) int { return len(e.Path) + len(e.Record) }) {
			if err == nil {
				err = fn(created(e))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, p.storeAhead()
}

// DeleteCopy removes the copy that a change starts from.
func (p *Prepared) DeleteCopy(base *actor.State) error {
	if !base.Damaged {
		return p.Writes.DeleteCopy(p.shard.View, base.Copy)
	}
	p.Writes.DeleteDamagedCopy(base.Copy)
	return nil
}
