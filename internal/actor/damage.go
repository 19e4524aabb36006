package actor

// A damaged repo stands still at its revision: commits wait in the inbox and
// readers are refused. The apps have seen the true records, so a repair must
// bring back exactly those, and only then do the waiting commits apply.

// FoundDamaged notes that the stored records do not give Root, and that no
// replica has a sound copy.
func (r *Repo) FoundDamaged(why string) {
	if r.Damaged || !r.Loaded() {
		return
	}
	r.Damaged, r.Forced, r.FetchAt, r.Strikes = true, false, 0, 0
	r.RetryAt, r.ParkFailures = 0, 0 // The damage is what a change stumbled on.
	r.Epoch++
	r.explain(why)
}

// Repaired notes that the stored records give Root again.
func (r *Repo) Repaired(w World, commit string) {
	r.Commit = commit
	r.Damaged, r.Forced, r.FetchAt, r.Problem = false, false, 0, ""
	r.VerifiedAt, r.FetchedAt, r.Review = w.Wall(), w.Now, true
	r.catchUp()
}

// Irreparable takes an export from which the held records could not be made.
// Attempts become ever rarer, and at once as rare as can be if they are
// hopeless. Only Resync goes on without the lost records.
func (r *Repo) Irreparable(w World, err error, hopeless bool) {
	if hopeless {
		r.Strikes = maxStrikes
	}
	r.FetchFailed(w, err, false)
	r.explain("the stored copy is damaged; a resync takes the host's, but may leave an app's state wrong: " + err.Error())
}
