package actor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A thief's commits are sound while the directory shows their key. Once the owner has the DID back, its host
// is at an earlier revision, to which the mirror cannot go. So the copy is hidden until a later one has replaced it.

// Standing is the latest word on whether the held copy is the owner's. It matters only if that lacks the DID's key.
type Standing uint8

const (
	// Unconfirmed copies go on being served, but once hidden they are not shown again.
	Unconfirmed Standing = iota
	// Confirmed means that the host has named it, or exported its records, since anyone last hid the account,
	// or that it was being served when the operator did.
	Confirmed
	// Continued means that the DID's key has signed a commit which follows it.
	Continued
	// Nullified means that the directory has taken back the operation which gave its key.
	Nullified
	// Disavowed means that the host has an earlier commit with other records.
	Disavowed
)

func (s Standing) hides() bool { return s >= Nullified }

// errDisavowed is the ErrNotNewer of an export that has other records than the held commit, which lacks the DID's key.
var errDisavowed = fmt.Errorf("%w", ErrNotNewer)

const (
	disavowedCopy = aboutHiding + "its copy was signed with a key that has been replaced, and its host is at an earlier revision"
	copyOfOldKey  = aboutHiding + "its copy was signed with a key that has been replaced, and its host's has yet to be fetched"
)

// copyMayBeStolen reports whether a hidden copy may be a thief's.
func (r *Repo) copyMayBeStolen() bool {
	return r.Loaded() && (r.Distrusted > r.Answered || r.Standing.hides() || r.Standing == Unconfirmed && r.copyLacks(r.Key))
}

func (r *Repo) explainPossibleTheft() {
	if r.trusted() {
		r.explain(copyOfOldKey)
	} else {
		r.explain(aboutDID + "must be looked up before the account is shown")
	}
}

// awaitsCopy reports whether nothing else hides the account. It then counts as active for
// all who speak of it, and is shown by the fetch that replaces the copy.
func (s *State) awaitsCopy() bool {
	return !s.Active() && s.Loaded() && s.Objection() == "" && !s.Hidden && !s.HostHidden && !isGone(s.Status)
}

func (r *Repo) copyLacks(key verify.Key) bool {
	held, err := verify.ParseCommit([]byte(r.Commit))
	return err == nil && (key == "" || held.Verify(key) != nil)
}

func (s *State) unconfirm() {
	if s.Standing == Confirmed {
		s.Standing = Unconfirmed
	}
}

// isNullifiedIn reports whether the copy's key is from one of a log's last operations, and only from nullified ones.
func (r *Repo) isNullifiedIn(log []Operation) bool {
	return slices.ContainsFunc(log[max(0, len(log)-maxMarks):], func(op Operation) bool {
		valid := func(other Operation) bool { return !other.Nullified && other.Key == op.Key }
		return op.Nullified && !slices.ContainsFunc(log, valid) && !r.copyLacks(op.Key)
	})
}

func (r *Repo) nullify() {
	r.Standing = Nullified
	r.explain(copyOfOldKey)
	r.askHost()
}

// noteContinued takes a commit under the DID's key that cannot apply while the account is hidden.
func (r *Repo) noteContinued(ev *verify.Event, c verify.Commit) {
	if r.Standing == Continued || !r.Loaded() {
		return
	}
	follows := c.Data == r.Root
	if !follows && ev.Kind == verify.KindCommit && ev.PrevData == r.Root {
		_, prev, err := ev.Prove()
		follows = err == nil && prev == r.Root && !r.Standing.hides() // Nobody signs the operations, so they outweigh no other evidence.
	}
	if follows {
		r.Standing = Continued
	}
}

// olderExport says why an export of an earlier revision is not taken. A host that was
// restored from a backup disavows nothing: the account's key still bears the copy out.
// An export that the host has named need not have that key, since an owner who recovers with a new one may not sign anew.
func (r *Repo) olderExport(w World, c verify.Commit) error {
	why := ErrNotNewer
	named := r.HintHead == 0 || r.HintHead == c.CID.Short() || r.HintHead == c.Data.Short()
	if r.HasKey(w) && r.Key != "" && (named || c.Verify(r.Key) == nil) && r.isDisavowedBy(c, r.Key) {
		why = errDisavowed
	} else if c.Data == r.Root {
		why = errSameRecords
	}
	return fmt.Errorf("%w: it is at %s, before %s", why, c.Rev, r.Rev)
}

// isDisavowedBy reports whether a commit is earlier than the held one, which lacks some key and has other records.
func (r *Repo) isDisavowedBy(c verify.Commit, key verify.Key) bool {
	return c.Rev < r.Rev && c.Data != r.Root && r.copyLacks(key)
}

// rivalIn returns the commit that an answer's host has named. If it named none, that is the held one, which ends the hiding when it is named.
func (r *Repo) rivalIn(a *Answer) atp.ShortCID {
	if a.Head == nil {
		return r.Head()
	}
	return a.Head.CID.Short()
}

// disavow hides the copy. Any other reason for hiding it stands.
func (r *Repo) disavow(w World, rival atp.ShortCID) {
	if r.Standing, r.Rival = Disavowed, rival; r.Said == "" {
		r.withhold(w)
	}
}

// withhold stops the fetches until the host names another commit.
func (r *Repo) withhold(w World) {
	r.say(w, ByExport, Desynchronized)
	r.explain(disavowedCopy)
}

// awaitsLookup reports whether the host must be asked about a disavowed copy once a lookup succeeds: the document that hid it may
// have been stale, or the owner have committed. A waiting commit does not count while the host denies the account, as each denial causes a lookup.
func (r *Repo) awaitsLookup() bool {
	return r.Standing == Disavowed && (r.Distrusted > r.Answered || r.Inbox > 0 && r.Problem == disavowedCopy)
}

// staysDisavowed reports whether the host, which calls the account active, still has nothing that could replace the copy.
func (r *Repo) staysDisavowed(c Claim) bool {
	if r.Standing != Disavowed || r.Newest() > r.Rev || c.Rev > r.Rev || r.holds(c.Head) {
		return false
	} else if c.Rev != 0 {
		return c.Rev < r.Rev || c.Head != 0
	}
	return cmp.Or(c.Head, r.HintHead) == r.Rival
}

// hostNames takes the commit at which the host calls the account active. news says that its last word was another.
func (r *Repo) hostNames(w World, c Claim, news bool) {
	switch {
	case r.Active():
	case r.isAt(c) && !r.Hidden && !r.HostHidden:
		r.Standing = Confirmed
	case r.isAt(c) && r.Standing.hides():
		r.Standing = Unconfirmed // It may name another by the time that the hiding ends.
	case r.awaitsCopy() && r.copyMayBeStolen():
		if r.explainPossibleTheft(); news {
			r.FetchAt, r.Strikes, r.Review = 0, 0, r.Inbox > 0
			r.endFailures()
		}
		if news && c.Rev > r.Rev && !r.Standing.hides() {
			r.FetchAt = w.Now.Add(HintGrace) // After a move the stream usually brings a commit that continues it.
		}
	}
}

// exportedNoLater takes an export that cannot replace a copy which may be a thief's.
func (r *Repo) exportedNoLater(err error) {
	switch {
	case r.Standing != Disavowed && errors.Is(err, errSameRecords):
		r.Standing, r.Problem = Confirmed, ""
		return
	case r.Standing != Disavowed && r.copyLacks(r.Key):
		r.Standing, r.Rival = Disavowed, r.HintHead
	}
	r.askHost() // It says whether the copy is its own after all, or there is no later one.
}
