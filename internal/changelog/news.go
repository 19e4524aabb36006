package changelog

import (
	"iter"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// A reader without a consumer wants what happens, and not what was there before. Of a first load it gets
// the records that would have been in the log, had their commits come after the download. It gets all of an
// account that returns after a purge, at which it was told to forget it.
//
// Anyone may be such a reader, so it gets no records of an account that is hidden as it reads. It
// gets their deletes, and all the records at the entry that shows the account again.

// newSince returns the date from which a first load's records are news, or 0 if none is.
func newSince(rev atp.Rev, repo *actor.InLog, log *store.ChangeLog) uint64 {
	since := max(log.Began, log.Start)
	if repo.Streamed != 0 {
		return max(min(since, PositionAt(repo.Streamed.Time())), allNew)
	} else if PositionAt(rev.Time()) > since {
		return since
	}
	return 0
}

// allNew is the newSince of a load whose records are all news.
const allNew = 1

// Retell must see each state before it is stored. If a first load has overtaken a commit and left its records out
// of the news, it logs from which date the repo's records are news, and reports that. It waits until they can be sent.
func Retell(u Update, did string, s *actor.State) bool {
	if !s.InLog.Untold || !s.Loaded() || !s.Active() || s.Damaged || s.InLog.Hidden != 0 {
		return false
	}
	draft := Repaired(&app.Change{Kind: app.Status, DID: did, Since: s.Rev, Rev: s.Rev, Active: true, Handle: s.Handle, Host: s.Host}, false)
	draft.entry.newSince = max(PositionAt(s.InLog.Streamed.Time()), allNew)
	s.InLog.Untold, s.InLog.Retold = false, true
	draft.Append(u, &s.InLog)
	return true
}

// takeNews deals with an entry for a reader without a consumer.
func (r *reader) takeNews(e *Entry) error {
	if e.mayLackDeletes() && e.At > r.Excused {
		return lacksDeletes(e)
	}
	makesUp := e.part.Active && (e.before.Hidden != 0 && e.before.Hidden <= r.Page.Denied ||
		r.Page.Denied != 0 && (e.form == formRepaired && e.newSince == 0 || e.form == formUnsure))
	if r.view.Reader == nil && (e.returned || makesUp || e.newSince != 0) {
		return errNeedsStore
	}
	var now actor.State // Follow has seen no later entry that hides the account.
	if r.view.Reader != nil {
		var err error
		if now, err = r.copies.State(e.part.DID); err != nil {
			return err
		}
	}
	head := e.part
	if now.Gone() || now.Removed() {
		head.Handle, head.Host = "", ""
	}
	if e.returned || e.showsAgain() || e.part.Kind == app.Status && e.form != formRepaired {
		if err := r.sendStatus(head, e.At); err != nil {
			return err
		}
	}
	// Hiding a host does not reach an account that was purged, so none of those shows its old records until it is loaded again.
	shown := now.Active() && (now.Loaded() || now.Rev == 0)
	switch {
	case !shown && (makesUp || e.newSince != 0 || e.part.Kind == app.Commit || e.part.Kind == app.Snapshot):
		return r.deny(e, head, !now.Gone())
	case makesUp, e.form == formLoad && e.returned:
		return r.sendRecords(e, head, allNew)
	case e.newSince != 0:
		return r.sendRecords(e, head, e.newSince)
	case e.form != formLoad && e.form != formRepaired && e.part.Kind != app.Status:
		told := *e
		told.part = head
		return r.sendEntry(&told)
	}
	return nil
}

// deny leaves an entry's records out.
func (r *reader) deny(e *Entry, head Part, deletes bool) error {
	r.Page.Denied = max(r.Page.Denied, r.log.Head)
	ops := decodeOps(nil)
	if deletes {
		ops = r.deletesOf(e)
	}
	head.Kind = app.Snapshot
	return r.send(head, e.At, ops, fromRun)
}

// deletesOf yields those of an entry's deletes that the page is to go on with.
func (r *reader) deletesOf(e *Entry) opSeq {
	from := r.Page.Path
	return only(e.ops(r.view, from), func(op *rawOp) bool { return op.action == atp.Delete && string(op.path) >= from })
}

// sendRecords sends the entry's deletes, and its repo's records whose keys have no date or none before since.
func (r *reader) sendRecords(e *Entry, head Part, since uint64) error {
	p, err := r.pastOf(store.Load{Number: e.before.Load, DID: e.part.DID}, e.At)
	if r.work += repoWork; err != nil {
		return err
	} else if !p.readable {
		return r.deny(e, head, true)
	}
	records := only(r.records(p), func(op *rawOp) bool {
		r.work += entryWork
		_, rkey := atp.SplitPath(string(op.path))
		date, dated := atp.RevFromText(rkey)
		return !dated || since == allNew || PositionAt(date.Time()) >= since
	})
	head.Kind = app.Snapshot
	return r.send(head, e.At, merged(records, r.deletesOf(e)), fromRun)
}

// outOfReach returns the repos whose entries among these a reader must not be sent from memory.
func (r *reader) outOfReach(entries []Entry) (until map[string]uint64) {
	for i := range entries {
		e := &entries[i]
		if e.Hides() && (r.Consumer.ID == 0 || e.part.Status == actor.Erased) {
			if until == nil {
				until = map[string]uint64{}
			}
			until[e.part.DID] = e.At
		}
	}
	return until
}

func only(ops opSeq, keep func(*rawOp) bool) opSeq {
	return func(yield func(*rawOp, error) bool) {
		for op, err := range ops {
			if (err != nil || keep(op)) && !yield(op, err) {
				return
			}
		}
	}
}

// merged yields the ops of two sequences that have no path in common.
func merged(a, b opSeq) opSeq {
	return func(yield func(*rawOp, error) bool) {
		next, stop := iter.Pull2(b)
		defer stop()
		other, failure, more := next()
		for op, err := range a {
			for ; err == nil && more && (failure != nil || string(other.path) < string(op.path)); other, failure, more = next() {
				if !yield(other, failure) {
					return
				}
			}
			if !yield(op, err) {
				return
			}
		}
		for more && yield(other, failure) {
			other, failure, more = next()
		}
	}
}
