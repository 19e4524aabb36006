package actor

// Unlistable has the host asked about a repo that its listing has failed to reach, or may be wrong about. That says nothing of the account.
func (r *Repo) Unlistable() {
	if r.Loaded() && !r.Removed() && !r.Check {
		r.Check, r.Polled = true, true
	}
}
