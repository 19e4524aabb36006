package sim

// These faults spoil what a host says of its accounts, and leave the accounts alone.

// hideFromListing has the host leave an account out of listRepos.
func (n *Network) hideFromListing(f *fault, a *account) { a.armed.hold(n, f) }

// omits reports whether the host's listing leaves an account out.
func (h *Host) omits(index int) bool {
	a := h.net.existing(index)
	if a == nil {
		return false
	}
	f := a.armed.of("unlisted")
	if f != nil {
		f.fire(index)
	}
	return f != nil
}

// statedRev is what the host gives for a repo's revision, in any reply.
func (h *Host) statedRev(index int, s standing) any {
	f := h.faults.of("host-empty-rev", "host-number-rev", "host-first-rev")
	if f == nil {
		return s.claimedRev()
	}
	f.fire(index)
	switch f.Kind {
	case "host-number-rev":
		return s.rev.Micros()
	case "host-first-rev":
		return h.net.world.Base(index).Rev().String()
	}
	return ""
}

// row is an account's entry in the host's listing.
func (h *Host) row(index int, s standing) listedRepo {
	row := h.net.row(index, s)
	if row.Rev = h.statedRev(index, s); row.Rev != s.claimedRev() {
		row.Head = h.net.headOf(index, s).String() // It is all that a mirror has to go by.
	}
	if f := h.faults.of("host-bare-rows"); f != nil {
		f.fire(index)
		row.Head, row.Rev = "", ""
	}
	return row
}
