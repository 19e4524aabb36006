package actor

// Unlistable has the host asked about a repo that its listing has failed to reach. That says nothing of the account.
func (r *Repo) Unlistable() {
	if r.Loaded() && !r.Removed() && !r.Check {
		r.Check, r.Polled = true, true
	}
}

// ListingDoubted has the host asked about a repo whose row may be wrong. So the next row is no answer.
func (r *Repo) ListingDoubted() {
	if r.Loaded() && !r.Removed() {
		r.Check, r.Polled = true, false
	}
}
