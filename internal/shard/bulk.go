package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Parts of a large change may be in the log: the next leader must delete them, and make the change again.
var beforePublish = crashpoint.New("change-before-publish")

var errFrozen = errors.New("another large change to the repo is being prepared")

func (l *Leader) runBulk(ctx context.Context, b change.Bulk) error {
	for {
		err := l.tryBulk(ctx, b)
		again := errors.Is(err, apps.ErrVersionStopped) || b.Downloaded && errors.Is(err, errFrozen) && syncx.Sleep(ctx, entry.Every)
		if !again {
			return err
		}
	}
}

func (l *Leader) tryBulk(ctx context.Context, b change.Bulk) error {
	if !b.Light {
		ctx = l.env.Sched.For(ctx, change.SchedClass(b.Class))
	}
	leave := func() {}
	defer func() { leave() }()
	takePlace := func() error {
		if b.Light {
			return nil
		}
		if err := sched.AwaitRoom(ctx, l.log.Strain); err != nil {
			return err
		}
		release, err := sched.Place(ctx)
		if err == nil {
			leave = release
		}
		return err
	}
	// A freeze waits for the log, with the place idle. A repair's commits are waiting anyway, so it freezes first.
	freezeFirst := b.Downloaded && b.Class == actor.Repair
	if !freezeFirst {
		if err := takePlace(); err != nil {
			return err
		}
	}
	base, err := l.freeze(b)
	if err != nil {
		return err
	}

	if b.Urgent {
		sched.Hurry(ctx)
	}
	p := l.changes.Prepare(ctx, &base, true)
	var update change.Update
	failure := func() (err error) {
		if freezeFirst {
			if err = takePlace(); err != nil {
				return err
			}
		}
		if err = sched.Do(ctx, func() (err error) { update, err = b.Build(p, &base); return err }); err != nil {
			return err
		}
		leave()
		return p.Admit()
	}()
	if p.SentAhead() {
		beforePublish.Hit()
	}
	published := false
	_, err = l.call(b.DID, func(r *repo) {
		r.Thaw()
		if failure == nil {
			failure = r.checkBulk(b, true)
		}
		if failure == nil && b.Settled {
			failure = r.settle()
		}
		if failure == nil {
			failure = r.publish(p, func(_ *change.Prepared, w actor.World) { update(&r.Repo, w) })
		}
		published = failure == nil
	})
	if !published {
		p.Abandon()
	}
	if failure != nil {
		failure = failedUnder{failure, base.Status}
	}
	return errors.Join(err, failure)
}

// checkBulk is b.Check. The commits that come while an operator's resync is prepared do not call it off, or a busy repo would never have one.
func (r *repo) checkBulk(b change.Bulk, publishing bool) error {
	if b.Downloaded && (!publishing || !r.Forced) && r.spareInbox() {
		return actor.ErrVoid
	}
	return b.Check(&r.Repo, publishing)
}

// failedUnder is the failure of a large change, with the account's status as it began.
type failedUnder struct {
	error
	status string
}

func (f failedUnder) Unwrap() error { return f.error }

// freeze makes the repo's commits wait, and returns its state once the store shows it.
func (l *Leader) freeze(b change.Bulk) (base actor.State, err error) {
	var refusal error
	t, err := l.call(b.DID, func(r *repo) {
		if r.Frozen {
			refusal = errFrozen
		} else if refusal = r.checkBulk(b, false); refusal == nil {
			r.Freeze()
			r.rewritten, base = nil, r.State
		}
	})
	if err = errors.Join(err, refusal); err != nil || base.Rev == 0 {
		return base, err // A repo that was never loaded has nothing to read.
	}
	return base, l.log.Wait(l.ctx, t)
}

// runTask makes the change for which a repo was marked as tasked.
func (l *Leader) runTask(b change.Bulk) error {
	failure := l.runBulk(l.ctx, b)
	_, err := l.call(b.DID, func(r *repo) {
		r.tasked = false
		r.parkOn(failure)
	})
	return err
}

// runIfDue is one repo's part in a pass. It says why the change is still to be made, or returns "".
func (l *Leader) runIfDue(b change.Bulk, isDue func(*actor.State) bool) (problem string) {
	var due bool
	if _, err := l.call(b.DID, func(r *repo) { r.holds++; due = isDue(&r.State) }); err != nil {
		return err.Error()
	}
	var failure error
	if due {
		failure = l.runBulk(l.ctx, b)
	}
	_, err := l.call(b.DID, func(r *repo) {
		r.holds--
		r.parkOn(failure)
		if isDue(&r.State) {
			problem = actor.Shorten(fmt.Sprintf("it waits for %s: %v", b.DID, failure))
		}
	})
	if err != nil {
		return err.Error()
	}
	return problem
}

// parkOn parks the repo if a bulk change failed for more than a race.
func (r *repo) parkOn(err error) {
	if err != nil && !errors.Is(err, actor.ErrVoid) && !errors.Is(err, errFrozen) {
		r.l.park(&r.Repo, err)
	}
}

// giveWayAs comes before about a millisecond of work that writes to the shard.
func (l *Leader) giveWayAs(ctx context.Context, c sched.Class) error {
	return sched.Yield(l.env.Sched.For(ctx, c), l.log.Strain)
}
