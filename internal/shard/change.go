package shard

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

// aheadBytes is how much of a large change goes into the log at a time.
const aheadBytes = 256 << 10

// opSource passes a change's ops to fn, in path order, as often as it is called.
type opSource func(fn func(atp.Op) error) error

// prepared is a change on its way to publication. Whatever would make it too
// large for one log entry is written ahead, under IDs that no reader knows.
type prepared struct {
	l     *Leader
	ctx   context.Context
	class actor.Class
	paced bool // false on a repo's queue, which must not wait for backfill
	apps  *appSet

	writes  *store.Writes
	logged  *changelog.Draft // nil if consumers are not to hear of it
	logs    []logOutput
	repo    uint32 // whose rows these are
	stages  []store.Layer
	arrived time.Time // of the frame, for a live commit
	release []func()  // once it is applied or abandoned

	ids    []uint64
	marked int     // so many of ids have an intent row
	ahead  *ticket // of the last write ahead
}

// logOutput is what one app appended: a run of the given length, then items.
type logOutput struct {
	app         *appEntry
	run, length uint64
	items       store.Items
}

// prepare begins a change, which must be published or abandoned.
func (l *Leader) prepare(ctx context.Context, class actor.Class, paced bool) *prepared {
	return &prepared{l: l, ctx: ctx, class: class, paced: paced, apps: l.useApps(), writes: l.shard.NewWrites()}
}

// newID names a copy, a stage or a run.
func (p *prepared) newID() uint64 {
	p.ids = append(p.ids, p.l.log.newID())
	return p.ids[len(p.ids)-1]
}

// spill sends the writes ahead if there are enough of them. Until the last
// call, they must all be under IDs from newID.
func (p *prepared) spill() error {
	if p.writes.Len() < aheadBytes {
		return nil
	}
	return p.sendAhead()
}

// storeAhead returns once the store shows all the writes so far.
func (p *prepared) storeAhead() error {
	if err := p.sendAhead(); err != nil {
		return err
	}
	return p.l.log.wait(p.ctx, p.ahead)
}

func (p *prepared) sendAhead() (err error) {
	release := func() {}
	if p.paced {
		if release, err = p.l.admit(p.ctx, p.class, p.writes.Rows(), p.writes.Len()); err != nil {
			return err
		}
	}
	for ; p.marked < len(p.ids); p.marked++ {
		p.writes.Intend(p.ids[p.marked])
	}
	p.ahead, err = p.l.log.write(p.writes, release)
	p.writes = p.l.shard.NewWrites().Reserve(aheadBytes + aheadBytes/4)
	return err
}

// abandon deletes what was written ahead.
func (p *prepared) abandon() {
	run(p.release)
	p.l.releaseApps(p.apps)
	if l := p.l; p.marked > 0 {
		l.spawn(func() error {
			if err := l.log.wait(l.ctx, p.ahead); err != nil {
				return err
			}
			return l.abandon(p.ids[:p.marked])
		})
	}
}

// appendTo publishes the change.
func (p *prepared) appendTo(e *entry, s *actor.State) {
	stack, now := p.l.log.stack, actor.At(time.Now())
	stack.Add(e.Writes, p.writes, p.repo, now)
	stack.Publish(e.Writes, p.stages, now)
	for _, id := range p.ids[:p.marked] {
		e.Fulfil(id)
	}
	if p.logged != nil {
		p.logged.Append(e.update(), &s.InLog)
	}
	for _, out := range p.logs {
		out.app.append(e, out)
	}
	if !p.arrived.IsZero() {
		e.arrivals = append(e.arrivals, p.arrived)
	}
	e.finally = append(e.finally, p.release...)
}

