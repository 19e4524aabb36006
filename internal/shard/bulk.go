package shard

import (
	"cmp"
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Parts of a large change may be in the log: the next leader must delete them, and make the change again.
var beforePublish = crashpoint.New("change-before-publish")

var errFrozen = errors.New("another large change to the repo is being prepared")

// bulk is a change that is prepared beside the repo's queue. The caller holds
// the repo in memory.
type bulk struct {
	did   string
	class actor.Class
	// urgent ends the yielding once the repo is frozen, since its commits wait.
	urgent bool
	// downloaded waits for another large change to end, since failing would cost a request and a backoff.
	downloaded bool
	// patience, if set, ends when the change has been waiting for its turn too long.
	patience context.Context
	// check runs on the queue, before the repo is frozen and again before the
	// change is published. An error calls the change off.
	check func(r *repo, publishing bool) error
	// build prepares the change on top of base, and returns what it does to the state.
	build func(p *prepared, base *actor.State) (func(r *repo, w actor.World), error)
}

func (l *Leader) runBulk(ctx context.Context, b bulk) error {
	for {
		err := l.tryBulk(ctx, b)
		again := errors.Is(err, errVersionStopped) || b.downloaded && errors.Is(err, errFrozen) && syncx.Sleep(ctx, entryEvery)
		if !again {
			return err
		}
	}
}

func (l *Leader) tryBulk(ctx context.Context, b bulk) error {
	releaseCore := func() {}
	defer func() { releaseCore() }()
	takeCore := func() error {
		release, err := l.env.Pacer.begin(ctx, cmp.Or(b.patience, ctx), b.class, l.strain)
		if err == nil {
			releaseCore = release
		}
		return err
	}
	// A freeze waits for the log, with the core idle. A repair's commits are waiting anyway, so it freezes first.
	freezeFirst := b.downloaded && b.class == actor.Repair
	if !freezeFirst {
		if err := takeCore(); err != nil {
			return err
		}
	}
	base, err := l.freeze(b)
	if err != nil {
		return err
	}

	class := b.class
	if b.urgent {
		class = actor.Repair
	}
	p := l.prepare(ctx, class, true)
	var update func(*repo, actor.World)
	failure := func() (err error) {
		if freezeFirst {
			if err = takeCore(); err != nil {
				return err
			}
		}
		if update, err = b.build(p, &base); err != nil {
			return err
		}
		releaseCore()
		release, err := l.admit(ctx, class, p.writes.Rows(), p.writes.Len())
		if err == nil {
			p.release = append(p.release, release)
		}
		return err
	}()
	if p.marked > 0 {
		beforePublish.Hit()
	}
	published := false
	_, err = l.call(b.did, func(r *repo) {
		r.Frozen = false
		if failure == nil {
			failure = b.check(r, true)
		}
		if failure == nil {
			failure = r.publish(p, func(_ *prepared, w actor.World) { update(r, w) })
		}
		published = failure == nil
	})
	if !published {
		p.abandon()
	}
	return errors.Join(err, failure)
}

// freeze makes the repo's commits wait, and returns its state once the store shows it.
func (l *Leader) freeze(b bulk) (base actor.State, err error) {
	var refusal error
	t, err := l.call(b.did, func(r *repo) {
		if r.Frozen {
			refusal = errFrozen
		} else if refusal = b.check(r, false); refusal == nil {
			r.Frozen, r.rewritten, base = true, nil, r.State
		}
	})
	if err = errors.Join(err, refusal); err != nil || base.Rev == 0 {
		return base, err // A repo that was never loaded has nothing to read.
	}
	return base, l.log.wait(l.ctx, t)
}

// startBulk begins the purge or replay that the state calls for.
func (r *repo) startBulk(task actor.Task) {
	if r.tasked {
		return
	}
	l := r.l
	b := l.replay(r.DID, actor.Repair)
	if task == actor.Purge {
		b = l.purge(r.DID, (*actor.State).NeedsPurge)
	}
	r.tasked = true
	r.background(func() error {
		failure := l.runBulk(l.ctx, b)
		_, err := l.call(r.DID, func(r *repo) {
			r.tasked = false
			r.parkOn(failure)
		})
		return err
	})
}

// parkOn parks the repo if a bulk change failed for more than a race.
func (r *repo) parkOn(err error) {
	if err != nil && !errors.Is(err, actor.ErrVoid) && !errors.Is(err, errFrozen) {
		r.park(err)
	}
}

// replay gives a repo's records to the apps that lack them.
// All apps wait for a damaged repo, which must not keep them from being complete.
func (l *Leader) replay(did string, class actor.Class) bulk {
	return bulk{
		did: did, class: class, urgent: true,
		check: func(r *repo, _ bool) error {
			if !r.Loaded() {
				return actor.ErrVoid
			}
			return nil
		},
		build: func(p *prepared, base *actor.State) (func(*repo, actor.World), error) {
			var skipped actor.AppSet
			change := describe(app.Snapshot, did, base)
			change.Since = 0
			err := p.runApps(base, nil, change, l.storedOps(base, atp.Create), func(a *appEntry) bool {
				if !base.HasSeen(a.id) && base.Damaged {
					skipped = skipped.With(a.id)
					return false
				}
				return !base.HasSeen(a.id)
			})
			return func(r *repo, w actor.World) { r.Replayed(w.LastApp, skipped) }, err
		},
	}
}

// storedOps shows a whole copy as creates or as deletes.
func (l *Leader) storedOps(base *actor.State, action atp.Action) opSource {
	return func(fn func(atp.Op) error) error {
		for e, err := range l.held(base) {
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
