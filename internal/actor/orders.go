package actor

// Orders is what is kept of the operator's word, besides the status.
type Orders struct {
	// The account, or its host, has been hidden. That never keeps a purge away.
	Hidden, HostHidden bool
	// Tracked is set if the operator has asked for the repo before its first load.
	Tracked bool
	// ErasedAs numbers an erasure within its shard, once no row holds anything of the account.
	ErasedAs uint32
}

// IsRemoval reports whether a status is that of an untracked or erased account.
func IsRemoval(status string) bool { return status == Untracked || status == Erased }

func isOperators(status string) bool { return IsRemoval(status) || status == Blocked }

// Removed reports whether the operator has untracked or erased the account.
func (s *State) Removed() bool { return IsRemoval(s.Status) }

// Erasing reports whether rows may still hold something of an erased account.
func (s *State) Erasing() bool { return s.Status == Erased && s.ErasedAs == 0 }

// unchosen reports whether a mirror of chosen repos has neither loaded the repo nor been asked for it.
func (r *Repo) unchosen(w World) bool { return w.Chosen && r.Rev == 0 && !r.Tracked }

// Track adds a repo on the operator's word, unless it is erased.
func (r *Repo) Track(w World) {
	if r.Status == Erased {
		return
	}
	r.Tracked = r.Tracked || r.Rev == 0
	if !r.Known {
		r.Known, r.Class = true, Hot
		if r.Host == "" {
			r.NeedKey(w)
		} else if w.Chosen {
			r.distrust(w) // No export has kept it current.
		}
		if w.Chosen {
			r.ListedBy = "" // Nor has the relay been heard.
		}
		r.Check = r.Check || w.Chosen && r.Said != ""
	} else if r.Host == "" && r.Origin == Unresolved {
		r.NeedKey(w)
	}
	if r.Status == Untracked {
		r.retrack(w)
	}
}

// retrack brings back a repo of which nothing was followed in the meantime. If
// the purge has yet to come, the copy stays hidden until the host has answered.
func (r *Repo) retrack(w World) {
	r.Testimony, r.ListedBy = Testimony{Takedowns: r.Takedowns}, ""
	if r.Takedowns.stand() {
		r.say(w, ByRelay, Takendown)
	} else if r.Loaded() {
		r.say(w, ByRelay, Deactivated)
	}
	r.Status = r.Said
	r.setStatus(r.verdict(w))
	r.Check, r.Behind = r.Loaded() || r.Takedowns != "", r.Loaded()
	r.TellStatus = r.Loaded() || r.Rev != 0 && !r.Active() // No load will tell of a hidden one.
	r.Announced(w)
}

// Untrack removes a repo on the operator's word, until Track.
func (r *Repo) Untrack() { r.remove(Untracked) }

// Erase is Untrack that also forgets the identity, and that Track does not undo. It
// is always made as a purge, so that consumers hear of it even if the records are gone.
func (r *Repo) Erase() {
	if r.Status != Erased {
		r.remove(Erased)
		r.TellStatus, r.RetryAt = r.Rev != 0, 0
	}
}

func (r *Repo) remove(status string) {
	if r.Status != Erased && r.Status != status {
		r.setStatus(status)
		r.callOff()
	}
}

// callOff drops every request that is planned for the repo's host.
func (s *State) callOff() {
	s.Tracked, s.Known, s.Check, s.CheckAt, s.PollAt, s.FetchAt = false, false, false, 0, 0, 0
	s.Heard, s.CheckFailures = "", 0
}

// Unerase leaves an account untracked, once its erasure has been carried out.
func (r *Repo) Unerase() {
	if r.ErasedAs != 0 {
		r.setStatus(Untracked)
		r.ErasedAs = 0
	}
}

// Hide hides the account on the operator's word, or takes that word back.
func (r *Repo) Hide(hidden bool) { r.setHiding(&r.Hidden, hidden) }

// HideHost says whether the operator has hidden the repo's host. Call it around every event.
func (r *Repo) HideHost(hidden bool) {
	// Until the DID is resolved, Host is only who listed it.
	r.setHiding(&r.HostHidden, hidden && (r.Loaded() || r.Origin != Unresolved))
}

func (r *Repo) setHiding(order *bool, hidden bool) {
	if *order == hidden {
		return
	}
	if *order = hidden; hidden && r.Served() && r.Said == "" && !r.Claimed && r.Standing == Unconfirmed {
		r.Standing = Confirmed // To take the order back shows no more than was shown, until something else changes.
	} else if r.awaitsCopy() && r.copyMayBeStolen() {
		r.Review = r.Inbox > 0
		r.explainPossibleTheft()
		r.askHost()
	}
}

// Resync asks for a fetch and a status check whatever we believe.
func (r *Repo) Resync(w World) {
	if r.ignores(w) {
		return
	}
	r.Forced, r.Known, r.Class = r.Loaded(), true, Repair
	r.FetchAt, r.Strikes, r.CheckFailures, r.Tried, r.Refusals, r.TakenDownAt = 0, 0, 0, 0, 0, 0
	r.askHost()
	if r.Damaged {
		r.Epoch++ // A repair that is under way does not know that it may accept a loss.
	}
	if r.Parked() {
		r.RetryAt, r.Review = 0, r.Inbox > 0
	}
	if r.Host == "" || w.Chosen && !r.followed(w) {
		r.NeedKey(w) // Only the export tells of a move whose events were missed.
	}
}
