// Package vouching keeps how far the directory's export vouches for a shard's keys.
package vouching

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// ExportNoticeEvery is how often a shard is to hear that the export is at its end.
// After three missed notices, it no longer counts on the export to tell of changes.
const ExportNoticeEvery, exportLapses = 4 * time.Second, 16 * time.Second

// Config is what Evidence needs of its leader.
type Config struct {
	*visit.Shard
	// Start is the shard's clock as the lead began, and Now reads it.
	Start actor.Time
	Now   func() actor.Time
	// Chosen limits the mirror to repos that the operator added.
	Chosen bool
	// Wanted is raised while the shard waits for the export.
	Wanted syncx.Signal
	// StreamsAreCurrent reports whether every stream has brought all its events.
	StreamsAreCurrent func() bool
}

// Evidence is how much a leader knows of the directory as a whole. See actor.World.
type Evidence struct {
	Config
	mayBeStalled  atomic.Bool
	read, partial atomic.Bool
	News          syncx.Signal // raised when read or partial changes

	until   actor.Moment // the directory's date for the newest entry
	heardAt actor.Moment // when the export last brought anything

	quickUntil actor.Moment

	gapAt, vouchedFrom, vouchedUntil actor.Moment
	polledAt                         actor.Moment
	awaited                          actor.Moment              // the start of the lead, or the last gap since
	heldUntil                        atomic.Pointer[time.Time] // the last moment at which work waited in AwaitExport
	jumpRepos                        atomic.Uint32
	streamsLag                       atomic.Bool // some stream was not current at streamsSeenAt
	streamsSeenAt                    actor.Moment
	hasPast                          bool // the shard had repos when the lead began
}

// Load begins a lead.
func (d *Evidence) Load(c Config, h store.Header) error {
	d.Config = c
	d.read.Store(h.DirectoryRead)
	d.partial.Store(h.DirectoryPartial)
	d.News, d.hasPast = syncx.NewSignal(), h.LastRepo > 0
	d.heardAt.Store(h.Clock)
	d.gapAt.Store(h.GapAt)
	d.vouchedUntil.Store(h.VouchedUntil)
	d.polledAt.Store(h.PolledAt)
	d.vouchedFrom.Store(h.VouchedFrom)
	d.jumpRepos.Store(h.JumpRepos)
	d.awaited.Store(h.Clock)
	d.quickUntil.Store(d.firstQuickUntil())
	return d.fitVouchingToScope()
}

// MayBeStalled reports whether keys are to be checked as if the export were down.
func (d *Evidence) MayBeStalled() bool { return d.mayBeStalled.Load() }

// Describe fills in the directory's part of the world.
func (d *Evidence) Describe(w *actor.World) {
	w.DirectoryRead, w.DirectoryPartial = d.read.Load(), d.partial.Load()
	w.ExportedUntil = d.until.Load()
	w.GapAt, w.VouchedFrom, w.VouchedUntil = d.gapAt.Load(), d.vouchedFrom.Load(), d.vouchedUntil.Load()
	w.JumpRepos, w.ExportAwaited = d.jumpRepos.Load(), d.awaitsExport(w.Now, w.Chosen)
	w.PolledAt = d.polledAt.Load()
}

// Take has a run of so many entries given to the repos. newest, if not nil, is the date of its last entry. read
// says that the export has no more after it, and partial that older entries are still to come.
func (d *Evidence) Take(ctx context.Context, entries int, newest *actor.Time, read, partial bool, give func() error) error {
	if err := d.noteDirectory(ctx, d.read.Load(), partial || d.partial.Load()); err != nil {
		return err
	}
	d.notePace(entries, partial)
	if err := give(); err != nil {
		return err
	}
	if err := d.noteDirectory(ctx, read || d.read.Load(), partial); err != nil {
		return err
	}
	w := d.World()
	if d.heardAt.Store(w.Now); newest != nil {
		d.until.Store(min(*newest, w.Wall())) // A date in the future vouches for nothing to come.
	}
	return nil
}

// noteDirectory records how much of the export the shard has had.
func (d *Evidence) noteDirectory(ctx context.Context, read, partial bool) error {
	if d.Chosen || read == d.read.Load() && partial == d.partial.Load() {
		return nil
	}
	return d.Log.Commit(ctx, func(e *entry.Entry) {
		e.Header.DirectoryRead, e.Header.DirectoryPartial = e.Header.DirectoryRead || read, partial
		d.partial.Store(partial)
		d.read.Store(e.Header.DirectoryRead)
		d.News.Raise()
	})
}

// Cursor returns the place in the export that SaveCursor left.
func (d *Evidence) Cursor() (cursor string) {
	d.Log.Locked(func(h *store.Header) { cursor = h.Directory })
	return cursor
}

// SaveCursor notes a place before which every shard has the export.
func (d *Evidence) SaveCursor(cursor string) {
	d.Log.Note(func(h *store.Header) { h.Directory = cursor })
}
