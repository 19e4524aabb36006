package change

import (
	"cmp"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/version"
)

// storable refuses a record that some node of the cluster would misread.
func (p *Prepared) storable(e atp.Entry) error {
	if store.NeedsSeventh(e) && p.shard.Log.Version() < version.Seventh {
		return fmt.Errorf("the record %.80q must be refused, which takes the cluster's version to be raised to %d", e.Path, version.Seventh)
	}
	return nil
}

// CheckCommit is storable for a commit.
func (s *Shard) CheckCommit(c verify.Commit) error {
	if c.HasOptionalFields() && s.Log.Version() < version.Seventh {
		return fmt.Errorf("a commit with optional fields takes the cluster's version to be raised to %d", version.Seventh)
	}
	return nil
}

// asKept leaves out a record of a collection that the copy does not keep.
func (p *Prepared) asKept(e atp.Entry) atp.Entry {
	if !p.Keeps(e.Path) {
		e.Record, e.FirstSeen = nil, 0
	}
	return e
}

// CheckOps must pass the ops that are to go to PutOps, after the apps have had them. It hashes their records
// once more, so that one which an app or bad memory has changed since it was verified gets no sound checksum.
func (p *Prepared) CheckOps(ops []atp.Op) error {
	for i := range ops {
		e := p.asKept(ops[i].Entry())
		if len(e.Record) > 0 && atp.SumCID(e.CID.Codec(), e.Record) != e.CID {
			return fmt.Errorf("the record %.80q has changed in memory since it was verified; an app must not write to an op's bytes", e.Path)
		} else if err := p.storable(e); err != nil {
			return err
		}
	}
	return nil
}

func countRefused(record atp.Record, cid atp.CID) int64 {
	if record.StandsFor(cid) {
		return 1
	}
	return 0
}

// PutOps writes ops as rows on top of a copy. It must follow the last spill. An op must have its FirstSeen, and its old record if that was refused.
func (p *Prepared) PutOps(copyID uint64, ops []atp.Op) (added actor.Counts) {
	p.rows = ops
	for _, op := range ops {
		kept := p.Keeps(op.Path)
		if !kept {
			op.Record, op.FirstSeen = nil, 0
		}
		added.Refused += countRefused(op.Record, op.CID) - countRefused(op.Old, op.Prev)
		p.Writes.PutOp(copyID, op)
		switch op.Action {
		case atp.Create:
			added = added.Plus(1, kept).Seen(1, op.FirstSeen)
		case atp.Delete:
			added = added.Plus(-1, kept).Seen(-1, op.FirstSeen)
		}
	}
	return added
}

// Pack writes sorted records into a new copy, and counts them. Each keeps the time at which its path was first seen in base.
func (p *Prepared) Pack(base *actor.State, copyID uint64, walk func(func(atp.Entry) error) error) (packed actor.Counts, err error) {
	packer := store.NewPacker(copyID)
	defer packer.Close()
	firstSeen, stop := p.shard.View.FirstSeen(base)
	defer stop()
	err = walk(func(e atp.Entry) (err error) {
		if e.FirstSeen, err = firstSeen(e.Path); err != nil {
			return err
		}
		e = p.asKept(e)
		packed = packed.Plus(1, e.Record != nil || p.Keeps(e.Path)).Seen(1, e.FirstSeen)
		packed.Refused += countRefused(e.Record, e.CID)
		if err := p.storable(e); err != nil {
			return err
		}
		packer.Add(p.Writes, e)
		if err := sched.StepAt(p.ctx, int(packed.Records)); err != nil {
			return err
		}
		return p.spill()
	})
	packer.Flush(p.Writes)
	return packed, cmp.Or(err, packer.Err())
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
