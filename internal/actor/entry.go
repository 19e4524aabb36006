package actor

import "time"

// Entry is a DID's state after one operation in the directory's export.
type Entry struct {
	Identity
	Seq      int64
	Made     Time // by the directory's clock, if known
	Repeated bool // the export is being read again from its start, under new numbers
}

// recoveryWindow is how long the directory lets an operation be nullified.
const recoveryWindow = 72 * time.Hour

// order is where a piece of evidence stands against the held identity.
type order uint8

const (
	later order = iota // or level with it
	earlier
	unordered // no key is used until a lookup has settled it
	rivalled  // it is unordered, and if it is right, the held copy is a thief's
)

func (s *State) orderOfEntry(e Entry) order {
	switch {
	case s.holdsNothing():
		return later
	case e.Seq <= s.DirectorySeq:
		return earlier
	case !e.Repeated && (s.Origin == FromExport || s.OperatedAt == 0):
		return later
	case e.Made == s.OperatedAt || e.Made == 0 || s.OperatedAt == 0:
		return unordered
	case e.Made > s.OperatedAt:
		return later
	}
	return earlier
}

// Exported takes an entry.
func (r *Repo) Exported(w World, e Entry) {
	if r.Status == Erased || w.Chosen && r.ID == 0 {
		return
	}
	was := r.IdentityEvidence
	if r.Unplaced != "" {
		r.Unplaced = r.Unplaced.without(e.mark())
	}
	isHeld := !e.differs(r.held()) && (e.Handle == r.Handle || r.Gone())
	switch order := r.orderOfEntry(e); {
	case order == later:
		r.takeEntry(w, e)
	case order == unordered && !isHeld:
		r.distrust(w)
	case isHeld && r.DirectorySeq == 0 && e.Made.Add(time.Second) > r.OperatedAt:
		r.DirectorySeq = e.Seq
	default:
		r.noteFormer(e.Identity)
	}
	if r.LookupFailures > 0 && was != r.IdentityEvidence {
		r.LookupAt, r.LookupFailures = 0, 0 // The entry may settle what a lookup left open.
	}
}

func (r *Repo) takeEntry(w World, e Entry) {
	held := r.held()
	replaces := !r.holdsNothing() && e.differs(held)
	mayBeLater := replaces && r.Origin == FromDocument && e.Made != 0 && e.Made+w.Ahead < r.ChangedAt
	mayNullify := e.Key != held.Key && r.FormerKeys != "" && e.Made < r.OperatedAt.Add(recoveryWindow)
	if e.Gone && r.Loaded() {
		r.Tombstoned, r.ChangedAt = true, w.Now
		r.distrust(w) // A recovery may follow, and a purge cannot be undone.
	} else {
		r.adopt(w, e.Identity)
	}
	r.Origin, r.OperatedAt, r.DirectorySeq = FromExport, e.Made, e.Seq
	switch {
	case mayBeLater:
		r.FormerKeys, r.FormerHosts = r.FormerKeys.without(held.keyMark()), r.FormerHosts.without(mark(held.Host))
		r.Unplaced = r.Unplaced.with(held.mark())
		r.distrust(w)
	case e.Repeated || replaces && r.ResolvedAt != 0 && !w.exportIsUp():
		r.distrust(w) // More entries may follow, which the last lookup has not ruled out.
	case r.Rev == 0 && r.Host != "" && r.Inbox == 0 && r.trusted() && !r.LookingUp:
		r.Answered, r.LookupAt = r.Asked, 0 // Only the host was being asked for.
	case mayNullify && r.Loaded():
		r.askForLookup(w, 0)
	case replaces:
		r.planLookup(w)
	}
}
