package actor

// An app may ask for active accounts only. It then loses a hidden account's records, and
// counts among State.Skipped, so that a replay gives them back when the account returns.

// NeedsWithdrawal reports whether such an app is to lose the records now. Deletes from a damaged copy would be partly false.
func (s *State) NeedsWithdrawal() bool { return s.Withdraw && !s.Active() && !s.Damaged }

// Withdrawn records that these apps have lost the records.
func (r *Repo) Withdrawn(apps AppSet) {
	r.Skipped, r.Withdraw, r.ParkFailures = r.Skipped+apps, false, 0
}
