package actor

// awaitsArrival takes a host's denial of an account that was never loaded, if the account may be on its way there, and
// reports that. The mirror has nothing to purge, but a client that knows the account from elsewhere would.
func (r *Repo) awaitsArrival(w World, c Claim, by Party) bool {
	if r.Rev != 0 || c.status() != Deleted || by < ByHost || r.Said == Deleted || !r.MayBeArriving() {
		return false
	}
	witnessed, end := c.Deleted || r.Witnesses&byStream != 0, r.ChangedAt.Add(arrivalLasts)
	if witnessed {
		end = r.ChangedAt.Add(maxLag)
	}
	switch {
	case end <= w.Now:
		r.Witnesses |= byPatience
		return false
	case witnessed:
		r.Check, r.CheckAt = true, end
	case !w.Chosen:
		r.PollAt = end
	}
	r.say(w, by, Deactivated)
	r.explain(aboutHiding + "its host does not have it, and it may have moved")
	return true
}
