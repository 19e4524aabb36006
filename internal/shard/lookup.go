package shard

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A shard has this many lookups in flight at most; the others wait on disk.
const routineLookups, urgentLookups = 16, 128

const lookupTimeout = 30 * time.Second

var errLookupsBusy = errors.New("too many lookups are waiting for the directory")

// lookUp resolves the repo's DID beside the queue.
func (r *repo) lookUp() {
	l := r.l
	urgent := r.Rev != 0 || r.Inbox > 0
	count, limit := &l.lookups[0], int32(routineLookups)
	if urgent {
		count, limit = &l.lookups[1], urgentLookups
	}
	if count.Add(1) > limit {
		count.Add(-1)
		r.LookupFailed(l.world(), errLookupsBusy)
		return
	}
	asked := r.BeginLookup()
	r.LookingUp = true
	r.background(func() error {
		defer count.Add(-1)
		id, failure := l.resolve(l.ctx, r.DID, urgent)
		_, err := l.call(r.DID, func(r *repo) {
			if r.LookingUp = false; failure != nil {
				r.LookupFailed(l.world(), failure)
			} else {
				r.Resolved(l.world(), asked, id)
			}
		})
		return err
	})
}

// refresh resolves a DID for a caller beside the queue, and waits for the answer.
func (l *Leader) refresh(ctx context.Context, did string, urgent bool) error {
	var asked uint32
	var looking bool
	_, err := l.call(did, func(r *repo) { asked, looking, r.LookingUp = r.BeginLookup(), r.LookingUp, true })
	if err != nil {
		return err
	}
	id, failure := l.resolve(ctx, did, urgent)
	_, err = l.call(did, func(r *repo) {
		if r.LookingUp = r.LookingUp && looking; failure == nil {
			r.Resolved(l.world(), asked, id)
		}
	})
	return errors.Join(failure, err)
}

func (l *Leader) resolve(ctx context.Context, did string, urgent bool) (actor.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	l.env.Stats.Lookups.Add(1)
	doc, err := l.env.Resolver.Resolve(ctx, did, urgent)
	if errors.Is(err, identity.ErrNotFound) {
		return actor.Identity{}, nil
	}
	return actor.Identity(doc), err
}

// Exported is an entry of the directory's export, in a form fit to send.
type Exported struct {
	_            struct{} `cbor:",toarray"`
	DID          string
	Seq          int64
	Key          []byte
	Host, Handle string
	Gone         bool
}

// Export takes this shard's entries from a run of the directory's export. read
// says that the export has no more after them.
func (l *Leader) Export(ctx context.Context, entries []Exported, read bool) error {
	dids := make([]string, len(entries))
	for i, e := range entries {
		dids[i] = e.DID
	}
	take := func(i int, r *actor.Repo) {
		e := entries[i]
		r.Exported(l.world(), e.Seq, actor.Identity{Key: verify.Key(e.Key), Host: e.Host, Handle: e.Handle, Gone: e.Gone})
	}
	if l.directoryRead.Load() {
		return l.bulkEvents(ctx, len(dids), func(i int) string { return dids[i] }, take, nil)
	}
	// On the first reading nearly every entry is news, and trying each in turn
	// would leave the export slower than the lookups that it is to spare.
	if err := l.env.Pacer.wait(ctx, actor.Backfill, l.strain); err != nil {
		return err
	}
	if err := l.each(ctx, dids, func(i int, r *repo) { take(i, &r.Repo) }); err != nil || !read {
		return err
	}
	return l.log.commit(ctx, func(e *entry) error {
		e.header.DirectoryRead = true
		l.directoryRead.Store(true)
		return nil
	})
}

// DirectoryCursor returns the place in the export that SaveDirectoryCursor left.
func (l *Leader) DirectoryCursor() (cursor string) {
	l.log.locked(func(h *store.Header, _ *appSet) { cursor = h.Directory })
	return cursor
}

// SaveDirectoryCursor notes a place before which every shard has the export.
func (l *Leader) SaveDirectoryCursor(cursor string) {
	l.log.note(func(h *store.Header) { h.Directory = cursor })
}
