// Package change prepares one change to a repo: its records, the apps' rows and its entry in
// the change log. The repo's queue then publishes all of it in one write, or abandons it.
package change

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// usualBytes holds the writes of most commits.
const usualBytes = 512

// AheadBytes is about the most that a change on a repo's queue has in the log, written ahead but not yet applied.
const AheadBytes = 4 << 20

// Shard is where changes are made.
type Shard struct {
	Log  *entry.Log
	View store.View // the store as it is now, not a snapshot
	Apps *apps.Registry
	// Date dates a change that leads to a revision.
	Date func(atp.Rev) time.Time
	// Spawn runs a function in the background. Its error ends the leader.
	Spawn func(func() error) bool

	filters atomic.Pointer[filters]
	dates   atomic.Bool // the cluster's version is known to allow FirstSeen
}

// Prepared is a change on its way to publication. Whatever would make it too
// large for one log entry is written ahead, under IDs that no reader knows.
type Prepared struct {
	// Writes go into the entry that publishes.
	Writes *store.Writes
	// Logged is nil if consumers are not to hear of the change.
	Logged *changelog.Draft
	// Arrived is when the frame came, for a live commit.
	Arrived time.Time

	shard *Shard
	ctx   context.Context
	paced bool // false on a repo's queue, which must not wait for backfill
	apps  *apps.Set

	filters  *filters
	after    actor.Filters // of the copy, once the change is published
	was, now kept          // by the copy before the change, and after it

	logs    []apps.Output
	repo    uint32 // whose rows these are
	rows    []atp.Op
	stages  []layers.Layer
	seal    *store.Seal // that a purge is to leave
	release []func()    // once it is applied or abandoned
	unsure  bool        // the ops come from what could be read of a damaged copy
	// misled are the apps whose rows may be wrong after the change, by the damage to a repo.
	misled   []*apps.Version
	misledBy string

	ids    []uint64
	runs   int           // so many of ids name runs
	marked int           // so many of ids have an intent row
	ahead  *entry.Ticket // of the last write ahead
	unseen int           // bytes written ahead since the last wait for the log
	bodies bodies
}

// Prepare begins a change on top of base. It must be published or abandoned.
func (s *Shard) Prepare(ctx context.Context, base *actor.State, paced bool) *Prepared {
	p := &Prepared{shard: s, ctx: ctx, paced: paced, apps: s.Apps.Use(), Writes: s.View.Shard.NewWrites().Reserve(usualBytes)}
	p.filters = s.filters.Load() // After the apps, whose generation rises after each change of it.
	if base.Loaded() {
		p.keep(base.Filters)
	} else {
		p.KeepWanted()
	}
	p.was = p.now
	return p
}

// ActiveOnly returns those of the change's apps that want no records of hidden accounts.
func (p *Prepared) ActiveOnly() actor.AppSet { return p.apps.ActiveOnly() }

// Context ends when the change is called off.
func (p *Prepared) Context() context.Context { return p.ctx }

// LastApp returns the highest ID among the apps that the change began with.
func (p *Prepared) LastApp() uint32 { return p.apps.Last() }

// Rows returns the ops that PutOps has written.
func (p *Prepared) Rows() []atp.Op { return p.rows }

// SentAhead reports whether a part of the change is in the log already.
func (p *Prepared) SentAhead() bool { return p.marked > 0 }

// HasParts reports whether the change has packs or stages.
func (p *Prepared) HasParts() bool { return len(p.ids) > p.runs }

// HasRuns reports whether it has too much for one row of a log.
func (p *Prepared) HasRuns() bool { return p.runs > 0 }

// Admit waits until the write that publishes may go into the log.
func (p *Prepared) Admit() error {
	release, err := p.admit()
	if err == nil {
		p.release = append(p.release, release)
	}
	return err
}

func (p *Prepared) admit() (release func(), err error) {
	if err := p.awaitBodies(); err != nil {
		return nil, err
	}
	if release, err = sched.Propose(p.ctx, p.strain, p.Writes.Rows(), p.Writes.Len()); err != nil {
		return nil, err
	}
	return p.unpinWith(release), nil
}

// NewID names a copy, a stage or a run.
func (p *Prepared) NewID() uint64 {
	p.ids = append(p.ids, p.shard.Log.NewID())
	return p.ids[len(p.ids)-1]
}

// spill sends the writes ahead if there are enough of them. Until the last
// call, they must all be under IDs from NewID.
func (p *Prepared) spill() error {
	if p.Writes.Len() < entry.PartBytes {
		return nil
	} else if full, err := p.makeRoom(); !full {
		return err
	}
	return p.sendAhead()
}

// storeAhead returns once the store shows all the writes so far.
func (p *Prepared) storeAhead() error {
	if err := p.sendAhead(); err != nil {
		return err
	}
	return p.shard.Log.Wait(p.ctx, p.ahead)
}

func (p *Prepared) sendAhead() (err error) {
	release := func() {}
	if p.paced {
		if release, err = p.admit(); err != nil {
			return err
		}
	} else if p.unseen += p.Writes.Len(); p.unseen > AheadBytes {
		if err := p.shard.Log.Wait(p.ctx, p.ahead); err != nil {
			return err
		}
		p.unseen = p.Writes.Len()
	}
	for ; p.marked < len(p.ids); p.marked++ {
		p.Writes.Intend(p.ids[p.marked])
	}
	p.ahead, err = p.shard.Log.Write(p.Writes, release)
	p.Writes = p.shard.View.Shard.NewWrites().Reserve(entry.PartBytes + entry.PartBytes/4)
	return err
}

// Abandon deletes what was written ahead.
func (p *Prepared) Abandon() {
	for _, release := range p.release {
		release()
	}
	p.shard.Apps.Release(p.apps)
	if s := p.shard; p.marked > 0 {
		s.Spawn(func() error {
			if err := s.Log.Wait(s.Log.Context(), p.ahead); err != nil {
				return err
			}
			return s.abandon(p.ids[:p.marked])
		})
	}
}

// AppendTo publishes the change.
func (p *Prepared) AppendTo(e *entry.Entry, s *actor.State) {
	stack, now := e.Stack, actor.At(time.Now())
	stack.Add(e.Writes, p.Writes, p.repo, now)
	stack.Publish(e.Writes, p.stages, now)
	for _, id := range p.ids[:p.marked] {
		e.Fulfil(id)
	}
	p.shard.Apps.NoteInexact(e, p.misled, p.misledBy)
	if p.Logged != nil {
		if p.unsure {
			p.Logged.Unsure()
		}
		p.Logged.Append(e.Changes(), &s.InLog)
	}
	for _, out := range p.logs {
		out.Append(e)
	}
	if !p.Arrived.IsZero() {
		e.Arrived(p.Arrived)
	}
	e.Finally(p.release...)
}

// Published follows an AppendTo whose entry the log has taken.
func (p *Prepared) Published() { p.shard.Apps.Release(p.apps) }

// AbandonIntents deletes what earlier leaders wrote ahead and never published.
func (s *Shard) AbandonIntents() error {
	ids, err := s.View.Intents()
	if err != nil {
		return err
	}
	return s.abandon(ids)
}

// abandon deletes the writes under ids, which must all have been applied.
func (s *Shard) abandon(ids []uint64) error {
	for _, id := range ids {
		w := s.View.Shard.NewWrites()
		if err := w.Abandon(s.View, id); err != nil {
			return err
		}
		if _, err := s.Log.Write(w); err != nil {
			return err
		}
	}
	return nil
}
