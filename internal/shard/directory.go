package shard

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// ExportNoticeEvery is how often a shard is to hear that the export is at its end.
// After three missed notices, it no longer counts on the export to tell of changes.
const ExportNoticeEvery, exportLapses = 4 * time.Second, 16 * time.Second

// Exported is an entry of the directory's export, in a form fit to send.
type Exported struct {
	_            struct{} `cbor:",toarray"`
	DID          string
	Seq          int64
	Key          []byte
	Host, Handle string
	Gone         bool
	Repeated     bool
	Earlier      bool
	Made         actor.Time
}

// directoryState is how much a leader knows of the directory as a whole. See actor.World.
type directoryState struct {
	mayBeStalled  atomic.Bool
	read, partial atomic.Bool
	news          syncx.Signal // raised when read or partial changes

	until   moment // the directory's date for the newest entry
	heardAt moment // when the export last brought anything

	gapAt, vouchedFrom, vouchedUntil moment
	polledAt                         moment
	awaited                          moment                    // the start of the lead, or the last gap since
	heldUntil                        atomic.Pointer[time.Time] // the last moment at which work waited in awaitExport
	jumpRepos                        atomic.Uint32
	streamsLag                       atomic.Bool // some stream was not current at streamsSeenAt
	streamsSeenAt                    moment
	hasPast                          bool        // the shard had repos when the lead began
	ordering                         atomic.Bool // orderSweeps is running
	spot                             spotChecks
}

// moment is an actor.Time that is safe for concurrent use.
type moment struct{ ms atomic.Int64 }

func (m *moment) get() actor.Time  { return actor.Time(m.ms.Load()) }
func (m *moment) set(t actor.Time) { m.ms.Store(int64(t)) }

func (l *Leader) loadDirectory(h store.Header) {
	d := &l.directory
	l.env.lookups.share(1, l.env.Shards)
	context.AfterFunc(l.ctx, func() { l.env.lookups.share(-1, l.env.Shards) })
	d.read.Store(h.DirectoryRead)
	d.partial.Store(h.DirectoryPartial)
	d.news, d.hasPast = syncx.NewSignal(), h.LastRepo > 0
	d.heardAt.set(h.Clock)
	d.gapAt.set(h.GapAt)
	d.vouchedUntil.set(h.VouchedUntil)
	d.polledAt.set(h.PolledAt)
	d.vouchedFrom.set(h.VouchedFrom)
	d.jumpRepos.Store(h.JumpRepos)
	d.awaited.set(h.Clock)
	l.fitVouchingToScope()
}

func (d *directoryState) describe(w *actor.World) {
	w.DirectoryRead, w.DirectoryPartial = d.read.Load(), d.partial.Load()
	w.ExportedUntil = d.until.get()
	w.GapAt, w.VouchedFrom, w.VouchedUntil = d.gapAt.get(), d.vouchedFrom.get(), d.vouchedUntil.get()
	w.JumpRepos, w.ExportAwaited = d.jumpRepos.Load(), d.awaitsExport(w.Now, w.Chosen)
	w.PolledAt = d.polledAt.get()
}

// Export takes this shard's entries from a run of the directory's export. read
// says that the export has no more after them, and partial that older ones are still to come.
func (l *Leader) Export(ctx context.Context, entries []Exported, read, partial bool) error {
	d := &l.directory
	if err := l.noteDirectory(ctx, d.read.Load(), partial || d.partial.Load()); err != nil {
		return err
	}
	if err := l.takeExport(ctx, entries); err != nil {
		return err
	}
	if err := l.noteDirectory(ctx, read || d.read.Load(), partial); err != nil {
		return err
	}
	w := l.world()
	d.heardAt.set(w.Now)
	if last := len(entries) - 1; last >= 0 && !entries[last].Earlier {
		d.until.set(min(entries[last].Made, w.Wall())) // A date in the future vouches for nothing to come.
	}
	return nil
}

func (l *Leader) takeExport(ctx context.Context, entries []Exported) error {
	dids := make([]string, len(entries))
	for i, e := range entries {
		dids[i] = e.DID
	}
	take := func(i int, r *actor.Repo) {
		e := entries[i]
		id := l.identityOf(identity.Doc{Key: verify.Key(e.Key), Host: e.Host, Handle: e.Handle, Gone: e.Gone})
		r.Exported(l.world(), actor.Entry{Identity: id, Seq: e.Seq, Repeated: e.Repeated, Made: e.Made})
	}
	if !l.world().AwaitsExport() {
		return l.bulkEvents(ctx, sched.Load, len(dids), func(i int) string { return dids[i] }, take, nil)
	}
	// On the first reading nearly every entry is news, and trying each in turn
	// would leave the export slower than the lookups that it is to spare.
	return l.each(l.giveWay(ctx, sched.Load, len(dids)), dids, func(i int, r *repo) { take(i, &r.Repo) })
}

// noteDirectory records how much of the export the shard has had.
func (l *Leader) noteDirectory(ctx context.Context, read, partial bool) error {
	if l.Chosen() || read == l.directory.read.Load() && partial == l.directory.partial.Load() {
		return nil
	}
	return l.log.Commit(ctx, func(e *entry.Entry) {
		e.Header.DirectoryRead, e.Header.DirectoryPartial = e.Header.DirectoryRead || read, partial
		l.directory.partial.Store(partial)
		l.directory.read.Store(e.Header.DirectoryRead)
		l.directory.news.Raise()
	})
}

// Strained reports whether one of the shard's replicas cannot take backfill now.
func (l *Leader) Strained() bool { return l.log.Strain() != "" }

// DirectoryCursor returns the place in the export that SaveDirectoryCursor left.
func (l *Leader) DirectoryCursor() (cursor string) {
	l.log.Locked(func(h *store.Header) { cursor = h.Directory })
	return cursor
}

// SaveDirectoryCursor notes a place before which every shard has the export.
func (l *Leader) SaveDirectoryCursor(cursor string) {
	l.log.Note(func(h *store.Header) { h.Directory = cursor })
}
