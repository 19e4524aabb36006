package actor

// A mirror of chosen repos may list no host, so each repo is polled by the clock.

// lacksPoll reports whether nothing will have a chosen repo's host asked.
func (r *Repo) lacksPoll(w World) bool {
	return w.Chosen && r.PollAt == 0 && !r.Check && !r.ignores(w) && (r.Rev != 0 || !r.Active()) && r.Host != ""
}

// NeedsNarrowing reports whether Narrow would change the repo.
func (r *Repo) NeedsNarrowing(w World) bool {
	return r.isLeftOver(w) || r.lacksPoll(w) || !r.held().isUsable() && r.nextLookup(w) != 0
}

// Narrow takes a repo that was last written by a mirror of the whole network, or by an earlier release.
func (r *Repo) Narrow(w World) {
	r.DropLeftOver(w)
	r.planLookup(w)
}

// isLeftOver reports whether a repo that nobody chose still waits for its host, or counts on hearing
// of a takedown, from when the mirror was of the whole network.
func (r *Repo) isLeftOver(w World) bool {
	return r.unchosen(w) && (r.Known || r.Check || r.ListedBy != "")
}

// DropLeftOver ends that wait. Call it before every event. The repo's events are ignored from
// now on, so it also drops all that would spare the repo a question if the mirror is widened again.
func (r *Repo) DropLeftOver(w World) {
	if !r.isLeftOver(w) {
		return
	}
	r.callOff()
	r.Seeded, r.Review = false, r.Inbox > 0
	r.Probed, r.Strikes, r.Disputes, r.Refusals = false, 0, 0, 0
	r.ListedBy = ""
	if r.isWeb() {
		r.distrust(w) // No export will bring it up to date.
	}
}
