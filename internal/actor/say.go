package actor

// Who may say what about an account. Every change of status goes through
// [Repo.decide], and so through this table. docs/accounts.md gives the reasons.

// Party is someone who speaks of an account.
type Party uint8

const (
	// ByStranger is a seed, a host that the DID does not name, or a server that the host redirects to.
	ByStranger Party = iota
	// ByRelay is a source's stream, its listing, its getRepoStatus or its list of banned hosts.
	ByRelay
	// ByListing is a row of the current host's listRepos, which may be stale.
	ByListing
	// ByHearsay is the latest event or row, once the host has turned out to give no answer of its own.
	ByHearsay
	// ByHost is the current host's own reply to getRepoStatus or getLatestCommit.
	ByHost
	// ByExport is its own reply to getRepo.
	ByExport
	// ByOmission is its failure to list or to confirm this account, while it does both for others.
	ByOmission
	// ByDirectory is a tombstone.
	ByDirectory
	// ByOperator is one of the orders.
	ByOperator
)

var powers = [...]struct{ hide, show, purge, track bool }{
	ByStranger:  {},
	ByRelay:     {hide: true},
	ByListing:   {hide: true},
	ByHearsay:   {hide: true, show: true},
	ByHost:      {hide: true, show: true, purge: true},
	ByExport:    {hide: true, show: true, purge: true},
	ByOmission:  {hide: true, purge: true},
	ByDirectory: {hide: true, purge: true},
	ByOperator:  {hide: true, show: true, purge: true, track: true},
}

// decide takes as much of a party's word as it has the power to give. A
// deletion by one that cannot purge only hides.
func (r *Repo) decide(by Party, status string) {
	may, said := powers[by], r.said()
	if status == Deleted && !may.purge && said != Deleted {
		status = Deactivated
	}
	switch {
	case status == said:
	case (IsRemoval(status) || IsRemoval(said)) && !may.track:
	case status == "" && !may.show, status != "" && !may.hide:
	default:
		r.setStatus(status)
	}
}

// setStatus puts the operator's hiding on top of what has been said. That never keeps a purge away.
// Nobody's word shows a disavowed copy.
func (r *Repo) setStatus(said string) {
	status := said
	r.Shunned = said != "" && r.Loaded() && (r.Shunned || Claim{Status: said}.TakenDown())
	if r.Outdone = r.Disavowed && said == ""; r.Outdone {
		status = Desynchronized
		if r.Doubted && !r.Active() && !isGone(r.Status) {
			status = r.Status
		}
	}
	if r.Beneath = ""; (r.Hidden || r.HostHidden) && !isGone(said) {
		status, r.Beneath = Blocked, said
	}
	if status != r.Status {
		r.TellStatus = r.TellStatus || r.Rev != 0 && !r.Removed() // Its next load tells of a repo that is tracked again.
		r.Status, r.Withdraw = status, r.Loaded()
		r.InLog.HasStatus = false
		r.RetryAt, r.Review = 0, r.Inbox > 0 // The change that an app failed on must not hold this one up.
	}
	r.Epoch++
}

// said is the status that the account would have if the operator had not hidden it, and its copy did not wait to be replaced.
func (s *State) said() string {
	if s.Outdone {
		return ""
	} else if s.Status == Blocked {
		return s.Beneath
	}
	return s.Status
}

func (s *State) saidActive() bool { return s.said() == "" }
