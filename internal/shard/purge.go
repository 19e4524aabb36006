package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/change"
)

const (
	// eraseEvery spaces the passes over the apps' logs, each of which serves all the purges before it.
	eraseEvery = 10 * time.Second
)

// purge deletes what is held of an account that is gone: its records, its inbox, and
// the apps' private keys, unless those are sealed. Only its revision, status, key and host remain, under a new ID.
func (l *Leader) purge(did string, due func(*actor.State) bool) change.Bulk {
	var erased, untracked bool // as it began
	return change.Bulk{
		DID: did, Class: actor.Repair,
		Settled: true, // The inbox is cleared as the store shows it.
		Check: func(r *actor.Repo, publishing bool) error {
			// Tap says nothing of an untracked account's purge, so that cannot stand for a deletion.
			outdated := erased != (r.Status == actor.Erased) || untracked && r.Loaded() && r.Status != actor.Untracked
			if !due(&r.State) || publishing && outdated {
				return actor.ErrVoid
			}
			erased, untracked = r.Status == actor.Erased, r.Status == actor.Untracked
			return nil
		},
		Build: func(p *change.Prepared, base *actor.State) (change.Update, error) {
			c := change.Describe(app.Purge, did, base)
			c.Root, c.Handle = atp.CID{}, ""
			ops := change.OpsOf(nil) // An erasure is told even if the records went before.
			if base.Loaded() {
				ops = l.changes.StoredOps(base, atp.Delete)
			}
			if told := c; base.NeedsPurge() {
				if erased {
					told.Host = ""
				}
				if err := p.LogChange(told, ops); err != nil {
					return nil, err
				}
			}
			err := p.RunApps(base, nil, c, ops, func(app uint32) bool { return base.Loaded() && base.HasSeen(app) })
			if err == nil {
				err = p.DeleteCopy(base)
			}
			return func(r *actor.Repo, w actor.World) {
				l.fail(p.Writes.ClearInbox(l.view, r.ID))
				r.ClearedInbox()
				p.Writes.Retire(r.ID, r.DID)
				r.Emptied(l.log.NewRepo())
				p.PutSeal(r.ID, w.Now.Add(sealedFor))
				if r.NeedsPurge() {
					r.Purged()
				}
				r.Forget(w, false)
			}, err
		},
	}
}

// clearVoidInbox removes the frames that arrived for an account after it was gone.
func (r *repo) clearVoidInbox() error {
	if !r.InboxIsVoid() {
		return nil
	}
	if err := r.settle(); err != nil {
		return err
	}
	r.ClearedInbox()
	return r.writes().ClearInbox(r.l.view, r.ID)
}
