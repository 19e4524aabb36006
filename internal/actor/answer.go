package actor

import (
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

// ErrOutdated is an answer to a lookup that cannot be put in order yet.
var ErrOutdated = errors.New("its sources disagree about its key or its host")

// Operation is one line of a DID's log.
type Operation struct {
	Identity
	Made      Time // by the directory's clock
	Nullified bool // by a recovery
}

// ExportWord is what the export says of the held operation.
type ExportWord uint8

// The export's words.
const (
	ExportUnknown ExportWord = iota // it was not asked, or failed
	ExportHas
	ExportLacks // and goes on past its date
	ExportEnds  // before its date
)

// Answer is what a lookup has brought.
type Answer struct {
	Identity              // at the end of the log, or else in the document
	Began     Time        // the lookup
	Log       []Operation // oldest first
	LogFailed bool        // there may be one, but it could not be read

	Export  ExportWord     // if SoughtInExport asked for it
	Head    *verify.Commit // the newest at the Witness, if that gave one
	Refused bool           // the Witness said that it does not serve the account
	Deleted bool           // a relay says so. They are asked about a loaded account that has no host
}

// made is the answer's date, or 0 if it is a document.
func (a *Answer) made() Time {
	if len(a.Log) == 0 {
		return 0
	}
	return max(a.Log[len(a.Log)-1].Made, 1)
}

// isFormer reports whether an identity is from before a change that has been
// seen. A new key makes it new wherever it is hosted, since accounts do move back.
func (r *Repo) isFormer(id Identity) bool {
	if id == (Identity{}) && !r.isWeb() {
		return true // The directory never forgets a DID.
	}
	// A document may show again just what the last one lacked, as after a passing 404.
	resumes := r.Origin == FromDocument && !r.Tombstoned
	key, host := id.keyMark(), mark(id.Host)
	if id.Key != r.Key && (!resumes || r.Key != "" || key != r.FormerKeys.last()) || id.Gone || r.Tombstoned {
		return r.FormerKeys.has(key) || id.Key == r.Key && !id.Gone
	}
	return r.FormerHosts.has(host) && (!resumes || r.Host != "" || host != r.FormerHosts.last())
}

// goesBack reports whether an answer that is not later is known to be from before the held identity.
func (r *Repo) goesBack(a *Answer) bool { return a.made() != 0 || r.isFormer(a.Identity) }

// mayMissLater reports whether an answer lacks something that a document has lately shown.
func (r *Repo) mayMissLater(w World, a *Answer) bool {
	if r.Unplaced == "" || !recent(w, r.ChangedAt) {
		return false
	}
	unplaced := r.Unplaced.without(a.mark())
	for _, op := range a.Log {
		unplaced = unplaced.without(op.mark())
	}
	return unplaced != ""
}

// isLater reports whether an answer by itself shows that it follows the held identity, or is level with it.
func (r *Repo) isLater(w World, a *Answer) bool {
	held, made := r.held(), a.made()
	switch {
	case r.mayMissLater(w, a):
		return false
	case r.holdsNothing() || !a.differs(held):
		return true
	case made == 0:
		// A key that has not been seen is new only if no log, and no unread entry, could show it to be old.
		return !r.isFormer(a.Identity) && !a.LogFailed && (r.Origin == FromDocument || !w.DirectoryPartial)
	}
	hasHeld := slices.ContainsFunc(a.Log, func(op Operation) bool {
		return !op.differs(held) && (made > r.OperatedAt || op.Made == r.OperatedAt)
	})
	return hasHeld || r.isDated() && made > r.OperatedAt && !r.isFormer(a.Identity)
}

func (s *State) isDated() bool { return s.Origin != FromDocument && s.OperatedAt != 0 }

// hasOlderHandle reports whether a log agrees with the held identity but for the handle, and ends before it.
func (r *Repo) hasOlderHandle(a *Answer) bool {
	return !a.differs(r.held()) && a.Handle != r.Handle && a.made() != 0 && a.made() < r.OperatedAt
}

// takesHandle reports whether a later answer's handle is later too.
func (r *Repo) takesHandle(w World, a *Answer) bool {
	switch {
	case r.hasOlderHandle(a):
		return a.Export == ExportLacks || a.Export != ExportHas && (r.OperatedAt+w.Ahead).Add(longLag) <= w.Now
	case a.made() == 0 && !a.differs(r.held()):
		return r.Origin == FromDocument || r.Handle == "" || !r.followed(w)
	}
	return true
}

// takeAnswer changes the evidence as far as the answer's order allows.
func (r *Repo) takeAnswer(w World, a *Answer) error {
	switch r.orderOfAnswer(w, a) {
	case later:
		if r.Loaded() && !r.isLater(w, a) {
			r.askHost() // Its commits were not taken meanwhile.
		}
		r.takeLater(w, a)
	case earlier:
		if r.Tombstoned {
			r.adopt(w, r.held())
		}
	case rivalled:
		r.disavow(w, r.rivalIn(a))
		fallthrough
	case unordered:
		if a.differs(r.held()) && !r.goesBack(a) && !r.Unplaced.has(a.mark()) {
			r.Unplaced, r.ChangedAt = r.Unplaced.with(a.mark()), w.Now
		}
		r.Distrusted = r.Asked
		return ErrOutdated
	}
	return nil
}

func (r *Repo) takeLater(w World, a *Answer) {
	id, held, made := a.Identity, r.held(), a.made()
	if !r.takesHandle(w, a) {
		id.Handle = r.Handle
	}
	replaces, removed := r.holdsNothing() || id.differs(held), a.Export == ExportLacks && id.Key != held.Key
	r.adopt(w, id)
	switch r.Unplaced = ""; {
	case made != 0 && (replaces || id.Handle != held.Handle && made != r.OperatedAt):
		r.Origin, r.OperatedAt, r.DirectorySeq = FromLog, made, 0
	case made > r.OperatedAt:
		r.Origin, r.OperatedAt = FromLog, made
	case replaces:
		r.Origin, r.DirectorySeq, r.ChangedAt = FromDocument, 0, w.Now
	}
	if replaces && w.Chosen {
		r.ChangedAt = w.Now // The export's entries were not taken until now, so a second look must follow.
	}
	if len(a.Log) == 1 && r.AnnouncedFor <= made.Add(dateMargin+time.Second) {
		r.AnnouncedFor = min(r.AnnouncedFor, made) // A DID's creation accounts for any number of events at the time.
	}
	for _, op := range slices.Backward(a.Log) {
		r.noteFormer(op.Identity)
	}
	unvouched := r.Standing == Unconfirmed || r.Standing == Confirmed && r.Status == Blocked // That is not the host's word.
	if r.Loaded() && unvouched && (removed && !r.copyLacks(held.Key) || r.isNullifiedIn(a.Log)) {
		r.nullify()
	}
}
