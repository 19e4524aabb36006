package shard

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/change"
)

// Apps returns the shard's versions of the Go apps.
func (l *Leader) Apps() *apps.Registry { return l.apps }

// replay gives a repo's records to the apps that lack them.
// All apps wait for a damaged repo, which must not keep them from being complete. Those
// that want only active accounts wait for a hidden one in the same way.
//
// A build, whose class is Backfill, leaves those that waited to the repo's own replay. One
// of them may be the live version, whose failure would keep the repo from its successor.
func (l *Leader) replay(did string, class actor.Class) change.Bulk {
	return change.Bulk{
		DID: did, Class: class, Urgent: true,
		Check: func(r *actor.Repo, _ bool) error {
			if !r.Loaded() {
				return actor.ErrVoid
			}
			return nil
		},
		Build: func(p *change.Prepared, base *actor.State) (change.Update, error) {
			var skipped actor.AppSet
			activeOnly := p.ActiveOnly()
			c := change.Describe(app.Snapshot, did, base)
			c.Since = 0
			err := p.Replay(base, c, class == actor.Backfill, func(app uint32) bool {
				waits := base.Damaged || !base.Active() && activeOnly.Has(app) || class == actor.Backfill && base.Skipped.Has(app)
				if !base.HasSeen(app) && waits {
					skipped = skipped.With(app)
					return false
				}
				return !base.HasSeen(app)
			})
			if skipped != "" && (base.Damaged || class == actor.Backfill && base.Skipped.Has(actor.ForRepair)) {
				skipped = skipped.With(actor.ForRepair)
			}
			return func(r *actor.Repo, w actor.World) { r.Replayed(w.LastApp, skipped) }, err
		},
	}
}

// replayOne says why the repo is still to be replayed, or returns "". A parked repo is
// replayed too: a new version may be the cure for the failure of the live one.
func (l *Leader) replayOne(did string) (problem string) {
	w := l.world()
	return l.runIfDue(l.replay(did, actor.Backfill), func(s *actor.State) bool { return s.NeedsReplay(w) })
}

// withdraw takes a hidden account's records from the apps that want only active ones.
func (l *Leader) withdraw(did string) change.Bulk {
	return change.Bulk{
		DID: did, Class: actor.Repair,
		Check: func(r *actor.Repo, _ bool) error {
			if !r.NeedsWithdrawal() {
				return actor.ErrVoid
			}
			return nil
		},
		Build: func(p *change.Prepared, base *actor.State) (change.Update, error) {
			activeOnly := p.ActiveOnly()
			err := p.RunApps(base, nil, change.Describe(app.Withdraw, did, base), l.changes.StoredOps(base, atp.Delete), func(app uint32) bool {
				return activeOnly.Has(app) && base.HasSeen(app)
			})
			return func(r *actor.Repo, _ actor.World) { r.Withdrawn(activeOnly) }, err
		},
	}
}
