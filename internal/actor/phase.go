package actor

// Phase is how a repo stands. It is derived from the state, and the first that fits counts.
type Phase uint8

// The phases.
const (
	PhaseUnheard    Phase = iota // only the directory knows of it
	PhaseDamaged                 // its stored copy is wrong
	PhaseParked                  // an app has failed on it
	PhaseHidden                  // its account is not active
	PhaseFailing                 // its first fetch has failed
	PhaseWaiting                 // for its first fetch
	PhaseBehind                  // only a fetch can bring it up to date, or its host names another commit
	PhaseCatchingUp              // commits wait for a key, or for a large change to finish
	PhaseInSync
)

// Phase names the state.
func (s *State) Phase() Phase {
	switch {
	case !s.Known && s.Rev == 0:
		return PhaseUnheard
	case s.Damaged:
		return PhaseDamaged
	case s.Parked():
		return PhaseParked
	case !s.Active():
		return PhaseHidden
	case !s.Loaded() && s.Strikes > 0:
		return PhaseFailing
	case !s.Loaded():
		return PhaseWaiting
	case s.Behind || s.Claimed:
		return PhaseBehind
	case s.WaitsForKey() || s.Seen > s.Rev:
		return PhaseCatchingUp
	}
	return PhaseInSync
}

// WaitsForKey reports whether no key may be used, while commits are kept or lookups have failed to settle it.
func (s *State) WaitsForKey() bool {
	return s.Distrusted > s.Answered && (s.Inbox > 0 || s.LookupFailures > 0)
}
