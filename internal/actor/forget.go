package actor

// Gone reports whether the account is deleted or untracked, and none of its records is held.
func (s *State) Gone() bool { return !s.Loaded() && (s.Status == Deleted || s.Status == Untracked) }

// Forget follows each event. It keeps the handle out of a gone account's state, and
// has it looked up again when the account returns. wasGone is Gone before the event.
func (r *Repo) Forget(w World, wasGone bool) {
	if r.Gone() {
		r.Handle = ""
	} else if wasGone {
		r.distrust(w)
	}
}

// InboxIsVoid reports whether frames are kept for an account that is confirmed to be gone.
// If it returns, a fetch covers them.
func (r *Repo) InboxIsVoid() bool { return r.Gone() && r.Inbox > 0 && !r.Check && !r.Frozen }

// ClearedInbox accounts for the removal of every frame.
func (r *Repo) ClearedInbox() { r.Inbox, r.InboxBytes, r.Review = 0, 0, false }
