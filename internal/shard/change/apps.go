package change

import (
	"errors"
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// RunApps gives the change to each app that wants says is to have it. base is
// the repo before the change, and pending its writes that may not be applied.
func (p *Prepared) RunApps(base *actor.State, pending *store.Pending, change app.Change, ops Ops, wants func(app uint32) bool) error {
	return p.runApps(base, pending, change, func(*apps.Version) Ops { return ops }, wants)
}

// Replay is RunApps for a snapshot of the stored copy. In a build, a version with collections may be given those without the rest being read.
func (p *Prepared) Replay(base *actor.State, change app.Change, build bool, wants func(app uint32) bool) error {
	return p.runApps(base, nil, change, func(a *apps.Version) Ops {
		if build && a.Unchecked() {
			return p.shard.storedIn(base, a.Collections())
		}
		return p.shard.StoredOps(base, atp.Create)
	}, wants)
}

func (p *Prepared) runApps(base *actor.State, pending *store.Pending, change app.Change, opsFor func(*apps.Version) Ops, wants func(app uint32) bool) (err error) {
	s := p.shard
	p.repo = base.ID
	if base.Damaged && (change.Kind == app.Purge || change.Kind == app.Withdraw || change.Kind == app.Snapshot && change.Rev != base.Rev) {
		p.unsure, p.misledBy = true, change.DID
	}
	ahead := &draftAhead{Prepared: p, base: base, pending: pending}
	defer ahead.closeRows()
	draft := layers.NewDraft(s.View.Shard, base.ID, ahead)
	defer draft.Close()
	p.seal = p.newSeal(base, &change)
	seal, endsSeal, err := p.endedSeal(base, change.Kind)
	if err != nil {
		return err
	}
	returns := endsSeal && change.Kind != app.Purge && givesBack(seal, base)
	var failure error // of the engine's own, while an app was running
	if change.Time.IsZero() {
		change.Time = s.Date(change.Rev)
	}
	inline := 0 // bytes of items that are to go into the entry that publishes
	for a := range p.apps.Fed {
		if !wants(a.ID()) {
			continue
		}
		if p.unsure {
			p.misled = append(p.misled, a)
		}
		ahead.blank = base.Rev == 0 || base.Loaded() && a.ID() > base.Apps
		out := apps.Output{To: a}
		out.Items.Repo, out.Items.Withdrawal = base.ID, change.Kind == app.Withdraw
		batch := app.NewBatch(draft, layers.Space{App: a.ID(), Repo: base.ID}, func(item []byte) {
			if failure == nil {
				failure = p.appendItem(&out, item)
			}
		})
		if returns {
			p.giveBack(a, draft, seal)
		}
		own := change
		own.Ops = p.iterate(opsFor(a), a.Collections(), &failure)
		app.Begin(batch, &own)
		err := s.Apps.Apply(p.ctx, a, &own, batch)
		if own := errors.Join(failure, draft.Err()); own != nil {
			return own
		}
		if err = errors.Join(err, app.Failure(batch)); err != nil && p.ctx.Err() != nil {
			return p.ctx.Err()
		} else if err != nil {
			return s.Apps.Failed(a, change.DID, err)
		}
		if inline+len(out.Items.Bytes) > entry.PartBytes {
			if err := p.writeAhead(&out); err != nil {
				return err
			}
		}
		if inline += len(out.Items.Bytes); len(out.Items.Bytes) > 0 || out.Run != 0 {
			p.logs = append(p.logs, out)
		}
	}
	if change.Kind == app.Purge {
		if p.seal == nil {
			draft.Purge()
		}
		for a := range p.apps.Fed {
			p.logs = append(p.logs, apps.Purged(a, base.ID, change.DID))
		}
	}
	if p.stages, err = draft.Finish(!p.paced); endsSeal {
		layers.EndSeal(p.Writes, seal)
	}
	return err
}

var errEnough = errors.New("the app has read enough")

// iterate shows an app the ops of the mirrored collections that it wants. An entry under an invalid path is no record.
func (p *Prepared) iterate(ops Ops, wanted collections.Filter, failure *error) iter.Seq[atp.Op] {
	return func(yield func(atp.Op) bool) {
		n, paths := 0, atp.Paths{}
		err := ops(func(op atp.Op) error {
			shown := (p.now.has(op.Path) || p.was.has(op.Path)) && (len(wanted) == 0 || wanted.Match(op.Collection())) && paths.Valid(op.Path)
			if n++; *failure != nil || shown && !yield(op) {
				return errEnough
			}
			return sched.StepAt(p.ctx, n)
		})
		if err != nil && !errors.Is(err, errEnough) {
			*failure = err
		}
	}
}

func (p *Prepared) appendItem(out *apps.Output, item []byte) error {
	out.Items.Continue()
	if len(out.Items.Bytes) >= entry.PartBytes/2 {
		if err := p.writeAhead(out); err != nil {
			return err
		}
	}
	out.Items.Append(item)
	return nil
}

// writeAhead moves an app's items so far into its run.
func (p *Prepared) writeAhead(out *apps.Output) error {
	if out.Run == 0 {
		out.Run = p.NewRun()
	}
	out.Length += uint64(len(out.Items.Bytes))
	p.Writes.PutRunPart(out.Run, out.Length, out.Items.Bytes)
	out.Items.Bytes = nil
	return p.spill()
}

// Describe starts a change that leaves the repo's revision as it is.
func Describe(kind app.Kind, did string, s *actor.State) app.Change {
	c := app.Change{Kind: kind, DID: did, Rev: s.Rev, Root: s.Root, Active: s.Active(), Status: s.Status, Handle: s.Handle, Host: s.Host}
	if s.Loaded() {
		c.Since = s.Rev
	}
	return c
}

// Followers chooses the apps that get a repo's next change.
func Followers(s *actor.State) func(app uint32) bool {
	return func(app uint32) bool { return !s.Loaded() || s.HasSeen(app) }
}

// LogChange prepares the change's entry in the shard's log. It must come before
// anything is written under other IDs than those from NewID.
func (p *Prepared) LogChange(change app.Change, ops Ops) (err error) {
	var failure error
	change.Ops = p.iterate(ops, nil, &failure)
	if p.Logged, err = changelog.NewDraft(&change, p); failure != nil {
		return failure
	}
	return err
}

// NewRun is part of [changelog.Ahead].
func (p *Prepared) NewRun() uint64 {
	p.runs++
	return p.NewID()
}

// WriteAhead is part of [changelog.Ahead].
func (p *Prepared) WriteAhead(fn func(*store.Writes)) error {
	fn(p.Writes)
	return p.spill()
}
