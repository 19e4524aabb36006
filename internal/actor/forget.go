package actor

// Gone reports whether the account is deleted or removed, and none of its records is held.
func (s *State) Gone() bool { return !s.Loaded() && isGone(s.Status) }

func isGone(status string) bool { return status == Deleted || IsRemoval(status) }

// Forget follows each event. It keeps the handle out of a gone account's state, and
// has it looked up again when the account returns. wasGone is Gone before the event.
func (r *Repo) Forget(w World, wasGone bool) {
	if r.Gone() {
		r.Handle = ""
		if r.Status == Erased {
			r.forgetIdentity()
		}
	} else if wasGone {
		r.distrust(w)
	}
}

// forgetIdentity also drops what a lookup or a request that was under way has brought.
func (r *Repo) forgetIdentity() {
	r.Key, r.Host, r.IdentityEvidence = "", "", IdentityEvidence{}
	r.Known, r.Seeded, r.Check, r.Heard, r.Problem = false, false, false, "", ""
	r.FetchAt, r.CheckAt, r.LookupAt, r.HintAt, r.PollAt, r.VerifiedAt = 0, 0, 0, 0, 0, 0
}

// InboxIsVoid reports whether frames are kept for an account that is confirmed to be gone.
// If it returns, a fetch covers them.
func (r *Repo) InboxIsVoid() bool { return r.Gone() && r.Inbox > 0 && !r.Check && !r.Frozen }

// ClearedInbox accounts for the removal of every frame.
func (r *Repo) ClearedInbox() { r.Inbox, r.InboxBytes, r.Review = 0, 0, false }
