package shard

import (
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/change"
)

// Apps returns the shard's versions of the Go apps.
func (l *Leader) Apps() *apps.Registry { return l.apps }

// replay gives a repo's records to the apps that lack them.
// All apps wait for a damaged repo, which must not keep them from being complete.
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
			c := change.Describe(app.Snapshot, did, base)
			c.Since = 0
			err := p.RunApps(base, nil, c, l.changes.StoredOps(base, atp.Create), func(app uint32) bool {
				if !base.HasSeen(app) && base.Damaged {
					skipped = skipped.With(app)
					return false
				}
				return !base.HasSeen(app)
			})
			return func(r *actor.Repo, w actor.World) { r.Replayed(w.LastApp, skipped) }, err
		},
	}
}

// replayOne says why the repo is still to be replayed, or returns "". A parked repo is
// replayed too: a new version may be the cure for the failure of the live one.
func (l *Leader) replayOne(did string) (problem string) {
	w := l.world()
	var due bool
	if _, err := l.call(did, func(r *repo) { r.holds++; due = r.NeedsReplay(w) }); err != nil {
		return err.Error()
	}
	var failure error
	if due {
		failure = l.runBulk(l.ctx, l.replay(did, actor.Backfill))
	}
	_, err := l.call(did, func(r *repo) {
		r.holds--
		r.parkOn(failure)
		if r.NeedsReplay(w) {
			problem = actor.Shorten(fmt.Sprintf("it waits for %s: %v", did, failure))
		}
	})
	if err != nil {
		return err.Error()
	}
	return problem
}
