package actor

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"time"
)

// Evidence about an identity is put in the order of the directory's log, and
// the newest wins. When a piece of evidence arrives says nothing, since the
// export and the documents can each lag behind the other.
//
//  1. Export entries have their place in the log. Each retires what it replaces, and one
//     that comes after a later one, as when the log is read backwards, is itself retired.
//  2. A document has no date, so its values and the DID's own log place it. One with a retired key
//     or host, or that a log shows before the held ones, is outdated. Any other is the newest
//     evidence, and the entries that come before the export shows it are older.
//  3. An entry brings a retired value back at once. After maxLag the DID's log does, or
//     else the account's host: see answer.go.
//  4. Events and listings are no evidence. They only prompt a lookup.
//
// While the order is open, no key is used.

// maxLag is how far a document is taken to be behind its directory at worst.
const maxLag = 5 * time.Minute

// dateMargin allows for a difference between the directory's clock and ours.
const dateMargin = 5 * time.Second

// ErrOutdated is an answer to a lookup that cannot be placed yet.
var ErrOutdated = errors.New("its document still has a key or a host that has been replaced")

// errUnplaced is an answer whose key may be new, or one of an older entry that has yet to be read.
var errUnplaced = errors.New("its document has a key that the directory's export has yet to show")

// Entry is a DID's state after one operation in the directory's export.
type Entry struct {
	Identity
	Seq      int64
	First    bool // the operation made the DID
	Repeated bool // the export is being read again from its start
	Earlier  bool // the log is being read backwards, so every later entry has come
	Made     Time // by the directory's clock, if known
}

// Exported takes an entry.
func (r *Repo) Exported(w World, e Entry) {
	id := e.Identity
	if e.Seq < r.DirectorySeq && e.Earlier {
		r.retireEarlier(w, id.marks())
	}
	if e.Seq <= r.DirectorySeq || r.Status == Erased || w.Chosen && r.ID == 0 {
		return
	}
	held, entry := r.held(), id.marks()
	r.Unplaced = r.Unplaced.without(id.mark())
	if r.Displaced != "" && !e.Repeated && !id.Gone {
		r.retire(w, r.Displaced, handleMark(id.Handle))
		r.Displaced, r.OperatedAt = "", max(r.OperatedAt, e.Made)
	}
	differs := entry != held.marks() || !id.Gone && id.Handle != held.Handle || id.Gone && r.Status != Deleted
	// While older entries are still to come, even one that brings no news must leave its place.
	returns := r.Retired.has(mark(id.Handle)) || !id.Gone && r.Retired.has(handleMark(id.Handle))
	if !differs && r.Logged == "" && r.Origin != Unresolved && !returns && !w.DirectoryPartial {
		return
	}
	newest, first := r.entryIsNewest(w, e), r.holdsNothing()
	switch {
	case e.Repeated:
	// An export that has left out the DID's beginning may have left out the held identity. One that has yet to reach it will tell.
	case entry != held.marks() && r.aheadOfExport(w) && (e.First || r.DirectorySeq != 0 || w.DirectoryPartial && !r.heldBefore(w, e)):
		r.retire(w, entry, held.marks())
	default:
		r.retire(w, r.logged(), entry)
		r.retire(w, held.marks(), entry)
	}
	if !e.Repeated && !first && !id.Gone {
		r.retire(w, handleMark(held.Handle), handleMark(id.Handle))
	}
	r.DirectorySeq, r.OperatedAt = e.Seq, max(r.OperatedAt, e.Made)
	if r.LookupFailures > 0 {
		r.LookupAt, r.LookupFailures = 0, 0 // The entry may settle what a document left open.
	}
	switch {
	case newest:
		if entry != held.marks() || r.Origin == Unresolved {
			r.Origin = Exported
		}
		r.adopt(id)
		if r.Rev == 0 && r.Host != "" && r.Inbox == 0 && r.Distrusted <= r.Answered && !r.LookingUp {
			r.Answered, r.LookupAt = r.Asked, 0 // Only the host was being asked for.
		}
	case differs:
		r.Announced(w)
	}
	r.setLogged(entry)
}

// retireOldest reports whether an earlier operation has values that were not known. They have been
// retired for longest, so they are the first to go when there is no room.
func (r *Repo) retireOldest(op Marks) (news bool) {
	for _, was := range []Marks{op.key(), op.host()} {
		if was != blank && !r.held().marks().has(was) && !r.logged().has(was) && !r.Retired.has(was) {
			r.Retired, news = (was + r.Retired).newest(), true
		}
	}
	return news
}

