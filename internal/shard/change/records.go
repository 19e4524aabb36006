package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/pace"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// PutOps writes ops as rows on top of a copy. It must follow the last spill.
func (p *Prepared) PutOps(copyID uint64, ops []atp.Op) (added actor.Counts) {
	p.rows = ops
	clusterVersion := p.shard.Log.Version()
	for _, op := range ops {
		kept := p.Keeps(op.Path)
		if !kept {
			op.Record = nil
		}
		p.Writes.PutOp(copyID, op, clusterVersion)
		switch op.Action {
		case atp.Create:
			added = added.Plus(1, kept)
		case atp.Delete:
			added = added.Plus(-1, kept)
		}
	}
	return added
}

// Pack writes sorted records into a new copy, and counts them.
func (p *Prepared) Pack(copyID uint64, walk func(func(atp.Entry) error) error) (packed actor.Counts, err error) {
	packer := store.NewPacker(copyID, p.shard.Log.Version())
	defer packer.Close()
	err = walk(func(e atp.Entry) error {
		kept := p.Keeps(e.Path)
		packed = packed.Plus(1, kept)
		if !kept {
			e.Record = nil
		}
		packer.Add(p.Writes, e)
		if err := pace.Breathe(p.ctx, int(packed.Records)); err != nil {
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
