package actor

// A change that only a document has shown has no date, and State.OperatedAt is an earlier operation's.
// One page of a busy directory's export from there on cannot say whether the change stands.

// ExportLacksHeld reports whether the export, which is being followed, has passed the date of such a change, and ends at an answer's identity.
func (r *Repo) ExportLacksHeld(w World, a Answer) bool {
	_, until := r.HeldDates(w)
	followed := w.ExportCurrent && w.DirectoryRead && !w.DirectoryPartial && !w.Chosen
	return followed && r.Logged == r.shownBy(a).marks() && (w.ExportedUntil > until || r.TrustsExportsEnd(w))
}

// HeldDates bounds the directory's date for such a change. It was made before it was
// taken, and at most longLag before the last lookup that lacked it.
func (r *Repo) HeldDates(w World) (from, until Time) {
	return max(r.OperatedAt, (r.LackedAt - w.Ahead).Add(-longLag)), (r.ChangedAt - w.Ahead).Add(dateMargin)
}

// TrustsExportsEnd reports whether an export that ends before such a change is taken for a quiet directory's, and not for one that is behind.
// That takes longLag, and holds only for a tombstone: a living account would stay purged, and a wrong guess brings no replaced key back.
func (r *Repo) TrustsExportsEnd(w World) bool {
	return r.holdsTombstone() && r.ChangedAt.Add(longLag) <= w.Now
}