// runApps gives the change to each app that wants says is to have it. base is
// the repo before the change, and pending its writes that may not be applied.
func (p *prepared) runApps(base *actor.State, pending store.Pending, change app.Change, ops opSource, wants func(*appEntry) bool) (err error) {
	l := p.l
	p.repo = base.ID
	draft := store.NewDraft(l.shard, base.ID, &draftAhead{prepared: p, base: base, pending: pending})
	defer draft.Close()
	var failure error // of the engine's own, while an app was running
	change.Ops = p.iterate(ops, &failure)
	inline := 0 // bytes of items that are to go into the entry that publishes
	for _, a := range p.apps.list {
		if a.lapsed.Load() || !wants(a) {
			continue
		}
		out := logOutput{app: a}
		out.items.Repo = base.ID
		batch := app.NewBatch(draft, store.Space{App: a.id, Repo: base.ID}, func(item []byte) {
			if failure == nil {
				failure = p.appendItem(&out, item)
			}
		})
		own := change
		end := app.Begin(batch, change.Kind)
		err := p.call(a, &own, batch)
		end()
		if own := errors.Join(failure, draft.Err()); own != nil {
			return own
		}
		if err = errors.Join(err, app.Failure(batch)); err != nil && p.ctx.Err() != nil {
			return p.ctx.Err()
		} else if err != nil {
			return l.appFailed(a, change.DID, err)
		}
		if inline+len(out.items.Bytes) > aheadBytes {
			if err := p.writeAhead(&out); err != nil {
				return err
			}
		}
		if inline += len(out.items.Bytes); len(out.items.Bytes) > 0 || out.run != 0 {
			p.logs = append(p.logs, out)
		}
	}
	if change.Kind == app.Purge {
		draft.Purge()
	}
	p.stages, err = draft.Finish(!p.paced)
	return err
}

// appError is a failure of an app, as against one of the engine.
type appError struct {
	app string
	err error
}

func (e *appError) Error() string { return fmt.Sprintf("app %s: %v", e.app, e.err) }

func (p *prepared) call(a *appEntry, c *app.Change, b *app.Batch) (err error) {
	defer func() {
		if v := recover(); v != nil {
			err = fmt.Errorf("panic: %v", v)
			a.stacks.Do(func() {
				p.l.logger.Error("an app panicked", "app", a.name, "did", c.DID, "panic", v, "stack", string(debug.Stack()))
			})
		}
	}()
	return a.handler.Apply(p.ctx, c, b)
}

var errEnough = errors.New("the app has read enough")

// iterate shows an app the ops of the mirrored collections.
func (p *prepared) iterate(ops opSource, failure *error) iter.Seq[atp.Op] {
	filter := p.l.env.Collections
	return func(yield func(atp.Op) bool) {
		n := 0
		err := ops(func(op atp.Op) error {
			if n++; *failure != nil || (len(filter) == 0 || filter.Match(op.Collection())) && !yield(op) {
				return errEnough
			}
			return breathe(p.ctx, n)
		})
		if err != nil && !errors.Is(err, errEnough) {
			*failure = err
		}
	}
}

func (p *prepared) appendItem(out *logOutput, item []byte) error {
	out.items.Continue()
	if len(out.items.Bytes) >= aheadBytes/2 {
		if err := p.writeAhead(out); err != nil {
			return err
		}
	}
	out.items.Append(item)
	return nil
}

// writeAhead moves an app's items so far into its run.
func (p *prepared) writeAhead(out *logOutput) error {
	if out.run == 0 {
		out.run = p.newID()
	}
	out.length += uint64(len(out.items.Bytes))
	p.writes.PutRunPart(out.run, out.length, out.items.Bytes)
	out.items.Bytes = nil
	return p.spill()
}

// putOps writes ops as rows on top of a copy. It must follow the last spill.
func (p *prepared) putOps(copyID uint64, ops []atp.Op) (added counts) {
	for _, op := range ops {
		op.Record = p.l.kept(op.Path, op.Record)
		p.writes.PutOp(copyID, op)
		switch op.Action {
		case atp.Create:
			added.note(p.l.keeps(op.Path), 1)
		case atp.Delete:
			added.note(p.l.keeps(op.Path), -1)
		}
	}
	return added
}

// kept returns nil for a record of a collection that is not mirrored.
func (l *Leader) kept(path string, record atp.Record) atp.Record {
	if !l.keeps(path) {
		return nil
	}
	return record
}

func opsOf(ops []atp.Op) opSource {
	return func(fn func(atp.Op) error) error {
		for _, op := range ops {
			if err := fn(op); err != nil {
				return err
			}
		}
		return nil
	}
}

// describe starts a change that leaves the repo's revision as it is.
func describe(kind app.Kind, did string, s *actor.State) app.Change {
	c := app.Change{Kind: kind, DID: did, Rev: s.Rev, Root: s.Root, Active: s.Active(), Status: s.Status, Handle: s.Handle, Host: s.Host}
	if s.Loaded() {
		c.Since = s.Rev
	}
	return c
}

// followers chooses the apps that get a repo's next change.
func followers(s *actor.State) func(*appEntry) bool {
	return func(a *appEntry) bool { return !s.Loaded() || s.HasSeen(a.id) }
}
