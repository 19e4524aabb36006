package actor

import "encoding/binary"

// An app may ask for active accounts only. It then loses a hidden account's records, and
// counts among State.Skipped, so that a replay gives them back when the account returns.
// A return does not call that off: readers of the app's log may have been told to forget the account.

// NeedsWithdrawal reports whether such an app is to lose the records now. A damaged copy is no
// reason to wait while the account is hidden, since it is not fetched and so cannot be repaired.
func (s *State) NeedsWithdrawal() bool { return s.Withdraw && (!s.Active() || !s.Damaged) }

// Told follows each time that the apps hear of the account. activeOnly are the apps of that kind.
func (r *Repo) Told(activeOnly AppSet) {
	r.Withdraw = r.Loaded() && (r.Withdraw || !r.Active()) && r.holders(activeOnly) != ""
}

// Withdrawn records that they have lost the records.
func (r *Repo) Withdrawn(activeOnly AppSet) {
	r.Skipped, r.Withdraw, r.ParkFailures = r.Skipped+r.holders(activeOnly), false, 0
}

// holders returns those of some apps that have the records.
func (s *State) holders(apps AppSet) (have AppSet) {
	for ; apps != ""; apps = apps[4:] {
		if id := binary.BigEndian.Uint32([]byte(apps[:4])); s.HasSeen(id) {
			have = have.With(id)
		}
	}
	return have
}
