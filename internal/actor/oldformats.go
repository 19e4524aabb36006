package actor

import (
	"strings"
)

// Rows of earlier formats become evidence as they are read, and are stored so at their next change. The rows
// that index a repo stay as they were written, so each state must give the same Wanted, WakeAt and Phase as before.

// AdoptFormat1 places a repo that was last written before there was a change log.
func (s *State) AdoptFormat1() {
	if s.Status == Erased || s.Status == Blocked {
		s.Status = Deactivated // It was a host's word then.
	}
	if s.Rev == 0 {
		return
	}
	s.InLog = InLog{Load: s.ID, Had: s.Apps, HadNot: s.Skipped}
	if !s.Active() && !s.TellStatus {
		s.InLog.Hidden = 1 // before every position
	}
}

// OldRow is what a row of format 1, 2 or 3 has besides the fields that State still has.
type OldRow struct {
	Format int

	Logged   Marks // of the export's last entry, unless that had the held key and host
	Retired  Marks // former keys, hosts and handles
	LastKey  Marks // of a did:web whose document has none
	Unplaced Marks
	LackedAt Time // set if no log had dated the held key and host
	Unsure   bool // format 2 may have missed an operation

	Beneath                  string // the status under the operator's hiding
	Relay                    string // those that told of a takedown, if Upstream is set, or else ListedBy
	Upstream, Explained, Own bool
	Urgent                   bool // the check of a repo that is not loaded is in the queue for repairs
	SaidDeleted              bool
	CheckStrikes             uint8

	Disavowed, Outdone, Doubted bool
	Unchosen                    bool // format 2 made the state only to hide the account
}

// Adopt completes a state that was read from an old row.
func (s *State) Adopt(old OldRow) {
	if old.Format == 1 {
		s.AdoptFormat1()
	}
	if old.Format == 2 {
		old.Unsure = old.Retired != ""
	}
	if old.Format < 3 {
		// Nothing noted who had asked for a first load. So each that is due counts as chosen, as does one whose DID did not resolve.
		awaitsDID := s.Class <= Hot && s.Origin == FromDocument && (s.Key == "" || s.Host == "")
		s.Tracked = s.Rev == 0 && !old.Unchosen && (s.Known || awaitsDID)
	}
	if s.InLog.Hidden != 0 {
		s.InLog.Reason = s.Status
	}
	s.adoptIdentity(old)
	s.adoptTestimony(old)
}

func (s *State) adoptIdentity(old OldRow) {
	s.FormerKeys, s.FormerHosts = old.Retired.with(old.LastKey), old.Retired
	s.Tombstoned = s.Status == Deleted && s.Origin != Unresolved && s.Key == "" && s.Host == ""
	if s.AnnouncedFor != 0 {
		s.AnnouncedFor = s.AnnouncedFor.Add(dateMargin)
	}
	switch {
	case old.LackedAt != 0 && (old.Logged != "" || s.DirectorySeq == 0):
		s.Origin, s.DirectorySeq = FromDocument, 0
	case s.Origin == FromDocument && old.Logged == "" && s.DirectorySeq != 0:
		s.Origin = FromExport
	case s.Origin == FromDocument && s.OperatedAt != 0:
		s.Origin, s.DirectorySeq = FromLog, 0
	}
	if (old.Unsure || old.Unplaced != "") && s.trusted() {
		s.Distrusted = s.Asked + 1 // Nothing is asked until a commit or a listing comes.
	}
}

// owesLookup reports whether an old row's key waits for a lookup that nothing has asked for yet.
func (s *State) owesLookup() bool { return s.Distrusted > s.Asked }

// MayHoldATheft reports whether a row of an earlier format needs the lookups that now follow each change of a key or a host.
func (r *Repo) MayHoldATheft(w World) bool {
	lately := w.Now < r.ChangedAt.Add(looksAfterChange[len(looksAfterChange)-1])
	return r.Loaded() && r.FormerKeys != "" && !r.isWeb() && (lately || r.copyLacks(r.Key))
}

func (s *State) adoptTestimony(old OldRow) {
	switch {
	case old.Outdone || s.Removed():
	case s.Status == Blocked:
		s.Said = old.Beneath
	default:
		s.Said = s.Status
	}
	if s.Heard == heardUnlisted {
		s.Heard = "" // Its check is in the queue for repairs.
	} else if s.Heard == "" && old.Urgent {
		s.Heard = heardBadRow
	}
	if old.SaidDeleted || s.Heard == Deleted && (old.Format == 2 || s.Host == "") {
		s.Witnesses = byStream
	}
	if old.Disavowed && !old.Doubted {
		s.Standing = Disavowed
	}
	s.CheckFailures = old.CheckStrikes
	if !old.Upstream {
		if s.Rev == 0 {
			s.ListedBy = old.Relay
		}
		return
	}
	stands := told
	switch {
	case old.Explained && old.Relay == "", s.Said == "" && !s.Removed():
		stands = lifted
	case old.Explained:
		stands = echoed
	case old.Own:
		stands = own
	}
	for relay := range strings.SplitSeq(old.Relay, " ") {
		s.Takedowns += stands.by(relay)
	}
}

// StageDrained notes that the leader has put format 1's staged app rows in place.
func (s *State) StageDrained() { s.Stage = 0 }

// HadBy reports whether a consumer of format 1, with this ID as an app, was given the repo then.
func (p InLog) HadBy(app uint32) bool { return app <= p.Had && !p.HadNot.Has(app) }
