package actor

import (
	"cmp"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	// doubtEvery spaces the lookups that bad signatures cause.
	doubtEvery = 2 * time.Second
	// webExpiry is how long a did:web document is believed. It has no change feed.
	webExpiry = 5 * time.Minute
	// webLimit is the age at which a commit waits for the document to be read. A listing has that done sooner, if there is one.
	webLimit = webExpiry + 10*time.Minute
	// webTries is how many lookups must fail before such a commit stops waiting. That takes at least 15 s.
	webTries = 5
	// strayEvery spaces the lookups caused by a host that the DID does not name.
	strayEvery = RetryCap
	// lagGrace is how long after an #identity event frames are kept for a key that has yet to show.
	lagGrace = 10 * time.Second
	// discoverGrace gives a listing, the export or a first commit the chance to
	// make a request for a newly heard-of repo unnecessary.
	discoverGrace = 2 * time.Second
)

// Identity is what a DID document says.
type Identity struct {
	Key          verify.Key
	Host, Handle string
	Gone         bool // tombstoned
}

// HasKey reports whether the held key and host may be relied on.
func (r *Repo) HasKey(w World) bool {
	return r.Distrusted <= r.Answered && !r.Unsure && (r.Origin == Resolved || r.Origin == Exported && w.DirectoryRead) && r.KeyReadAt(w) >= w.GapAt
}

// KeyReadAt is when the held identity was last known to be current.
func (r *Repo) KeyReadAt(w World) Time {
	if r.isWeb() {
		return r.ResolvedAt
	}
	return max(r.ResolvedAt, w.VouchedUntil)
}

// needsLookup leaves out the repos that nothing is waiting for: their first
// fetch resolves them. One that may have moved cannot wait for a turn at its old host.
func (s *State) needsLookup() bool {
	return s.Asked > s.Answered && !s.Removed() && (s.Rev != 0 || s.Inbox > 0 || s.Known && (s.Host == "" || s.AnnouncedAt != 0))
}

// NeedKey asks for a lookup because there is no key to rely on.
func (r *Repo) NeedKey(w World) {
	if r.Asked == r.Answered {
		r.Asked++
	}
	if r.LookupFailures == 0 {
		r.LookupAt = 0
	}
}

// Announced takes a sign that the identity has just changed.
func (r *Repo) Announced(w World) { r.AnnouncedOn(w, 0) }

// AnnouncedOn takes an #identity event with its date, if it has one. Nothing more is
// accepted under the held key until a lookup that began after it has answered.
func (r *Repo) AnnouncedOn(w World, date Time) {
	if r.ID == 0 || r.ignores(w) {
		return
	}
	if date == 0 || date != r.AnnouncedFor || !recent(w, r.AnnouncedAt) { // It is no repeat.
		near := cmp.Or(date, w.Wall()) < r.AnnouncedFor.Add(2*dateMargin)
		r.Twice, r.Shown = r.expectsChange(w) && (!r.Shown || near), false
	}
	r.AnnouncedAt, r.AnnouncedFor = w.Now, max(r.AnnouncedFor, cmp.Or(date, w.Wall()))
	if r.distrust(w); r.Rev == 0 {
		r.retrySooner(w)
	}
}

// distrust stops the use of the held key until a new lookup has answered.
func (r *Repo) distrust(w World) {
	r.Asked++
	r.Distrusted, r.Aged = r.Asked, false
	r.NeedKey(w)
}

// doubtHost takes a sign that a repo which waits for its first fetch lives
// elsewhere. No turn may ever come at the held host, so the DID is looked up now,
// unless the export will tell.
func (r *Repo) doubtHost(w World) {
	if r.Origin != Exported && !r.vouched(w) && !r.needsLookup() && r.ResolvedAt.Add(strayEvery) <= w.Now {
		r.AnnouncedAt = w.Now.Add(-maxLag) // One lookup will do.
		r.NeedKey(w)
	}
}

// expire has a did:web document read again once it is old.
func (r *Repo) expire(w World) {
	if r.isWeb() && r.Asked == r.Answered && r.ResolvedAt.Add(webExpiry) <= w.Now {
		r.doubt(w, 0)
	}
}

// doubt asks for a lookup, no sooner than gap after the last, while the held
// key stays in use.
func (r *Repo) doubt(w World, gap time.Duration) {
	if at := r.ResolvedAt.Add(gap); r.Asked == r.Answered && at > w.Now {
		r.LookupAt = at
	} else if r.LookupFailures == 0 && at < r.LookupAt {
		r.LookupAt = at // The lookup that is planned would come later.
	}
	r.Asked++
}

