package shard

import (
	"cmp"
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// drainRows is how many staged rows go into one log entry.
const drainRows = 3000

var (
	// Parts of a large change may be in the log: the next leader must delete
	// them, and make the change again.
	beforePublish = crashpoint.New("change-before-publish")
	// The change is visible with its stage partly in place: the next leader must
	// drain the rest, and nothing twice.
	midDrain = crashpoint.New("change-mid-drain")
)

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
	defer func() { p.drained() }()
	var update func(*repo, actor.World)
	failure := func() (err error) {
		if freezeFirst {
			if err = takeCore(); err != nil {
				return err
			}
		}
		if base.Stage != 0 {
			if err = l.drainStage(ctx, b.did, class); err != nil {
				return err
			}
			base.Stage = 0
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
		if published && p.stage != 0 {
			r.drain = &store.Drain{Stage: p.stage} // It is drained below, at this change's pace.
		}
	})
	if !published {
		p.abandon()
	}
	if err = errors.Join(err, failure); err != nil || p.stage == 0 {
		return err
	}
	return l.drainStage(l.ctx, b.did, class)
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

// adoptStage has a published stage drained if nobody is doing that.
func (r *repo) adoptStage() {
	if r.Stage != 0 && r.drain == nil {
		r.drain = &store.Drain{Stage: r.Stage}
		r.background(func() error { return r.l.drainStage(r.l.ctx, r.DID, actor.Repair) })
	}
}

// drainStage moves a repo's published stage into place. Each step runs on the
// queue, between the repo's commits.
func (l *Leader) drainStage(ctx context.Context, did string, class actor.Class) error {
	var last *ticket
	for more := true; more; {
		release, err := l.admit(ctx, class, drainRows, 0)
		if err != nil {
			return err
		}
		last, err = l.call(did, func(r *repo) {
			l.fail(r.drainSome(drainRows))
			more = r.Stage != 0
		})
		if l.log.when(last, release); err != nil {
			return err
		}
		if more {
			midDrain.Hit()
		}
	}
	return l.log.wait(ctx, last)
}

func (r *repo) drainSome(rows int) error {
	if r.Stage == 0 {
		return nil
	}
	if err := r.l.log.wait(r.l.ctx, r.barrier); err != nil {
		return err
	}
	done, err := r.drain.Next(r.l.view, r.writes(), rows)
	if done && err == nil {
		r.Stage, r.drain = 0, nil
	}
	return err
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
