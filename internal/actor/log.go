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
		return !r.vouched(w) && !recent(w, r.ChangedAt)
	}
	// A purge may follow, which an announcement that is not accounted for would put off.
	return r.Loaded() && (r.Check || r.Fetching) && r.mayHaveMoved(w) && id == r.held() && !r.vouched(w)
}

// endsBefore reports whether the log has yet to show an identity.
func (l *Log) endsBefore(id Identity) bool {
	return l != nil && len(l.Ops) > 0 && !slices.ContainsFunc(l.Ops, func(op Identity) bool { return op.marks() == id.marks() })
}

// onlyCreatedAt reports whether an announcement of some date told of the DID's creation, and nothing has followed.
func (l *Log) onlyCreatedAt(date Time) bool {
	return l != nil && len(l.Ops) == 1 && l.Made.Add(-dateMargin) <= date && date <= l.Made.Add(dateMargin)
}
