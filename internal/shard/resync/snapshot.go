package resync

import (
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/verify"
)

// snapshot brings a repo to a commit in an export, as one change. The tree is
// verified in full before any app sees a record of it.
func (j *Job) snapshot(x *verify.Export, head verify.Commit) change.Bulk {
	s := j.shard
	var admitted verify.Key
	var keysSince actor.Time
	return change.Bulk{
		DID: j.did, Class: j.class, Downloaded: true, Urgent: j.state.Loaded(), Light: j.light,
		Check: func(r *actor.Repo, publishing bool) error {
			w := s.World()
			if publishing {
				w.KeysSince = min(w.KeysSince, keysSince) // The export was signed before it was admitted.
			}
			switch {
			case !publishing:
				admitted, keysSince = r.Key, w.KeysSince
				r.Resigned(w, head)
				return r.Admit(w, j.attempt, head)
			case r.Void(j.attempt):
				return actor.ErrVoid
			case r.Key != admitted || !r.HasKey(w):
				return r.Signed(w, head) // The key may have been retired meanwhile.
			}
			return nil
		},
		Build: func(p *change.Prepared, base *actor.State) (change.Update, error) {
			p.KeepWanted()
			ops := p.Difference(base, x, head.Data)
			copyID, fresh := base.Copy, false
			var packed actor.Counts
			var small []atp.Op
			err := change.ErrLarge
			if base.Loaded() && !base.Damaged && base.Filters == p.Filters() {
				small, err = change.Collect(ops)
			}
			if err == nil {
				ops = change.OpsOf(small)
			} else if errors.Is(err, change.ErrLarge) {
				if err := j.claimCopy(x); err != nil {
					return nil, err
				}
				copyID, fresh = p.NewID(), true
				packed, err = p.Pack(base, copyID, func(fn func(atp.Entry) error) error { return x.Walk(head.Data, fn) })
			}
			if err == nil && !base.Loaded() && !x.InMemory() {
				ops, err = p.PackedOps(copyID)
			}
			if err != nil {
				return nil, err
			}
			c := change.Describe(app.Snapshot, j.did, base)
			c.Rev, c.Root = head.Rev, head.Data
			c.Active, c.Status = true, "" // A disavowed copy is hidden until this very change.
			if err := p.LogChange(c, ops); err != nil {
				return nil, err
			}
			if err := p.RunApps(base, nil, c, ops, change.Followers(base)); err != nil {
				return nil, err
			}
			if err := p.CheckOps(small); err != nil {
				return nil, err
			}
			added := p.PutOps(copyID, small)
			if base.Loaded() && copyID != base.Copy {
				err = p.DeleteCopy(base)
			}
			return func(r *actor.Repo, w actor.World) {
				if fresh {
					r.Packed(copyID, packed)
				}
				r.Added(added)
				r.Filtered(p.Filters())
				j.first, j.records = r.Rev == 0, r.Records
				r.Fetched(w, j.attempt, head)
				r.ToldIdentityOf(base)
				r.EndFetch()
			}, err
		},
	}
}
