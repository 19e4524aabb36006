package changelog

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
)

// A consumer has nothing of a repo that is not loaded, but a reader without one may know it from elsewhere. So its
// changes of status and identity get entries for those readers alone. These are not linked, so that no erasure
// would find them, and therefore have no handle.

// NoteUnloaded must see each state before it is stored, with the one that it replaces.
func NoteUnloaded(u Update, did string, was, s *actor.State) {
	if s.Loaded() {
		return
	}
	note := func(kind app.Kind) {
		log := &u.Header.Changes
		e := Entry{At: Tick(log, u.Now), form: formUnloaded}
		head := (&Part{Kind: kind, DID: did, Active: s.Active(), Status: s.Status}).appendHead(nil)
		log.Bytes += uint64(len(head)) + rowBytes
		e.end = log.Bytes
		u.PutChange(e.At, append(e.append(nil), head...))
	}
	if s.Rev == 0 && s.Status != was.Status { // A purged account has ordinary entries.
		// A reader forgets an account that is gone. Its load says that it is back, and brings all its records.
		if s.InLog.Forgotten = s.InLog.Forgotten || was.Gone() || s.Gone(); !s.InLog.Forgotten || !s.Active() {
			note(app.Status)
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
	if head.Kind == app.Identity {
		if r.view.Reader == nil {
			return errNeedsStore
		}
		now, err := r.copies.State(head.DID)
		if err != nil || now.Gone() || now.Removed() {
			return err
		}
		head.Handle = now.Handle
	}
	return r.send(head, e.At, decodeOps(nil), fromRow)
}