// badSignature gives a frame one fresh lookup before calling it forged.
func (r *Repo) badSignature(w World, from *Stored) Outcome {
	if from != nil {
		switch {
		case from.Asked > r.Answered:
		case w.Now < r.AnnouncedAt.Add(lagGrace):
			r.lookAgain(w)
		default:
			return Reject
		}
		return Wait
	}
	r.doubt(w, doubtEvery)
	if r.Inbox >= maxDoubted || r.InboxBytes >= maxDoubtedBytes {
		return Reject
	}
	return Wait
}

// discover notes that the stream has mentioned the repo.
func (r *Repo) discover(w World) {
	if r.Known {
		return
	}
	r.Known, r.FetchAt = true, w.Now.Add(discoverGrace)
	if r.Host == "" {
		r.Asked++
		r.LookupAt = max(w.Now.Add(discoverGrace), r.ResolvedAt.Add(RetryCap))
	}
}

// BeginLookup returns the number to pass to Resolved.
func (r *Repo) BeginLookup() uint32 {
	r.Asked++
	r.LookingUp = true
	return r.Asked
}

// EndLookup follows each BeginLookup. beside says that another was under way when this one began.
func (r *Repo) EndLookup(beside bool) { r.LookingUp = r.LookingUp && beside }

// PutOffLookup delays a lookup for which there is no room.
func (r *Repo) PutOffLookup(w World, d time.Duration) { r.LookupAt = w.Now.Add(d) }

// Resolved takes the answer to a lookup. An error is to be treated as the lookup's failure.
func (r *Repo) Resolved(w World, asked uint32, a Answer) error {
	id := r.shownBy(a)
	if asked <= r.Answered {
		// A lookup that began later has answered first, though perhaps from a replica that lags.
		if id.marks() != r.held().marks() && !r.showsRetired(id) {
			r.Announced(w)
		}
		return nil
	}
	held, confirms := r.held(), r.Origin == Exported && recent(w, r.ChangedAt)
	chosen := w.Chosen && !r.ignores(w)
	recheck := r.awaitsLookup()
	r.Aged = false
	overruled, err := r.takeDocument(w, a)
	if err != nil {
		return err
	}
	if r.Doubted && r.Status == Blocked && !overruled && r.Key != "" && !r.copyLacks(r.Key) {
		r.endDisavowal() // The document that caused the doubt was stale.
	}
	r.Known = r.Known || chosen && r.Rev == 0
	r.Answered, r.ResolvedAt = asked, w.Now
	r.LookupAt, r.LookupFailures = 0, 0
	r.Review = r.Inbox > 0
	r.Check = r.Check || recheck
	if strings.HasPrefix(r.Problem, aboutDID) {
		r.Problem = ""
	}
	// A change is the announced one only if its date, where there is one, fits.
	dated := r.OperatedAt != 0 && (a.Log.served() || held == r.held())
	fits := !r.Twice && (!dated || r.OperatedAt >= r.AnnouncedFor.Add(-dateMargin))
	switch shown := !overruled && (confirms || held != r.held()); {
	case r.Distrusted > r.Answered:
	case !recent(w, r.AnnouncedAt) || r.Rev == 0 && r.vouched(w) || a.Log.onlyCreatedAt(r.AnnouncedFor):
		r.AnnouncedAt, r.AnnouncedFor, r.Twice, r.Shown = 0, 0, false, false
	case shown && fits:
		r.Shown = true // It may still be an earlier change than was announced, so commits go on needing a fresh lookup.
		r.Twice = !dated && held.Host == r.Host && !confirms
	case overruled || !r.vouched(w) && !r.Shown:
		r.lookAgain(w)
	}
	if r.Asked > r.Answered && r.Distrusted <= r.Answered && r.LookupAt == 0 {
		r.LookupAt = w.Now.Add(doubtEvery)
	}
	if r.Unsure = false; r.Asked == r.Answered && r.awaitsHandle(w) {
		r.doubt(w, lagGrace)
	} else if r.Asked == r.Answered && !r.agreesWith(a.Identity) {
		r.doubt(w, maxLag) // Should the document be right after all, nothing else may ever say so.
	}
	if r.Key != "" && r.Host != "" || id.Gone && !overruled || r.Status == Deleted && overruled {
		return nil
	}
	r.explain(aboutDID + "does not resolve to a signing key and a host")
	if r.Rev == 0 {
		r.Known, r.Check, r.Seeded = false, false, false // Until it is listed or heard of again, or a chosen one resolves.
		if chosen {
			r.Class = Hot
		}
	} else if r.Asked == r.Answered {
		r.doubt(w, RetryCap)
	}
	return nil
}

func (r *Repo) agreesWith(id Identity) bool {
	return id.marks() == r.held().marks() && (id.Handle == r.Handle || r.Gone())
}

