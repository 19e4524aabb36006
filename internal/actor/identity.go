package actor

import (
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

// An identity is ordered by the directory's date for it, which the export and the DID's log share.
// The latest wins, so it does not matter which source speaks first. A document has no date, and is
// read only where there is no log. It counts as the latest unless it shows a former key or host.
//
// Events and listings are no evidence of an identity. They only say how recent the evidence must be.

const (
	// maxLag is how far a lookup is taken to be behind its directory at worst.
	maxLag = 5 * time.Minute
	// dateMargin allows for a difference between the directory's clock and another.
	dateMargin = 5 * time.Second
	// keyLife is the age at which a key's evidence is too old, although no event has been missed.
	keyLife = 15 * time.Minute
	// idleLife is the age at which an idle repo's is renewed. If that shows a move and a deletion,
	// the purge takes maxLag more, and a small mirror must still match within ten minutes.
	idleLife = 3*time.Minute + 30*time.Second
	// exportPatience is how long the export may vouch for nothing new before it counts as down.
	exportPatience = 45 * time.Second
)

// Identity is what a DID says at one time.
type Identity struct {
	Key          verify.Key
	Host, Handle string
	Gone         bool // tombstoned
}

// differs reports whether two identities differ in more than the handle.
func (id Identity) differs(other Identity) bool {
	id.Handle = other.Handle
	return id != other
}

func (id Identity) isUsable() bool { return id.Key != "" && id.Host != "" }

// Origin says where the held identity came from.
type Origin uint8

const (
	// Unresolved means that there is none, and Host is only who listed the repo.
	Unresolved Origin = iota
	// FromExport is an operation in the directory's export.
	FromExport
	// FromDocument is a document, which has no date.
	FromDocument
	// FromLog is the last operation in the DID's log.
	FromLog
)

// IdentityEvidence is what the directory, or a did:web's site, has shown of a DID, besides its present key, host and handle.
type IdentityEvidence struct {
	// Tombstoned is set if the DID is dead. A loaded repo keeps Key and Host until a lookup has confirmed that.
	Tombstoned bool

	Origin       Origin
	OperatedAt   Time  // the directory's date for it or, if it is FromDocument, for the last operation before it
	DirectorySeq int64 // its place in the export, or 0 if that has not shown it
	ChangedAt    Time  // when the key or the host was last seen to change
	ResolvedAt   Time  // when the last lookup that answered began

	FormerKeys, FormerHosts Marks
	// Unplaced has what documents have shown that may be later than the held identity, or earlier.
	Unplaced Marks

	AnnouncedAt  Time // when the last #identity event came
	AnnouncedFor Time // the earliest date of an operation that would account for it
}

func (s *State) held() Identity {
	switch {
	case s.Origin == Unresolved:
		return Identity{}
	case s.Tombstoned:
		return Identity{Gone: true}
	}
	return Identity{Key: s.Key, Host: s.Host, Handle: s.Handle}
}

// holdsNothing reports whether no source has known the DID yet.
func (s *State) holdsNothing() bool {
	return s.held() == Identity{} && s.Origin != FromExport && s.OperatedAt == 0 && s.FormerKeys == ""
}

func (r *Repo) isWeb() bool { return strings.HasPrefix(r.DID, "did:web:") }

func recent(w World, t Time) bool { return t != 0 && w.Now < t.Add(maxLag) }

// trusted reports whether there is an identity, and nothing has spoken against it since the last lookup.
func (s *State) trusted() bool { return s.Origin != Unresolved && s.Distrusted <= s.Answered }

// HasKey reports whether signatures may be checked against the held key. Every way in for a commit passes here.
func (r *Repo) HasKey(w World) bool {
	return r.trusted() && r.keyIsRecent(w)
}

func (r *Repo) keyIsRecent(w World) bool {
	return r.KeyReadAt(w) >= max(w.GapAt, w.KeysSince) && !r.keyIsOld(w)
}

// KeyReadAt is the last moment at which the held identity is known to have been the DID's.
func (r *Repo) KeyReadAt(w World) Time {
	if r.exportCovers(w) {
		return max(r.ResolvedAt, w.VouchedUntil)
	}
	return r.ResolvedAt
}

// keyIsOld reports whether the directory has had no occasion for keyLife to show that the key was retired with no event.
func (r *Repo) keyIsOld(w World) bool { return r.unheardFor(w, keyLife) }

func (r *Repo) unheardFor(w World, d time.Duration) bool {
	since := w.Now.Add(-d)
	return r.KeyReadAt(w) <= since && (w.PolledAt <= since || !r.exportCovers(w))
}

// exportCovers reports whether the export would have shown any operation from the held one up to World.VouchedUntil.
func (r *Repo) exportCovers(w World) bool {
	return w.VouchedUntil != 0 && r.Origin != Unresolved && r.joinsExport(w) && !r.isWeb()
}

// joinsExport reports whether no unread part of the export lies after the held identity.
func (r *Repo) joinsExport(w World) bool {
	return r.ResolvedAt >= w.VouchedFrom || w.DirectoryPartial && !w.Chosen && (r.ID == 0 || r.ID > w.JumpRepos)
}

func (w World) exportIsUp() bool { return w.Now < max(w.VouchedUntil, w.PolledAt).Add(exportPatience) }

// exportHasFailed tells an outage from a directory that has no export.
func (w World) exportHasFailed() bool { return w.VouchedUntil != 0 && !w.exportIsUp() }

// followed reports whether the export will tell of the DID's next operation.
func (r *Repo) followed(w World) bool { return w.exportIsUp() && r.exportCovers(w) }

// AwaitsVouching reports whether the key lacks only the export's word, and that is about to come.
func (r *Repo) AwaitsVouching(w World) bool {
	return w.ExportAwaited && r.trusted() && r.joinsExport(w) && !r.isWeb() && !r.HasKey(w)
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

// HasLeft reports whether the account has been seen to move away from a host.
func (s *State) HasLeft(host string) bool { return host != s.Host && s.FormerHosts.has(mark(host)) }

// noteFormer takes an identity from before the held one.
func (s *State) noteFormer(id Identity) {
	held := s.held()
	if id.Key != held.Key || id.Gone != held.Gone {
		s.FormerKeys = s.FormerKeys.withOldest(id.keyMark())
	}
	if id.Host != held.Host {
		s.FormerHosts = s.FormerHosts.withOldest(mark(id.Host))
	}
}

// adopt makes id the held identity, and drops what was said under the last. Set Origin after it.
func (r *Repo) adopt(w World, id Identity) {
	if was := r.held(); !r.holdsNothing() && (id.differs(was) || id.Key != r.Key) {
		r.FormerKeys = r.FormerKeys.with(mark(r.Key)).with(was.keyMark()).without(id.keyMark())
		r.FormerHosts = r.FormerHosts.with(mark(r.Host)).without(mark(id.Host))
		r.ChangedAt = w.Now
	}
	moved, rekeyed, first := id.Host != r.Host, id.Key != r.Key, r.Host == "" && r.Origin == Unresolved
	if !id.Gone && (moved || rekeyed || id.Handle != r.Handle) {
		r.TellIdentity = r.Loaded()
	}
	r.Key, r.Host, r.Handle, r.Tombstoned = id.Key, id.Host, id.Handle, id.Gone
	r.Review = r.Inbox > 0
	r.Known = r.Known || r.Tracked && id.isUsable()
	if moved || rekeyed {
		// Whatever failed under the old identity may work now.
		if r.Tried = 0; r.Strikes > 0 {
			r.Strikes, r.FetchAt = 0, 0
		}
	}
	if rekeyed {
		r.rekeyed()
	}
	if moved {
		r.moved(w, first)
	}
}

func (r *Repo) rekeyed() {
	if !r.Standing.hides() {
		r.Standing = Unconfirmed
	}
	if r.Loaded() && r.Seen > r.Rev {
		// What the former key signed is now only a hint, which one fetch settles.
		if !r.Claimed {
			r.Hint, r.HintAt = max(r.Hint, r.Seen), 0
		}
		r.Seen = r.Rev
	}
}

// AfterGap stops the use of a key whose evidence is older than a gap in the stream of the repo's own host.
func (r *Repo) AfterGap(w World, at Time) {
	if r.HasKey(w) && r.KeyReadAt(w) < at {
		r.distrust(w)
	}
}

// Unannounced precedes a commit at a time when no event would tell of a move, so that a former host could sign it.
// The export must have been polled lately, or the DID looked up just now.
func (r *Repo) Unannounced(w World, lately time.Duration) {
	if r.isWeb() {
		lately = time.Second
	}
	if r.HasKey(w) && r.unheardFor(w, lately) {
		r.distrust(w)
	}
}
