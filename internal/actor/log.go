package actor

import "slices"

// Log is the directory's list of one DID's operations, nullified ones too. Unlike a
// document, it shows how far the server that gave it has come.
type Log struct {
	// Ops is oldest first, and is empty if the directory serves no logs.
	Ops []Identity
	// Made is the date of the last, by the directory's clock.
	Made Time
}

// NeedsLog reports whether a document leaves open what the DID's log can settle.
func (r *Repo) NeedsLog(w World, id Identity) bool {
	switch {
	case r.isWeb():
		return false
	case r.showsRetired(id):
		return !recent(w, r.ChangedAt)
	case w.Chosen && (r.OperatedAt == 0 || r.LackedAt != 0) && id.Key != "":
		return true // With no export, only its date can place an older document.
	case r.replacedBy(id), r.Unplaced != "", r.showsRetiredHandle(w, id) && !recent(w, r.ChangedAt):
		return true
	}
	if r.Loaded() && r.mayHaveMoved(w) && id.Handle != r.Handle {
		return true // Its date says whether this is the announced change.
	}
	// A purge may follow, which an announcement that is not accounted for would put off.
	return r.Loaded() && (r.Check || r.Fetching) && r.mayHaveMoved(w) && id == r.held() && !r.vouched(w)
}

// isAheadOf reports whether a log lacks an operation that has been seen. Its server is behind, or the operation has been removed.
func (r *Repo) isAheadOf(l *Log) bool {
	return l.served() && !r.holdsNothing() && (!l.has(r.held()) || l.Made < r.OperatedAt)
}

func (l *Log) served() bool { return l != nil && len(l.Ops) > 0 }

// has reports whether an operation has the key and the host of an identity.
func (l *Log) has(id Identity) bool {
	return l != nil && slices.ContainsFunc(l.Ops, func(op Identity) bool { return op.Key == id.Key && op.Host == id.Host })
}

func (l *Log) endsAt(id Identity) bool { return l.served() && l.Ops[len(l.Ops)-1] == id }

// onlyCreatedAt reports whether an announcement of some date told of the DID's creation, and nothing has followed.
func (l *Log) onlyCreatedAt(date Time) bool {
	return l != nil && len(l.Ops) == 1 && l.Made.Add(-dateMargin) <= date && date <= l.Made.Add(dateMargin)
}
