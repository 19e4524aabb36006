package actor

import (
	"time"
)

// A host's listing can leave out accounts that the host has. Those that are
// loaded are asked after. The others are found through a relay or the directory.

const (
	// vouchGrace gives the host's listing or the directory's export time to name the host.
	vouchGrace = 2 * time.Minute
	// exportGrace is longer than a first reading of the export.
	exportGrace = 24 * time.Hour
	// After so many failures, a host is asked only rarely about a DID that may well be junk.
	probeTries = 4
	// lastingOmission is how many listings must leave an account out. One can miss it by chance.
	lastingOmission = 2
)

// Vanished notes that a whole listing of the repo's host left it out.
func (r *Repo) Vanished() {
	if r.Loaded() && !r.Removed() {
		if r.Check = true; r.Heard == "" || r.Heard == heardNothing || r.Heard == heardBadRow {
			r.Heard = heardUnlisted
		}
		if r.Omissions == lastingOmission-1 {
			r.CheckAt = 0
		}
		r.Omissions = min(r.Omissions+1, lastingOmission)
	}
}

// Omitted reports whether the host's whole listings keep leaving the account out.
func (s *State) Omitted() bool { return s.Omissions >= lastingOmission }

// Vouched takes a row in which a relay lists the account as active.
func (r *Repo) Vouched(w World) {
	if !r.Loaded() && r.Problem == hostIsBanned && !r.ignores(w) {
		r.Check = true // Its host may have no listing. While the ban lasts, that calls the check off.
	}
	if r.Status == Deleted && r.Rev != 0 && r.Host != "" {
		r.checkSparingly(w) // It may be back at such a host.
	}
	if r.Known || r.Rev != 0 || !r.Active() || r.ignores(w) {
		return
	}
	if w.Seeding {
		r.FetchAt = w.Now.Add(discoverGrace) // The seed may be about to offer it.
	}
	if r.Known = true; r.Host == "" && r.Asked == r.Answered {
		r.Asked++
		r.LookupAt = w.Now.Add(vouchGrace)
		if w.DirectoryRead && !w.DirectoryPartial || r.isWeb() {
			r.LookupAt = w.Now.Add(discoverGrace)
		} else if r.exportWillName(w) {
			r.LookupAt = w.Now.Add(exportGrace)
		}
	}
}

// exportWillName reports whether only a relay's list has told of the repo, and the export is on its way to the DID.
func (r *Repo) exportWillName(w World) bool {
	onlyListed := r.Origin == Unresolved && r.Host == "" && r.Class >= Backfill && r.Inbox == 0 && !r.Tracked && !r.Check
	return onlyListed && w.AwaitsExport() && w.exportIsUp() && !r.isWeb()
}

// discover notes that the stream has mentioned the repo.
func (r *Repo) discover(w World) {
	if !r.Known {
		r.Known, r.FetchAt = true, w.Now.Add(discoverGrace)
		if r.Host == "" {
			r.Asked++
			r.LookupAt = max(w.Now.Add(discoverGrace), r.ResolvedAt.Add(RetryCap))
		}
	} else if r.Origin == Unresolved && r.LookupAt != 0 {
		r.lookBy(w, w.Now.Add(discoverGrace))
	}
}

// Unconfirmed reports whether only the directory says that the repo is on its
// host, and the host has not been asked.
func (s *State) Unconfirmed() bool {
	return !s.Known && !s.Probed && s.Rev == 0 && s.Host != "" && s.Origin != Unresolved && s.Active() && !s.Check
}

// Probe asks the host, once, whether it has an account that it does not list.
func (r *Repo) Probe() {
	if r.Unconfirmed() {
		r.Probed, r.Check = true, true
	}
}

// ProbeAbandoned reports whether the host was asked about the DID, and said neither that it has it nor that it does not.
func (s *State) ProbeAbandoned() bool {
	return s.Probed && !s.Known && s.Rev == 0 && s.Active() && (!s.Check || s.CheckFailures >= probeTries)
}

// ForgetProbe lets such a DID be asked about again.
func (r *Repo) ForgetProbe() {
	if r.ProbeAbandoned() {
		r.Probed, r.Check, r.CheckAt, r.CheckFailures, r.Problem = false, false, 0, 0, ""
	}
}
