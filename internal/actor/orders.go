package actor

// Track adds a repo on the operator's word.
func (r *Repo) Track(w World) {
	if r.Status == Untracked {
		r.decide(ByOperator, "")
		r.Check, r.Behind = r.Loaded() || r.Upstream, r.Loaded()
		r.Announced(w) // Nothing was followed in the meantime.
	}
	if !r.Known {
		r.Known, r.Class = true, Hot
		if r.Host == "" {
			r.NeedKey(w)
		}
	}
}

// Untrack removes a repo on the operator's word, until Track.
func (r *Repo) Untrack() {
	r.decide(ByOperator, Untracked)
	r.Known, r.Check, r.CheckAt, r.PollAt, r.FetchAt = false, false, 0, 0, 0
}

// Resync asks for a fetch and a status check whatever we believe.
func (r *Repo) Resync(w World) {
	if r.Status == Untracked {
		return
	}
	r.Forced, r.Known, r.Class = r.Loaded(), true, Repair
	r.Check, r.CheckAt, r.FetchAt, r.Strikes, r.Tried, r.Refusals = true, 0, 0, 0, 0, 0
	if r.Damaged {
		r.Epoch++ // A repair that is under way does not know that it may accept a loss.
	}
	if r.Parked() {
		r.RetryAt, r.Review = 0, r.Inbox > 0
	}
	if r.Host == "" {
		r.NeedKey(w)
	}
}
