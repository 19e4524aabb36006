package actor

// A check asks the host for the account's status. Some hosts lack that method, redirect it, or fail on just the accounts that
// they no longer have. These rules say what else to ask such a host, and whose word the replies amount to.

// Reply is what one request to a host has brought.
type Reply struct {
	Claim
	Err     error
	Silent  bool // the host has no answer of its own. Claim is then that of a server which it redirects to, if any
	Evasive bool // it failed in a way that may mean that it lacks the account
}

func (r Reply) confirms() bool { return r.Err == nil && r.Active }

// NeedsOnlyConfirming reports whether the host's cheapest sign that nothing has changed will do.
func (s *State) NeedsOnlyConfirming() bool { return s.Loaded() && s.isRoutine() && !s.Omitted() }

// NeedsHead reports whether to ask for the commit too. Some hosts state a later revision than they have signed.
func (s *State) NeedsHead(status Reply) bool {
	return s.Loaded() && !s.Claimed && status.confirms() && status.Rev > s.Rev && status.Head == 0
}

// NeedsExportsWord reports whether to ask for the start of the export too. Only that can show whether the host serves the account.
func (s *State) NeedsExportsWord(w World, status Reply) bool {
	if s.Refused(w, status.Rev) {
		return (status.Silent || status.confirms()) && s.RefusalIsOld(w, status.Rev)
	}
	unanswered := status.Silent || status.Evasive && s.mayBeDisowned(w, status)
	return unanswered && (!status.Active || !s.isRoutine())
}

// Disowned returns what the replies mean if the host does answer for its other accounts. It reports false if that is no news.
func (s *State) Disowned(w World, status, export Reply) (Claim, bool) {
	announced := s.Witnesses&byStream != 0
	evades := export.Evasive
	if status.Redirected {
		evades = announced && status.Status == Deleted && export.Redirected && !export.Active
	}
	switch {
	case !evades || s.Refused(w, status.Rev) || !s.mayBeDisowned(w, status):
		return Claim{}, false
	case announced:
		return Claim{Status: Deleted}, true
	}
	return Claim{Status: Deactivated}, s.Said == ""
}

// ExportDecides reports whether its reply counts in place of the status.
func (s *State) ExportDecides(w World, status, export Reply) bool {
	if s.Refused(w, status.Rev) {
		return export.confirms()
	}
	return export.Err == nil || status.Silent && !export.Silent
}

// isRoutine reports whether nobody has called the account anything but active.
func (s *State) isRoutine() bool {
	return s.Active() && (s.Heard == "" || s.Heard == heardNothing || s.Heard == heardBadRow)
}

// mayBeDisowned reports whether a host that evades a question about a loaded account is to be compared with its other accounts.
func (s *State) mayBeDisowned(w World, status Reply) bool {
	const beforeHiding, beforePurge = 2, 7 // failures: 3 s, and two minutes
	lasts := func(failures uint8) bool { return status.Silent || s.CheckFailures >= failures }
	unswept := w.Chosen || s.Heard == heardBadRow && s.Witnesses == 0 && lasts(beforeHiding) || s.Witnesses&byStream != 0 && lasts(beforePurge)
	return s.Loaded() && (s.Omitted() || unswept)
}