// awaitsHandle reports whether an entry has lately given a handle that is not held, as while the account was gone.
func (r *Repo) awaitsHandle(w World) bool {
	return r.Handle == "" && !r.Gone() && recent(w, r.ChangedAt) && r.Retired.has(handleMark(""))
}

// lookAgain plans another lookup for an announced change, ever more rarely.
func (r *Repo) lookAgain(w World) {
	if age := time.Duration(w.Now-r.AnnouncedAt) * time.Millisecond; r.Asked == r.Answered {
		r.doubt(w, min(max(lagGrace/2, 2*age), maxLag-age))
	}
}

// expectsChange reports whether an announced change may have yet to show in the directory.
// A host announces an operation after it is made, so an export that has come to a later one has shown it.
func (r *Repo) expectsChange(w World) bool {
	passed := r.vouched(w) && w.ExportedUntil > max(r.AnnouncedAt-w.Ahead, r.AnnouncedFor).Add(dateMargin)
	return recent(w, r.AnnouncedAt) && !passed
}

// mayHaveMoved reports whether a purge must wait for that.
func (r *Repo) mayHaveMoved(w World) bool { return r.expectsChange(w) && (!r.Shown || r.Twice) }

// mayBeReplaced reports whether an announced change can have reached the documents since the last
// lookup, or nothing has had a did:web looked up for too long.
func (r *Repo) mayBeReplaced(w World) bool {
	return r.expectsChange(w) && r.ResolvedAt.Add(doubtEvery) < w.Now || r.isWeb() && r.LookupFailures == 0 && r.ResolvedAt.Add(webLimit) <= w.Now
}

// LookupFailed takes a lookup that gave no verdict.
func (r *Repo) LookupFailed(w World, err error) {
	r.LookupAt = w.Now.Add(backoff(r.LookupFailures, time.Minute))
	r.LookupFailures = more(r.LookupFailures)
	if r.Aged && r.LookupFailures >= webTries {
		// The site is down, and nothing speaks against its last document. The lookups go on.
		r.Distrusted, r.Aged, r.Review = r.Answered, false, r.Inbox > 0
		if strings.HasPrefix(r.Problem, aboutDID) {
			r.Problem = ""
		}
	}
	if !r.HasKey(w) {
		r.explain(aboutDID + "could not be looked up: " + err.Error())
	}
}

// aboutDID starts each Problem that a successful lookup ends.
const aboutDID = "the DID "

// adopt makes id the held identity.
func (r *Repo) adopt(id Identity) {
	r.Review = r.Inbox > 0
	if id.Key != r.Key && r.Loaded() && r.Seen > r.Rev {
		// What the retired key signed is now only a hint, which one fetch settles.
		if !r.Claimed {
			r.Hint, r.HintAt = max(r.Hint, r.Seen), 0
		}
		r.Seen = r.Rev
	}
	if id.Key != "" {
		r.LastKey = ""
	} else if r.Key != "" && r.isWeb() {
		r.LastKey = r.held().marks().key()
	}
	if id.Gone {
		r.Key, r.Host = "", ""
		r.decide(ByDirectory, Deleted)
		r.Check = false
		return
	}
	moved := id.Host != r.Host
	if moved || id.Handle != r.Handle || id.Key != r.Key {
		r.TellIdentity = r.Loaded()
	}
	if moved || id.Key != r.Key {
		// Whatever failed under the old identity may work now.
		r.Tried = 0
		if r.Strikes > 0 {
			r.Strikes, r.FetchAt = 0, 0
		}
	}
	if moved {
		r.Epoch++
		// Only the new host has a say in the status.
		r.Disputes, r.Refusals, r.Omissions, r.SaidDeleted = 0, 0, 0, false
		r.Check, r.CheckAt = r.Check || r.Rev != 0 || !r.Active(), 0
	}
	rekeyed := id.Key != r.Key
	r.Key, r.Host, r.Handle = id.Key, id.Host, id.Handle
	if r.Status == Blocked && r.Loaded() && rekeyed {
		r.Check, r.CheckAt = true, 0 // An owner may have it back from a thief, which must be known before the hiding ends.
	}
	if r.Status == Blocked && r.HostHidden && moved {
		r.doubtCopy(r.Key) // It ends with this move, before any host can be asked.
	}
}

// Signed checks a commit's signature against the held key.
func (r *Repo) Signed(w World, c verify.Commit) error {
	switch {
	case !r.HasKey(w):
		return ErrNoKey
	case r.Key == "":
		return verify.ErrSignature
	}
	return c.Verify(r.Key)
}

// LookupDue reports whether a lookup should begin now.
func (r *Repo) LookupDue() bool { return r.needsLookup() && r.LookupAt == 0 && !r.LookingUp }
