package change

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Ops passes a change's ops to fn, in path order, as often as it is called.
type Ops func(fn func(atp.Op) error) error

// OpsOf passes on ops that are in memory.
func OpsOf(ops []atp.Op) Ops {
	return func(fn func(atp.Op) error) error {
		for _, op := range ops {
			if err := fn(op); err != nil {
				return err
			}
		}
		return nil
	}
}

// A difference within these limits is written as rows on top of the held copy,
// like a commit. A larger one gets a new copy.
const smallOps, smallBytes = 2000, 512 << 10

// ErrLarge means that a difference is past those limits.
var ErrLarge = errors.New("the difference is large")

// Collect returns a source's ops if they are few, and ErrLarge if not.
func Collect(source Ops) (ops []atp.Op, err error) {
	size := 0
	err = source(func(op atp.Op) error {
		if size += len(op.Record) + len(op.Old); len(ops) == smallOps || size > smallBytes {
			return ErrLarge
		}
		op.Record, op.Old = bytes.Clone(op.Record), bytes.Clone(op.Old)
		ops = append(ops, op)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return ops, nil
}

// Difference compares the held copy, if any, with a tree in an export. If the change gives
// the copy other filters, the ops are only those between the records that it had and will have.
func (p *Prepared) Difference(base *actor.State, x *verify.Export, root atp.CID) Ops {
	if !base.Loaded() {
		return func(fn func(atp.Op) error) error {
			return x.Walk(root, func(e atp.Entry) error { return fn(created(e)) })
		}
	}
	var was, now kept
	if base.Filters != p.after {
		was, now = p.was, p.now
	}
	from := func(yield func(atp.Entry, error) bool) {
		for e, err := range p.shard.held(base) {
			if (err != nil || was.has(e.Path)) && !yield(e, err) {
				return
			}
		}
	}
	to := func(fn func(atp.Entry) error) error {
		return x.Walk(root, func(e atp.Entry) error {
			if !now.has(e.Path) {
				return nil
			}
			return fn(e)
		})
	}
	return func(fn func(atp.Op) error) error { return diff(p.ctx, from, to, fn) }
}

// diff passes to fn the ops that turn one sorted run of records into another.
func diff(ctx context.Context, from iter.Seq2[atp.Entry, error], to func(func(atp.Entry) error) error, fn func(atp.Op) error) error {
	next, stop := iter.Pull2(from)
	defer stop()
	old, err, more := next()
	deleteWhile := func(while func() bool) error {
		for ; more && err == nil && while(); old, err, more = next() {
			if err := fn(deleted(old)); err != nil {
				return err
			}
		}
		return err
	}
	seen := 0
	walked := to(func(e atp.Entry) error {
		seen++
		if err := sched.StepAt(ctx, seen); err != nil {
			return err
		}
		if err := deleteWhile(func() bool { return old.Path < e.Path }); err != nil {
			return err
		}
		if !more || old.Path != e.Path {
			return fn(created(e))
		}
		was := old
		if old, err, more = next(); was.CID == e.CID {
			return nil
		}
		return fn(atp.Op{Action: atp.Update, Path: e.Path, CID: e.CID, Record: e.Record, Prev: was.CID, Old: was.Record, FirstSeen: was.FirstSeen, Odd: e.Odd, OddPrev: was.Odd})
	})
	if walked != nil {
		return walked
	}
	return deleteWhile(func() bool { return true })
}

func created(e atp.Entry) atp.Op {
	return atp.Op{Action: atp.Create, Path: e.Path, CID: e.CID, Record: e.Record, FirstSeen: e.FirstSeen, Odd: e.Odd}
}

func deleted(e atp.Entry) atp.Op {
	return atp.Op{Action: atp.Delete, Path: e.Path, Prev: e.CID, Old: e.Record, FirstSeen: e.FirstSeen, OddPrev: e.Odd}
}

// held reads the whole copy that a change starts from. A damaged one gets here
// only when nothing better is to be had: its account is gone, or the operator
// has accepted the loss.
func (s *Shard) held(base *actor.State) iter.Seq2[atp.Entry, error] {
	if base.Damaged {
		return s.View.Salvage(base.Copy)
	} else if base.Records >= store.ReadAheadRecords {
		return syncx.Ahead(s.View.Checked(base), func(e atp.Entry) int { return len(e.Path) + len(e.Record) })
	}
	return s.View.Checked(base)
}

// StoredOps shows a whole copy as creates or as deletes.
func (s *Shard) StoredOps(base *actor.State, action atp.Action) Ops {
	return func(fn func(atp.Op) error) error {
		for e, err := range s.held(base) {
			if err == nil && action == atp.Create {
				err = fn(created(e))
			} else if err == nil {
				err = fn(deleted(e))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// storedIn shows a copy's records of some collections as creates. It reads no other packs, so only checksums vouch for them.
func (s *Shard) storedIn(base *actor.State, wanted collections.Filter) Ops {
	return func(fn func(atp.Op) error) error {
		for _, paths := range wanted.Ranges("") {
			for e, err := range s.View.Records(base.Copy, paths.Lo, paths.Hi, false) {
				if err == nil {
					err = fn(created(e))
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	}
}
