package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
)

// commit applies a commit that the actor has accepted.
func (r *repo) commit(v actor.Verdict, arrived time.Time) error {
	if err := r.l.changes.CheckCommit(v.Commit); err != nil {
		return err
	} else if err := r.await(r.barrier); err != nil {
		return err
	}
	defer r.l.env.Stats.Tried.Add(1)
	ops := slices.Clone(v.Ops) // The event outlives its turn.
	r.needID()
	c := change.Describe(app.Commit, r.DID, &r.State)
	c.Rev, c.Root, c.Time = v.Commit.Rev, v.Commit.Data, r.l.changes.Date(v.Commit.Rev)
	r.l.changes.DateCreates(ops, c.Time)
	return r.apply(c, ops, change.Followers(&r.State), func(p *change.Prepared, w actor.World) {
		if !r.Loaded() {
			r.BeganCopy(r.l.log.NewID())
			r.Filtered(p.Filters())
		}
		p.Arrived = arrived
		r.Added(p.PutOps(r.Copy, ops))
		r.Applied(w, v.Commit)
	})
}

// tell gives the apps a new status or identity.
func (r *repo) tell(task actor.Task) {
	kind := app.Status
	if task == actor.TellIdentity {
		kind = app.Identity
	}
	err := r.await(r.barrier)
	if err == nil {
		err = r.apply(change.Describe(kind, r.DID, &r.State), nil, func(app uint32) bool { return r.Loaded() && r.HasSeen(app) },
			func(p *change.Prepared, _ actor.World) {
				r.markSameHandle(kind, p)
				r.ToldNews(task)
				r.Told(p.ActiveOnly())
			})
	}
	if err != nil {
		r.l.park(&r.Repo, err)
	}
}

// logStatus gives consumers a status that an app has failed on. A purge is only a hiding
// until it is made, since the account may yet return with the records that it has.
func (r *repo) logStatus() error {
	if !r.Parked() || !r.TellStatus || r.InLog.HasStatus || r.Frozen || !r.Loaded() {
		return nil
	}
	c := change.Describe(app.Status, r.DID, &r.State)
	if r.NeedsPurge() {
		c.Status, c.Handle, c.Host = actor.Deactivated, "", ""
	}
	return r.apply(c, nil, func(uint32) bool { return false }, func(*change.Prepared, actor.World) { r.InLog.HasStatus = true })
}

// apply runs the apps on the queue, and publishes their writes with what
// update makes of the state.
func (r *repo) apply(c app.Change, ops []atp.Op, wants func(app uint32) bool, update func(*change.Prepared, actor.World)) error {
	r.forgetApplied() // An applied write must not hide a later stage.
	withOld, release, err := r.withOld(ops)
	if err != nil {
		return err
	}
	defer release()
	for {
		p := r.l.changes.Prepare(r.l.ctx, &r.State, false)
		var err error
		if c.Kind != app.Status || !r.InLog.HasStatus {
			err = p.LogChange(c, withOld)
		}
		if err == nil {
			err = p.RunApps(&r.State, &r.pending, c, withOld, wants)
		}
		if err == nil {
			err = p.CheckOps(ops)
		}
		if err == nil {
			err = r.publish(p, update)
		}
		if err != nil {
			p.Abandon()
		}
		if !errors.Is(err, apps.ErrVersionStopped) {
			return err
		}
	}
}

// publish makes a prepared change visible, atomically with the new state. If it
// fails, the repo is as before, and so still keeps its commits if it was being fetched.
func (r *repo) publish(p *change.Prepared, update func(*change.Prepared, actor.World)) error {
	before := r.Repo
	w := r.l.world()
	w.LastApp = p.LastApp()
	update(p, w)
	r.Settle(w)
	r.wrote(p.Rows())
	if err := r.save(p); err != nil {
		r.Repo = before
		return err
	}
	p.Published()
	// Packs, stages and sealed keys are found by seeking, which the pending writes cannot
	// stand in for.
	if p.HasParts() || p.Seals() {
		r.barrier = r.last
	} else if p.HasRuns() {
		r.barrier = r.paceRuns(p)
	}
	return nil
}

// paceRuns returns the barrier after a change that has runs. No change reads those, so it only bounds
// the repo's bytes in the log: a small commit can delete large records, and its runs have them.
func (r *repo) paceRuns(p *change.Prepared) *entry.Ticket {
	const unapplied = change.AheadBytes / entry.PartBytes
	if p.SentAhead() {
		return r.last
	} else if len(r.tickets) >= unapplied {
		return r.tickets[len(r.tickets)-unapplied]
	}
	return r.barrier
}
