package shard

import (
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// commit applies a commit that the actor has accepted.
func (r *repo) commit(v actor.Verdict, arrived time.Time) error {
	if err := r.l.log.wait(r.l.ctx, r.barrier); err != nil {
		return err
	}
	r.needID()
	change := describe(app.Commit, r.DID, &r.State)
	change.Rev, change.Root = v.Commit.Rev, v.Commit.Data
	return r.change(change, v.Ops, followers(&r.State), func(p *prepared, w actor.World) {
		if !r.Loaded() {
			r.Copy = r.l.log.newID()
		}
		p.arrived = arrived
		p.putOps(r.Copy, v.Ops).addTo(&r.State)
		r.wrote(v.Ops)
		r.Applied(w, v.Commit)
	})
}

// findOld gives updates and deletes the records that they replace. Each costs about
// as much as a whole commit, and often a disk read.
func (r *repo) findOld(ops []atp.Op) error {
	for i := range ops {
		if op := &ops[i]; op.Action != atp.Create {
			old, err := r.l.view.Record(r.Copy, op.Path, r.pending)
			if err != nil {
				return err
			} else if old.CID != op.Prev {
				return fmt.Errorf("%w: the stored record %s is not the signed one", store.ErrCorrupt, op.Path)
			}
			op.Old = old.Record
		}
	}
	return nil
}

// tell gives the apps a new status or identity.
func (r *repo) tell(task actor.Task) {
	kind, flag := app.Status, &r.TellStatus
	if task == actor.TellIdentity {
		kind, flag = app.Identity, &r.TellIdentity
	}
	err := r.l.log.wait(r.l.ctx, r.barrier)
	if err == nil {
		err = r.change(describe(kind, r.DID, &r.State), nil, func(a *appEntry) bool { return r.HasSeen(a.id) },
			func(*prepared, actor.World) { *flag = false })
	}
	if err != nil {
		r.park(err)
	}
}

// change runs the apps on the queue, and publishes their writes with what
// update makes of the state.
func (r *repo) change(c app.Change, ops []atp.Op, wants func(*appEntry) bool, update func(*prepared, actor.World)) error {
	r.forgetApplied() // An applied write must not hide a later stage.
	for {
		p := r.l.prepare(r.l.ctx, actor.Repair, false)
		err := r.findOld(ops)
		if err == nil {
			err = p.logChange(c, opsOf(ops))
		}
		if err == nil {
			err = p.runApps(&r.State, r.pending, c, opsOf(ops), wants)
		}
		if err == nil {
			err = r.publish(p, update)
		}
		if err != nil {
			p.abandon()
		}
		if !errors.Is(err, errVersionStopped) {
			return err
		}
	}
}

// publish makes a prepared change visible, atomically with the new state. If it
// fails, the repo is as before, and so still keeps its commits if it was being fetched.
func (r *repo) publish(p *prepared, update func(*prepared, actor.World)) error {
	before := r.Repo
	w := r.l.world()
	w.LastApp = p.apps.last
	update(p, w)
	if err := r.save(p); err != nil {
		r.Repo = before
		return err
	}
	r.l.releaseApps(p.apps)
	// Packs and stages are found by seeking, which the pending writes cannot
	// stand in for.
	if len(p.ids) > 0 {
		r.barrier = r.last
	}
	return nil
}
