package actor

// AppsMustFollow reports whether the apps are about to hear that the account is hidden, gone or back, or to lose or
// regain its records. It implies HasWorkInHand.
func (s *State) AppsMustFollow() bool {
	return s.Loaded() && !s.Parked() && (s.TellStatus || s.NeedsPurge() || s.NeedsWithdrawal() || s.ReplayDue())
}
