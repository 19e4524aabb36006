package shard

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// eraseEvery spaces the passes over the apps' logs, each of which serves all the purges before it.
	eraseEvery = 10 * time.Second
	// forgetAtOnce is how many of format 1's purges are completed side by side.
	forgetAtOnce = 64
)

// purge deletes what is held of an account that is gone: its records, its inbox, and
// the apps' private keys. Only its revision, status, key and host remain, under a new ID.
func (l *Leader) purge(did string, due func(*actor.State) bool) bulk {
	return bulk{
		did: did, class: actor.Repair,
		check: func(r *repo, publishing bool) error {
			if !due(&r.State) {
				return actor.ErrVoid
			} else if publishing {
				return r.settle() // The inbox is cleared as the store shows it.
			}
			return nil
		},
		build: func(p *prepared, base *actor.State) (func(*repo, actor.World), error) {
			change := describe(app.Purge, did, base)
			change.Root, change.Handle = atp.CID{}, ""
			if base.Loaded() {
				if err := p.logChange(change, l.storedOps(base, atp.Delete)); err != nil {
					return nil, err
				}
			}
			err := p.runApps(base, nil, change, l.storedOps(base, atp.Delete), func(a *appEntry) bool { return base.Loaded() && base.HasSeen(a.id) })
			if err == nil {
				err = p.deleteCopy(base)
			}
			return func(r *repo, w actor.World) {
				l.fail(p.writes.ClearInbox(l.view, r.ID))
				r.ClearedInbox()
				p.writes.Retire(r.ID)
				r.ID, r.Copy, r.Records, r.Unkept, r.Rows = l.log.newRepo(), 0, 0, 0, 0
				if r.Loaded() {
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

// eraseLogs overwrites the items that the apps logged for purged repos. It must not run beside a trim.
func (l *Leader) eraseLogs() error {
	repos, err := l.view.Retired()
	if len(repos) == 0 || err != nil {
		return err
	}
	w := l.shard.NewWrites()
	next := func() (*store.Writes, error) {
		if w.Len() < aheadBytes {
			return w, nil
		}
		full := w
		w = l.shard.NewWrites()
		return w, l.log.commit(l.ctx, func(e *entry) error { e.Take(full); return nil })
	}
	for _, a := range l.apps.Load().list {
		if err := l.view.EraseItems(l.rowOf(a), repos, next); err != nil {
			return err
		}
	}
	for repo := range repos {
		if _, err := next(); err != nil {
			return err
		}
		w.Erased(repo)
	}
	return l.log.commit(l.ctx, func(e *entry) error { e.Take(w); return nil })
}

// completePurges brings the purges of format 1, which kept the handle, the ID and the private keys, up to today's.
func (l *Leader) completePurges() error {
	var complete bool
	l.log.locked(func(h *store.Header, _ *appSet) { complete = h.PurgesComplete || h.LastRepo == 0 })
	var purges errgroup.Group
	purges.SetLimit(forgetAtOnce)
	purged := func(s *actor.State) bool { return s.Rev != 0 && !s.Loaded() }
	var err error
	if !complete {
		err = l.view.States("", func(did string, s *actor.State) bool {
			if purged(s) {
				purges.Go(func() error { return l.runBulk(l.ctx, l.purge(did, purged)) })
			}
			return l.ctx.Err() == nil
		})
	}
	if err = errors.Join(err, purges.Wait(), l.ctx.Err()); err == nil {
		l.log.note(func(h *store.Header) { h.PurgesComplete = true })
	}
	return err
}
