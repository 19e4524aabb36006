package changelog

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// A consumer has nothing of a repo that is not loaded, but a reader without one may know it from elsewhere. So its
// changes of status and identity get entries for those readers alone. These are not linked, so that no erasure
// would find them, and therefore have no handle. Its deletes get such entries too, which are linked.

// TellDeletes logs the deletes of a commit that the repo's first load covers. The state must be stored with it.
func TellDeletes(u Update, did string, s *actor.State, rev atp.Rev, deletes []atp.Op) {
	item := (&Part{Kind: app.Commit, DID: did, Rev: rev, Active: s.Active(), Status: s.Status, HasOps: true}).appendHead(nil)
	var last []byte
	for _, op := range deletes {
		raw := rawOp{action: atp.Delete, path: []byte(op.Path)}
		item, last = raw.append(item, last, Full), raw.path
	}
	s.InLog.Last = putUnloaded(u, s.InLog, item)
}

// DeletesAreTold reports whether the repo's last entry has those of a revision, or of a later one.
func DeletesAreTold(v store.View, repo actor.InLog, rev atp.Rev) (bool, error) {
	e, _, err := entryAt(v, repo.Last)
	return e.form == formUnloaded && e.part.Rev >= rev, err
}

func putUnloaded(u Update, before actor.InLog, item []byte) uint64 {
	log := &u.Header.Changes
	log.Bytes += uint64(len(item)) + rowBytes
	e := Entry{At: Tick(log, u.Now), form: formUnloaded, before: before, end: log.Bytes}
	u.PutChange(e.At, append(e.append(nil), item...))
	return e.At
}

// eraseDeletes is [Erase] for a repo that was never loaded. Only the records' keys need to go.
func eraseDeletes(v store.View, w *store.Writes, erasure store.Erasure) error {
	for rows := 0; erasure.Next != 0 && rows < eraseRows; rows++ {
		e, _, err := entryAt(v, erasure.Next)
		if err != nil {
			return err
		} else if e.form == formUnloaded && len(e.part.ops) > 0 {
			w.PutChange(e.At, e.part.appendHead(e.append(nil)))
		}
		erasure.Next = e.before.Last
	}
	w.PutErasure(erasure)
	return nil
}

// NoteUnloaded must see each state before it is stored, with the one that it replaces.
func NoteUnloaded(u Update, did string, was, s *actor.State) {
	if s.Loaded() {
		return
	}
	note := func(kind app.Kind) {
		putUnloaded(u, actor.InLog{}, (&Part{Kind: kind, DID: did, Active: s.Active(), Status: s.Status}).appendHead(nil))
	}
	if s.Rev == 0 && s.Status != was.Status { // A purged account has ordinary entries.
		// A reader forgets an account that is gone. Its load says that it is back, and brings all its records.
		if s.InLog.Forgotten = s.InLog.Forgotten || was.Gone() || s.Gone(); !s.InLog.Forgotten || !s.Active() {
			note(app.Status)
		}
		if s.InLog.Last != 0 && (s.Gone() || s.Removed()) {
			TellDeletes(u, did, s, 0, nil) // It stands for a purge.
			u.PutErasure(store.Erasure{Purge: s.InLog.Last, Next: s.InLog.Last})
		}
	}
	// A first lookup is no news, unless a change was announced.
	if changed := s.Handle != was.Handle || s.Key != was.Key || s.Host != was.Host; changed && s.Known && !s.Gone() && (was.Key != "" || was.AnnouncedAt != 0) {
		note(app.Identity)
	}
}

// takeUnloaded sends such an entry, with the account's present handle.
func (r *reader) takeUnloaded(e *Entry) error {
	head := e.part
	if head.Kind != app.Status {
		if r.view.Reader == nil {
			return errNeedsStore
		}
		now, err := r.copies.State(head.DID)
		if err != nil || now.Gone() || now.Removed() {
			return err
		}
		head.Handle = now.Handle
	}
	return r.send(head, e.At, decodeOps(e.part.ops), fromRow)
}
