package actor

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A thief's commits are sound while the directory shows their key. Once the owner has the DID back, its host
// is at an earlier revision, to which the mirror cannot go. So the copy is hidden until a later one has replaced it.

// errDisavowed is the ErrNotNewer of an export that has other records than the held commit, which lacks the DID's key.
var errDisavowed = fmt.Errorf("%w", ErrNotNewer)

const (
	disavowedCopy = aboutHiding + "its copy was signed with a key that has been replaced, and its host is at an earlier revision"
	outdoneCopy   = aboutHiding + "its copy was signed with a key that has been replaced, and its host's has yet to be fetched"
)

// Disavowal is why a copy is hidden although its host calls the account active.
type Disavowal struct {
	Disavowed bool
	Rival     atp.ShortCID // what the host named in place of the held commit
	// Outdone is set while the host may have a later revision, and nobody hides the account. It then
	// counts as active for all who speak of it, and is shown by the fetch that replaces the copy.
	Outdone bool
	// Doubted is set while no export has spoken against the copy. The account keeps the status that hid it.
	Doubted bool
	// Shunned is set from a takedown until the account is active again, whatever status it has in between.
	Shunned bool
}

// showable reports whether the account is active, or will be once a fetch has landed.
func (s *State) showable() bool { return s.Active() || s.Outdone && !s.Hidden && !s.HostHidden }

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

func (r *Repo) copyLacks(key verify.Key) bool {
	held, err := verify.ParseCommit([]byte(r.Commit))
	return err == nil && held.Verify(key) != nil
}

// doubtCopy precedes the return of a hidden account whose host may have another commit. A copy that
// lacks the key in its document may be a thief's, so it waits until the host has named it, or an export has decided.
func (r *Repo) doubtCopy(key verify.Key) {
	if !r.Disavowed && r.Loaded() && key != "" && r.copyLacks(key) {
		r.Disavowed, r.Doubted = true, true
	}
}

// isDisownedBy reports whether neither a document's key nor the host that it names bears the copy out.
func (r *Repo) isDisownedBy(a Answer, key verify.Key) bool {
	return a.Refused && r.copyLacks(key) || a.Head != nil && r.isDisavowedBy(*a.Head, key)
}

// rivalIn returns the commit that an answer's host has named. If it named none, that is the held one, which ends the hiding when it is named.
func (r *Repo) rivalIn(a Answer) atp.ShortCID {
	if a.Head == nil {
		return r.Head()
	}
	return a.Head.CID.Short()
}

// disavow hides the copy. Any other reason for hiding it stands.
func (r *Repo) disavow(w World, rival atp.ShortCID) {
	if r.Disavowed, r.Doubted, r.Rival = true, false, rival; r.saidActive() {
		r.withhold()
		r.poll(w)
	}
}

func (r *Repo) withhold() {
	r.decide(ByExport, Desynchronized)
	r.explain(disavowedCopy)
}

// awaitsLookup reports whether the host must be asked about a disavowed copy once a lookup succeeds: the document that hid it may
// have been stale, or the owner have committed. A waiting commit does not count while the host denies the account, as each denial causes a lookup.
func (r *Repo) awaitsLookup() bool {
	return r.Disavowed && (r.Distrusted > r.Answered || r.Inbox > 0 && r.Problem == disavowedCopy)
}

// staysDisavowed reports whether the host, which calls the account active, still has nothing that could replace the copy.
func (r *Repo) staysDisavowed(c Claim) bool {
	if !r.Disavowed || r.Doubted || r.Newest() > r.Rev || c.Rev > r.Rev || r.holds(c.Head) {
		return false
	} else if c.Rev != 0 {
		return c.Rev < r.Rev || c.Head != 0
	}
	return cmp.Or(c.Head, r.HintHead) == r.Rival
}

// reconsider takes the word of a host that calls the account active, unless it staysDisavowed.
func (r *Repo) reconsider(c Claim) {
	// Each ordinary move brings a later commit under a new key, so that alone is no cause for doubt.
	shunned := r.Shunned || r.Status == Blocked || (Claim{Status: r.said()}).TakenDown() // Earlier formats have only the status.
	if !r.Active() && !r.isAt(c) && (shunned || c.Rev < r.Rev && (c.Rev != 0 || c.Head != 0)) {
		r.doubtCopy(r.Key)
	}
	if r.Disavowed && !r.Outdone {
		r.FetchAt, r.Strikes = 0, 0
		r.endFailures()
		r.explain(outdoneCopy)
	}
	if r.Disavowed && r.isAt(c) {
		r.endDisavowal()
		r.Problem = ""
	}
}

// settleDoubt takes an export that is no later than a doubted copy.
func (r *Repo) settleDoubt(err error) {
	if errors.Is(err, errSameRecords) {
		r.endDisavowal()
		r.Problem = ""
	} else {
		r.Doubted, r.Rival = false, r.HintHead
	}
}

func (r *Repo) endDisavowal() {
	outdone := r.Outdone
	if r.Disavowal = (Disavowal{}); outdone {
		r.setStatus("")
	}
}
