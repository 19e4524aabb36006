package actor

// Listed takes a row of a host's listing. A row that matches changes nothing.
func (r *Repo) Listed(w World, host string, c Claim) {
	if r.ignores(w) {
		return
	}
	if r.owesLookup() {
		r.NeedKey(w)
	}
	if r.Host == "" && r.Origin == Unresolved {
		r.Host, r.LookupAt = host, 0
	}
	if host != r.Host {
		r.listedElsewhere(w, c)
		return
	}
	if r.Rev == 0 {
		r.Known = true
		r.listedAs(w, c)
		r.listedAt(w, c)
		if r.Seeded {
			r.Hint = max(r.Hint, c.Rev) // The other mirror's copy may be older.
		}
		return
	}
	r.listedAs(w, c)
	r.listedAt(w, c)
	if r.isWeb() {
		r.expire(w)
	}
}

// Settled reports whether Listed will change nothing, however late, for an active
// row from the repo's own host that has the held commit, or any if none is held.
func (r *Repo) Settled() bool {
	return r.Active() && r.Host != "" && !r.Claimed && !r.isPolled() && r.Omissions == 0 && r.Witnesses == 0 && !r.isWeb() && !r.owesLookup() &&
		(r.Loaded() || r.Known && r.Strikes == 0 && !r.Seeded)
}

// listedElsewhere takes a row from a host that the DID does not name: the old
// or new home of a migrating account, or a liar. It has no say.
func (r *Repo) listedElsewhere(w World, c Claim) {
	switch {
	case !c.Active:
	case r.Rev == 0:
		r.Known = true
		stuck := !r.Active() || r.Host == "" || r.Strikes > 0
		if !r.Active() && r.Origin == Unresolved {
			r.Check = true // The host that listed it first may be the old one.
		} else if stuck && r.Origin != Unresolved && !r.Check && !r.needsLookup() && r.ResolvedAt.Add(strayEvery) <= w.Now {
			// Nothing else would look the DID up again before the first load.
			r.Announced(w)
			r.Check = r.Host != ""
		} else {
			r.suspectMove(w)
		}
	case (c.Rev > r.Rev || !r.Active()) && r.Asked == r.Answered:
		r.askForLookup(w, strayEvery)
	}
}

// Offered takes a row of another mirror's listing.
func (r *Repo) Offered(w World, c Claim) {
	if c.Active && r.Rev == 0 && r.Strikes == 0 && !r.Fetching && !r.ignores(w) {
		r.Known, r.Seeded = true, true
	}
}

// ListingUnreliable has the host asked about a repo whose row may be wrong. So the next row is no answer.
func (r *Repo) ListingUnreliable() {
	if r.Loaded() && !r.Removed() && (!r.Check || r.isPolled()) {
		r.Check, r.Heard = true, heardBadRow
	}
}
