package shard

// stateBytes is about what one repo's state adds to an entry.
const stateBytes = 512

// putState makes the repo's present state a part of the entry. An entry commits
// as a whole, so it needs only each repo's last state, and a state is as large as
// the rest of a commit's writes.
func (e *entry) putState(r *repo) {
	if !r.inEntry {
		r.inEntry, r.before = true, r.saved
		e.repos = append(e.repos, r)
	}
	e.header.Records += r.Records - r.saved.Records
	e.header.Unkept += r.Unkept - r.saved.Unkept
	e.header.Repos.Move(&r.saved, &r.State)
	r.saved = r.State
}

// writeStates adds the rows of putState, as the entry closes.
func (e *entry) writeStates() {
	for _, r := range e.repos {
		e.PutState(r.DID, &r.before, &r.saved)
		r.inEntry = false
	}
}
