package shard

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A difference within these limits is written as rows on top of the held copy,
// like a commit. A larger one gets a new copy.
const smallOps, smallBytes = 2000, 512 << 10

var errLarge = errors.New("the difference is large")

// snapshot brings a repo to a commit in an export, as one change. The tree is
// verified in full before any app sees a record of it.
func (j *job) snapshot(x *verify.Export, c verify.Commit) bulk {
	l := j.l
	var admitted verify.Key
	return bulk{
		did: j.did, class: j.class, downloaded: true,
		check: func(r *repo, publishing bool) error {
			switch w := l.world(); {
			case !publishing:
				admitted = r.Key
				return r.Admit(w, j.attempt, c)
			case r.Void(j.attempt):
				return actor.ErrVoid
			case r.Key != admitted || !r.HasKey(w):
				return r.Signed(w, c) // The key may have been retired meanwhile.
			}
			return nil
		},
		build: func(p *prepared, base *actor.State) (func(*repo, actor.World), error) {
			ops := l.difference(p.ctx, base, x, c.Data)
			copyID, fresh := base.Copy, false
			var packed counts
			var small []atp.Op
			err := errLarge
			if base.Loaded() && !base.Damaged {
				small, err = collect(ops)
			}
			if err == nil {
				ops = opsOf(small)
			} else if errors.Is(err, errLarge) {
				copyID, fresh = p.newID(), true
				packed, err = p.pack(copyID, func(fn func(atp.Entry) error) error { return x.Walk(c.Data, fn) })
			}
			if err == nil && !base.Loaded() && !x.InMemory() {
				ops, err = p.packedOps(copyID)
			}
			if err != nil {
				return nil, err
			}
			change := describe(app.Snapshot, j.did, base)
			change.Rev, change.Root = c.Rev, c.Data
			if err := p.logChange(change, ops); err != nil {
				return nil, err
			}
			if err := p.runApps(base, nil, change, ops, followers(base)); err != nil {
				return nil, err
			}
			added := p.putOps(copyID, small)
			if base.Loaded() && copyID != base.Copy {
				err = p.deleteCopy(base)
			}
			return func(r *repo, w actor.World) {
				if fresh {
					packed.setCopy(&r.State, copyID)
				}
				added.addTo(&r.State)
				j.first, j.records = r.Rev == 0, r.Records
				r.wrote(small)
				r.Fetched(w, j.attempt, c)
				r.TellIdentity = r.TellIdentity || r.Handle != base.Handle || r.Key != base.Key // It changed meanwhile.
				r.EndFetch()
			}, err
		},
	}
}

// pack writes sorted records into a new copy, and counts them.
func (p *prepared) pack(copyID uint64, walk func(func(atp.Entry) error) error) (packed counts, err error) {
	packer := store.NewPacker(copyID)
	defer packer.Close()
	err = walk(func(e atp.Entry) error {
		packed.note(p.l.keeps(e.Path), 1)
		e.Record = p.l.kept(e.Path, e.Record)
		packer.Add(p.writes, e)
		if err := breathe(p.ctx, int(packed.records)); err != nil {
			return err
		}
		return p.spill()
	})
	packer.Flush(p.writes)
	return packed, err
}

// packedOps shows a copy that has just been packed as creates. Reading it back is quicker than walking an export on the disk again.
func (p *prepared) packedOps(copyID uint64) (opSource, error) {
	return func(fn func(atp.Op) error) error {
		for e, err := range syncx.Ahead(p.l.view.Records(copyID, "", "", false), func(e atp.Entry) int { return len(e.Path) + len(e.Record) }) {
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

// collect returns a source's ops if they are few, and errLarge if not.
func collect(source opSource) (ops []atp.Op, err error) {
	size := 0
	err = source(func(op atp.Op) error {
		if size += len(op.Record) + len(op.Old); len(ops) == smallOps || size > smallBytes {
			return errLarge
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

// difference compares the held copy, if any, with a tree in an export.
func (l *Leader) difference(ctx context.Context, base *actor.State, x *verify.Export, root atp.CID) opSource {
	if !base.Loaded() {
		return func(fn func(atp.Op) error) error {
			return x.Walk(root, func(e atp.Entry) error { return fn(created(e)) })
		}
	}
	return func(fn func(atp.Op) error) error {
		return diff(ctx, l.held(base), func(fn func(atp.Entry) error) error { return x.Walk(root, fn) }, fn)
	}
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
		if err := breathe(ctx, seen); err != nil {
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
		return fn(atp.Op{Action: atp.Update, Path: e.Path, CID: e.CID, Record: e.Record, Prev: was.CID, Old: was.Record})
	})
	if walked != nil {
		return walked
	}
	return deleteWhile(func() bool { return true })
}

func created(e atp.Entry) atp.Op {
	return atp.Op{Action: atp.Create, Path: e.Path, CID: e.CID, Record: e.Record}
}

func deleted(e atp.Entry) atp.Op {
	return atp.Op{Action: atp.Delete, Path: e.Path, Prev: e.CID, Old: e.Record}
}