// retireEarlier takes an entry that is older than the newest one taken.
func (r *Repo) retireEarlier(w World, entry Marks) {
	held, logged := r.held().marks(), r.logged()
	if r.retireOldest(entry) {
		r.ChangedAt = w.Now
	}
	if held != logged && (entry == held || entry.key() == held.key() && held.key() != logged.key()) {
		// This places the document that is held before the newest entry.
		r.retire(w, held, logged)
		r.LookupFailures = 0
		r.Announced(w)
	}
}

// entryIsNewest reports whether an entry can be taken without a lookup.
func (r *Repo) entryIsNewest(w World, e Entry) bool {
	switch {
	case r.ignores(w), e.Gone && r.Rev != 0: // A recovery may follow, and a purge cannot be undone.
		return false
	case e.Repeated && w.DirectoryRead: // It would count at once, and may be long out of date.
		return false
	case r.holdsNothing(), r.Origin == Exported && !w.DirectoryRead:
		return true // HasKey waits for the export's end.
	}
	return w.DirectoryRead && r.Logged == ""
}

// aheadOfExport reports whether the held identity is from a document that the
// export has yet to show. If it should have done so long ago, the order is open.
func (r *Repo) aheadOfExport(w World) bool {
	held := r.held().marks()
	return r.Logged != "" && !r.holdsNothing() && !r.Retired.has(held.key()) && !r.Retired.has(held.host()) &&
		(recent(w, r.ChangedAt) || !w.DirectoryRead)
}

// heldBefore reports whether a document showed the held identity before an entry was made.
func (r *Repo) heldBefore(w World, e Entry) bool { return e.Made+w.Ahead > r.ChangedAt.Add(dateMargin) }

// vouched reports whether the export is being followed, and ends at the held identity.
func (r *Repo) vouched(w World) bool {
	return w.ExportCurrent && r.Logged == "" && r.Origin != Unresolved && !r.isWeb() && !r.Unsure
}

// showsRetired reports whether a document is from before a change that has been
// seen. A new key makes it new wherever it is hosted, since accounts do move back.
func (r *Repo) showsRetired(id Identity) bool {
	doc := id.marks()
	if id == (Identity{}) && !r.isWeb() {
		return r.Key != "" // The directory never forgets a DID.
	}
	return r.Retired.has(doc.key()) || r.Retired.has(doc.host()) && (id.Key == r.Key || doc.key() == r.logged().key())
}

// takeDocument adopts a document if it is the newest evidence. overruled says
// that other evidence is ahead of it.
func (r *Repo) takeDocument(w World, a Answer) (overruled bool, err error) {
	id := r.shownBy(a)
	switch r.place(w, id, a) {
	case outdated:
		return true, nil
	case rivalled:
		r.disavow(w, r.rivalIn(a))
		fallthrough
	case open:
		if r.replacedBy(id) && !r.goesBack(id, a.Log) && !r.Unplaced.has(id.mark()) {
			r.Unplaced, r.ChangedAt = r.Unplaced.with(id.mark()), w.Now
		}
		if r.Status == Blocked && id.Key != r.Key {
			r.doubtCopy(id.Key) // No host is asked while the order is open, and the hiding may end meanwhile.
		}
		r.Distrusted = r.Asked
		return false, ErrOutdated
	case newest:
		r.Unplaced = ""
	}
	if r.showsRetired(id) || r.isAheadOf(a.Log) && r.replacedBy(id) {
		r.Check = r.Check || r.Loaded() // Its commits were not taken meanwhile.
	}
	if r.showsRetiredHandle(w, id) && !r.handleReturns(w, id, a) {
		id.Handle = r.Handle
	} else if id.Handle != "" {
		r.Retired = r.Retired.without(mark(id.Handle))
	}
	if a.Log.endsAt(id) && (r.replacedBy(id) || a.Log.Made > r.OperatedAt) {
		r.OperatedAt = a.Log.Made
	}
	if a.Log.endsAt(id) {
		r.LackedAt = 0
	} else if r.replacedBy(id) {
		r.LackedAt = r.ResolvedAt
	}
	if id.Handle != r.Handle && !id.isBlank() && !r.holdsNothing() {
		r.displaceHandle(w)
	}
	logged, held := r.logged(), r.held().marks()
	if r.retire(w, held, id.marks()); held != id.marks() {
		r.retire(w, logged, id.marks())
		r.ChangedAt = w.Now
	}
	r.Origin = Resolved
	r.adopt(id)
	if r.setLogged(logged); a.Log.endsAt(id) {
		for _, op := range slices.Backward(a.Log.Ops) {
			r.retireOldest(op.marks())
		}
	}
	if w.DirectoryPartial && r.DirectorySeq != 0 && logged.key() != id.marks().key() && recent(w, r.ChangedAt) {
		r.Distrusted = r.Asked
		return false, errUnplaced
	}
	return false, nil
}

