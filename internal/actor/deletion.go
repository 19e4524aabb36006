package actor

import "time"

// The host that an account has left denies it, drops it from its listing, and may announce its deletion. Nothing need
// tell of the move. So a purge, which apps cannot undo, waits until the directory has come to the time of the denial.

// A directory that lags answers as a quiet one does, so that wait must end within the ten minutes that a purge may take.
// A deletion that is known from its first promptDenial leaves room for longestMoveWait. Any other may be minutes old.
const promptDenial, longestMoveWait = 30 * time.Second, 8*time.Minute + 30*time.Second

// WaitsLongest reports whether the account's purge has that room.
func (s *State) WaitsLongest() bool { return s.Witnesses&promptly != 0 }

// Hasten gives it up.
func (s *State) Hasten() { s.Witnesses &^= promptly }

// moveWait is how long after the denial a lookup must come, if the export does not vouch for that time.
func (s *State) moveWait() time.Duration {
	if s.WaitsLongest() {
		return longestMoveWait
	}
	return maxLag
}

func (r *Repo) knownUpToDenial(w World) bool {
	return r.exportCovers(w) && w.VouchedUntil >= r.DeniedAt || r.ResolvedAt >= r.DeniedAt.Add(r.moveWait())
}

func (r *Repo) toldOfDeletion(w World) {
	if r.Witnesses&byStream == 0 && r.Said != Deleted && r.Loaded() {
		r.DeniedAt = w.Now
	}
	r.Witnesses |= byStream
}

// deletionIsWitnessed reports whether two parties agree that a loaded account is gone. A DID that names no host is one.
func (s *State) deletionIsWitnessed() bool {
	if s.Host == "" {
		return s.Loaded() && s.Said != "" && (s.Witnesses&byStream != 0 || s.isAbandoned())
	}
	return s.Loaded() && s.Said == Deleted && !s.Check && s.hasWitness()
}

// isAbandoned reports whether a DID that names no host has been left so for longer than a move takes.
func (s *State) isAbandoned() bool {
	return s.ChangedAt != 0 && s.ResolvedAt >= s.ChangedAt.Add(arrivalLasts)
}

// DeletedBy returns the host, if it has had the account and has announced its deletion. An account that
// comes back there is a new one. Any other return shows that the deletion was wrongly inferred.
func (s *State) DeletedBy() string {
	if s.Witnesses&byStream == 0 || s.MayBeArriving() {
		return ""
	}
	return s.Host
}

// hasWitness reports whether anybody bears a denial out. The listing of a host that has never had the account says nothing.
func (s *State) hasWitness() bool {
	return s.Witnesses&^byListing != 0 || s.Witnesses != 0 && !s.MayBeArriving()
}

// MayBeArriving reports whether the DID has come to name a host that is not known to have had the account.
func (s *State) MayBeArriving() bool { return !s.Hosted && s.FormerHosts != "" && s.ChangedAt != 0 }

// hasJustMoved reports whether a relay may still take the last host's word for the account's.
func (s *State) hasJustMoved() bool {
	return s.MayBeArriving() && s.ResolvedAt < s.ChangedAt.Add(maxLag)
}

func (s *State) denialEnds() Time {
	if s.MayBeArriving() {
		return s.DeniedAt.Add(arrivalLasts)
	}
	return s.DeniedAt.Add(denialLasts)
}

func (r *Repo) mayHaveMoved(w World) bool {
	betweenHosts := r.Host == "" && r.ResolvedAt < r.ChangedAt.Add(maxLag)
	return betweenHosts || r.hasJustMoved() || !r.trusted() || !recent(w, r.ResolvedAt) || r.awaitsAnnounced(w) || !r.knownUpToDenial(w)
}

func (r *Repo) awaitsAnnounced(w World) bool {
	return r.expectsChange(w) && !r.showedAnnounced() && w.Now < r.announcedShows(w)
}

// announcedShows is when the directory must have shown the operation of the last #identity event. A stream can
// replay an event at any time, so its date counts. That may be wrong, so it counts only back to the denial.
func (r *Repo) announcedShows(w World) Time {
	made := (r.AnnouncedFor + w.Ahead).Add(2 * dateMargin)
	return min(r.AnnouncedAt, max(made, r.DeniedAt)).Add(maxLag)
}

// awaitsDirectory reports whether a purge waits for the export to go on, or for a later lookup.
func (r *Repo) awaitsDirectory(w World) bool {
	return r.deletionIsWitnessed() && !r.knownUpToDenial(w)
}
