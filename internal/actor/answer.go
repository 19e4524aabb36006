package actor

import (
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

// A document can go back to values that have been replaced, with no operation to show for it. Either its
// server is behind, or the directory has removed an operation, or the DID has no log. The documents and
// logs are the same in each case, so after maxLag two others are heard:
//
//   - If the export still has the operation that is held, the document is behind.
//   - If the host that the document names has since signed a commit with the document's key, it is right.

// longLag is how long after a change a document may go back with only the host's last, older commit to bear it out.
const longLag = time.Hour

// Answer is what a lookup has brought.
type Answer struct {
	Identity      // of the document
	Log      *Log // if NeedsLog asked for it, and it could be read

	// The rest is for an answer that is Contested.
	Stands       bool           // the export has the operation that is held
	SearchFailed bool           // it could not be asked
	Head         *verify.Commit // the newest at the answer's host, if that gave one
	Refused      bool           // that host said that it does not serve the account
}

// placing is where an answer stands against what is held.
type placing uint8

const (
	newest placing = iota
	outdated
	open     // no key is used, and the DID is looked up again
	rivalled // it is open, and if the answer is right, the held copy is a thief's
)

// shownBy returns the later of an answer's document and log, which may come from different replicas.
func (r *Repo) shownBy(a Answer) Identity {
	if a.Log.served() && (slices.Contains(a.Log.Ops, a.Identity) || r.showsRetired(a.Identity)) {
		return a.Log.Ops[len(a.Log.Ops)-1]
	}
	return a.Identity
}

// replacedBy reports whether an identity would take the place of a key or a host.
func (r *Repo) replacedBy(id Identity) bool {
	return !r.holdsNothing() && id.marks() != r.held().marks()
}

// goesBack reports whether an identity is known to have come before the held one.
func (r *Repo) goesBack(id Identity, log *Log) bool {
	return r.showsRetired(id) || r.replacedBy(id) && r.isAheadOf(log) && log.has(id)
}

// mayMissNewer reports whether an answer lacks a recent document that could not be placed, and so may be the later one.
func (r *Repo) mayMissNewer(w World, id Identity, log *Log) bool {
	unplaced := r.Unplaced.without(id.mark())
	if log != nil {
		for _, op := range log.Ops {
			unplaced = unplaced.without(op.mark())
		}
	}
	return unplaced != "" && recent(w, r.ChangedAt)
}

// mendsSite reports whether a did:web shows again just what its last document lacked, as after a passing 404.
// It may also show that key at a host that it has never had.
func (r *Repo) mendsSite(id Identity) bool {
	held, doc := r.held().marks(), id.marks()
	if r.isWeb() && held == blank+blank && id.Host != "" && !r.Retired.has(doc.host()) {
		return r.LastKey == doc.key()
	}
	var lacked Marks
	for _, part := range []func(Marks) Marks{Marks.key, Marks.host} {
		if part(held) == blank {
			lacked += part(doc)
		} else if part(held) != part(doc) {
			return false
		}
	}
	return r.isWeb() && lacked != "" && strings.HasSuffix(string(r.Retired), string(lacked))
}

// isOrdered reports whether what is known so far puts an identity after the held one, or level with it.
func (r *Repo) isOrdered(w World, id Identity, log *Log) bool {
	switch {
	case r.mayMissNewer(w, id, log):
		return false
	case r.mendsSite(id) && (r.Status != Deleted || !recent(w, r.ChangedAt)):
		return true
	case r.goesBack(id, log):
		return !recent(w, r.ChangedAt) && log.served() && !r.isAheadOf(log)
	case !r.replacedBy(id), r.isWeb(), log != nil && !r.isAheadOf(log):
		return true
	}
	// An export that ends at the held identity has shown, and retired, all before it.
	return r.Logged == "" && w.DirectoryRead && !w.DirectoryPartial && !w.Chosen
}

// Contested says what else must be asked about an answer: the export, whether it has an operation with
// the held values, and then a host, if any.
func (r *Repo) Contested(w World, a Answer) (held Identity, host string, search bool) {
	if held = r.held(); r.holdsTombstone() {
		held = Identity{Gone: true}
	}
	switch id := r.shownBy(a); {
	case recent(w, r.ChangedAt):
		return held, "", false
	case !r.isOrdered(w, id, a.Log):
		held.Handle = "" // It may be from a later operation than the one whose date is held.
		return held, id.Host, r.namesFormerHost(id, a.Log) || r.goesBack(id, a.Log) || id.Host != r.Host && !r.mayHaveLeft()
	default:
		return held, "", r.showsRetiredHandle(w, id) && r.isAheadOf(a.Log)
	}
}

func (r *Repo) holdsTombstone() bool { return r.Key == "" && r.Host == "" && !r.isWeb() }

// mayHaveLeft reports whether the account is hidden as one is that has moved away from the held host.
func (r *Repo) mayHaveLeft() bool { return !r.saidActive() && !r.Upstream && !r.Disavowed }

func (r *Repo) namesFormerHost(id Identity, log *Log) bool {
	return id.Host != r.Host && (r.goesBack(id, log) || r.HasLeft(id.Host))
}

// hearsFormerHost reports whether the export is known to lack the operation that left a host, or can never say.
func (r *Repo) hearsFormerHost(w World, a Answer) bool {
	switch {
	case r.OperatedAt != 0 || r.isWeb():
		return !a.SearchFailed
	case r.DirectorySeq != 0:
		return false // Format 2 kept no date to search by.
	}
	undatable := a.Log != nil && !a.Log.served() && (w.Chosen || !w.DirectoryRead)
	return undatable || r.holdsTombstone() || r.mayHaveLeft() && !r.Check
}

func (r *Repo) place(w World, id Identity, a Answer) placing {
	// To overrule an answer is to go on with the held key, which the export may have retired.
	// A did:web has nothing but its document to speak for that key.
	behind := open
	if !r.isWeb() && r.goesBack(id, a.Log) && !r.showsRetired(r.held()) && !r.mayMissNewer(w, id, a.Log) {
		behind = outdated
	}
	if r.namesFormerHost(id, a.Log) && !r.hearsFormerHost(w, a) {
		a.Head = nil
	}
	switch {
	case r.isOrdered(w, id, a.Log):
		return newest
	case recent(w, r.ChangedAt) && (!r.vouched(w) || r.Origin != Exported):
		return open // Either the document is behind, or the change has been undone.
	case recent(w, r.ChangedAt), a.Stands:
		return behind
	case id.Key == "" || id.Host == "":
		// No host can bear this out.
		if a.Log.served() || r.goesBack(id, a.Log) && (a.Log == nil && !r.isWeb() || r.vouched(w)) {
			return behind
		}
		return newest
	case a.Head != nil && id.Host != r.Host && r.mayHaveLeft() && !r.namesFormerHost(id, a.Log) && !a.Log.served() &&
		string(a.Head.Block) == r.Commit:
		return newest // An idle account has taken its last commit along.
	case a.Head != nil && a.Head.DID == r.DID && a.Head.Verify(id.Key) == nil:
		if r.holdsTombstone() && a.Head.Rev >= r.Rev {
			return newest // The export lacks the tombstone, and no key that replaced this one is given up.
		}
		return r.placeSigned(w, id, a.Head)
	case r.isWeb() && r.isDisownedBy(a, id.Key):
		return rivalled
	case a.Head != nil || a.Refused || a.Log.served() || r.vouched(w):
		return behind
	}
	return open
}

// placeSigned places an identity whose host's newest commit has its key.
func (r *Repo) placeSigned(w World, id Identity, head *verify.Commit) placing {
	unsure := open
	if r.isDisavowedBy(*head, id.Key) {
		unsure = rivalled
	}
	switch {
	case head.Rev > r.Rev || At(head.Rev.Time())+w.Ahead > r.ChangedAt.Add(dateMargin) && r.ChangedAt != 0:
		return newest
	case head.Rev < r.Rev && id.Host != r.Host:
		return unsure // The account may have left this copy there, or a thief have led us away from it.
	case w.Now < r.ChangedAt.Add(longLag):
		return unsure // A host need not sign anew when the key changes.
	}
	return newest
}

// showsRetiredHandle reports whether an entry has replaced the handle. Documents retire none.
func (r *Repo) showsRetiredHandle(w World, id Identity) bool {
	return !w.Chosen && !id.isBlank() && id.Handle != r.Handle && r.Retired.has(handleMark(id.Handle))
}

func (r *Repo) handleReturns(w World, id Identity, a Answer) bool {
	switch {
	case recent(w, r.ChangedAt) || a.Log == nil:
		return false
	case a.Log.endsAt(id) && !r.isAheadOf(a.Log) && (r.Handle == "" || slices.Contains(a.Log.Ops, r.held())):
		return true
	}
	return !a.Stands && r.ChangedAt.Add(longLag) <= w.Now
}