// displaceHandle leaves the held handle for the next entry to retire, unless an earlier one waits for that.
func (r *Repo) displaceHandle(w World) {
	if r.Displaced == "" && !w.Chosen && !r.isWeb() {
		r.Displaced = handleMark(r.Handle)
	}
}

// retire notes that each of a list of marks has given way to its like in another.
func (r *Repo) retire(w World, old, now Marks) {
	for ; old != ""; old, now = old[markBytes:], now[markBytes:] {
		was, is := old[:markBytes], now[:markBytes]
		r.Retired = r.Retired.without(is)
		// Before a DID is known it is blank too, and a tombstone may still follow that.
		if was != is && !r.Retired.has(was) && (was != blank || r.Status == Deleted || r.DirectorySeq != 0) {
			r.Retired, r.ChangedAt = r.Retired.with(was), w.Now
		}
	}
}

func (s *State) held() Identity {
	if s.Origin == Unresolved {
		return Identity{}
	}
	return Identity{Key: s.Key, Host: s.Host, Handle: s.Handle}
}

// holdsNothing reports whether no source has shown the DID yet. That one did not know it is in no log.
func (s *State) holdsNothing() bool {
	return s.Origin == Unresolved || s.held() == Identity{} && s.Status != Deleted && s.DirectorySeq == 0 && s.Retired == ""
}

func (s *State) logged() Marks {
	if s.Logged == "" {
		return s.held().marks()
	}
	return s.Logged
}

func (s *State) setLogged(entry Marks) {
	if s.Logged = entry; entry == s.held().marks() {
		s.Logged = ""
	}
}

func (r *Repo) isWeb() bool { return strings.HasPrefix(r.DID, "did:web:") }

func recent(w World, t Time) bool { return t != 0 && w.Now < t.Add(maxLag) }

// Marks is a short list of digests, each of a key, a host or a handle.
type Marks string

// The directory takes ten operations an hour for a DID, so maxMarks covers
// maxLag for all but an owner who changes everything at every chance.
const markBytes, maxMarks = 8, 16

// blank is the mark of an absent key or host.
var blank = Marks(make([]byte, markBytes))

// handleMark gives the lack of a handle a mark of its own, since that is replaced like any handle.
func handleMark(handle string) Marks { return mark(cmp.Or(handle, "no handle")) }

// isBlank reports whether the DID is unknown or dead, which says nothing of its handle.
func (id Identity) isBlank() bool { return id == Identity{Gone: id.Gone} }

func mark(value string) Marks {
	if value == "" {
		return blank
	}
	sum := sha256.Sum256([]byte(value))
	return Marks(sum[:markBytes])
}

// marks lists the key and the host.
func (id Identity) marks() Marks { return mark(string(id.Key)) + mark(id.Host) }

// mark stands for the two together.
func (id Identity) mark() Marks { return mark(string(id.marks())) }

func (m Marks) key() Marks  { return m[:markBytes] }
func (m Marks) host() Marks { return m[markBytes:] }

func (m Marks) index(one Marks) int {
	for i := 0; i < len(m); i += markBytes {
		if m[i:i+markBytes] == one {
			return i
		}
	}
	return -1
}

func (m Marks) has(one Marks) bool { return m.index(one) >= 0 }

func (m Marks) with(one Marks) Marks { return (m + one).newest() }

// newest drops the oldest marks if there is no room.
func (m Marks) newest() Marks { return m[max(0, len(m)-maxMarks*markBytes):] }

func (m Marks) without(one Marks) Marks {
	if i := m.index(one); i >= 0 {
		return m[:i] + m[i+markBytes:]
	}
	return m
}
