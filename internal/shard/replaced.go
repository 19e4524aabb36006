package shard

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/store"
)

// A commit's size says nothing of the records that it replaces: 30 KB can delete 200 MB. So those have a budget of their own.
const (
	// A commit may replace freeOldBytes without a charge, since the stream's window bounds as much again.
	freeOldBytes = 8 << 10
	// Past heldOldBytes, the records are not held together, but read again for the log and for each app.
	heldOldBytes = 256 << 10
	// allOldBytes is the budget of a node. Each byte has a few copies on its way through the log.
	allOldBytes = 32 << 20
	// oldReaders may be finding out at once how much they replace.
	oldReaders = 64
)

// replacedBudget is shared by a node's shards.
type replacedBudget struct {
	once           sync.Once
	readers, bytes *semaphore.Weighted
}

func (b *replacedBudget) ready() *replacedBudget {
	b.once.Do(func() {
		b.readers = semaphore.NewWeighted(oldReaders)
		b.bytes = semaphore.NewWeighted(max(memory.Share(allOldBytes, 64), change.AheadBytes))
	})
	return b
}

// withOld gives updates and deletes the records that they replace, and leaves their FirstSeen in ops. Call release once the change is published or has failed.
func (r *repo) withOld(ops []atp.Op) (_ change.Ops, release func(), _ error) {
	if !slices.ContainsFunc(ops, func(op atp.Op) bool { return op.Action != atp.Create }) {
		return change.OpsOf(ops), func() {}, nil
	}
	budget := r.l.env.replaced.ready()
	if err := budget.readers.Acquire(r.l.ctx, 1); err != nil {
		return nil, nil, err
	}
	held, cost, err := r.holdOld(ops)
	budget.readers.Release(1)
	if cost <= freeOldBytes || err != nil {
		return change.OpsOf(ops), func() {}, err
	}
	release = func() { r.l.log.AfterAll(func() { budget.bytes.Release(cost) }) }
	if held && budget.bytes.TryAcquire(cost) {
		return change.OpsOf(ops), release, nil
	}
	dropOld(ops)
	r.worker.StepAside()
	return r.readingOld(ops), release, budget.bytes.Acquire(r.l.ctx, cost)
}

// holdOld gives the ops what they replace, and returns what the commit costs. It holds no old records if they are too large.
func (r *repo) holdOld(ops []atp.Op) (held bool, cost int64, _ error) {
	held = true
	for i := range ops {
		if err := r.findOld(&ops[i]); err != nil {
			return false, 0, err
		} else if cost += int64(len(ops[i].Old)); cost > heldOldBytes && i < len(ops)-1 || !held {
			held, cost = false, change.AheadBytes
			dropOld(ops[:i+1])
		}
	}
	return held, cost, nil
}

// dropOld leaves the stand-ins of refused records, which are empty, so that those can be counted.
func dropOld(ops []atp.Op) {
	for i := range ops {
		if len(ops[i].Old) > 0 {
			ops[i].Old = nil
		}
	}
}

// readingOld holds one old record at a time.
func (r *repo) readingOld(ops []atp.Op) change.Ops {
	return func(fn func(atp.Op) error) error {
		return change.OpsOf(ops)(func(op atp.Op) error {
			if err := r.findOld(&op); err != nil {
				return err
			}
			return fn(op)
		})
	}
}

// findOld costs about as much as a whole commit, and often a disk read.
func (r *repo) findOld(op *atp.Op) error {
	if op.Action == atp.Create {
		return nil
	}
	old, err := r.l.view.Signed(r.Copy, op.Path, op.Prev, &r.pending)
	if op.Old, op.FirstSeen = old.Record, old.FirstSeen; err == nil && old.CID != op.Prev {
		return fmt.Errorf("%w: the stored record %s is not the signed one", store.ErrCorrupt, op.Path)
	}
	return err
}
