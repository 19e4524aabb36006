package shard

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// ExportNoticeEvery is how often a shard is to hear that the export is at its end.
// After three missed notices, it no longer counts on the export to tell of changes.
const ExportNoticeEvery = 4 * time.Second

// Exported is an entry of the directory's export, in a form fit to send.
type Exported struct {
	_            struct{} `cbor:",toarray"`
	DID          string
	Seq          int64
	Key          []byte
	Host, Handle string
	Gone         bool
	First        bool
	Repeated     bool
	Earlier      bool
	Made         actor.Time
}

// Export takes this shard's entries from a run of the directory's export. read
// says that the export has no more after them, and partial that older ones are still to come.
func (l *Leader) Export(ctx context.Context, entries []Exported, read, partial bool) error {
	err := l.noteDirectory(ctx, l.directoryRead.Load(), partial || l.directoryPartial.Load())
	if err == nil {
		err = l.takeExport(ctx, entries)
	}
	if err == nil {
		err = l.noteDirectory(ctx, read || l.directoryRead.Load(), partial)
	}
	if err == nil && read {
		l.exportEndedAt.Store(new(time.Now()))
	}
	if last := len(entries) - 1; err == nil && last >= 0 && !entries[last].Earlier {
		l.exportedUntil.Store(int64(min(entries[last].Made, l.world().Wall()))) // A date in the future vouches for nothing to come.
	}
	return err
}

func (l *Leader) exportCurrent() bool {
	at := l.exportEndedAt.Load()
	return at != nil && time.Since(*at) < 4*ExportNoticeEvery
}

func (l *Leader) takeExport(ctx context.Context, entries []Exported) error {
	dids := make([]string, len(entries))
	for i, e := range entries {
		dids[i] = e.DID
	}
	take := func(i int, r *actor.Repo) {
		e := entries[i]
		id := actor.Identity{Key: verify.Key(e.Key), Host: e.Host, Handle: e.Handle, Gone: e.Gone}
		r.Exported(l.world(), actor.Entry{Identity: id, Seq: e.Seq, First: e.First, Repeated: e.Repeated, Earlier: e.Earlier, Made: e.Made})
	}
	if !l.world().AwaitsExport() {
		return l.bulkEvents(ctx, len(dids), func(i int) string { return dids[i] }, take, nil)
	}
	// On the first reading nearly every entry is news, and trying each in turn
	// would leave the export slower than the lookups that it is to spare.
	l.giveWay(ctx, len(dids))
	return l.each(ctx, dids, func(i int, r *repo) { take(i, &r.Repo) })
}

// noteDirectory records how much of the export the shard has had.
func (l *Leader) noteDirectory(ctx context.Context, read, partial bool) error {
	if read == l.directoryRead.Load() && partial == l.directoryPartial.Load() {
		return nil
	}
	return l.log.Commit(ctx, func(e *entry.Entry) {
		e.Header.DirectoryRead, e.Header.DirectoryPartial = e.Header.DirectoryRead || read, partial
		l.directoryPartial.Store(partial)
		l.directoryRead.Store(e.Header.DirectoryRead)
		l.directoryNews.Raise()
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
