package actor

import (
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	// doubtEvery spaces the lookups that bad signatures cause.
	doubtEvery = 2 * time.Second
	// webExpiry is how long a did:web document is believed. It has no change feed.
	webExpiry = 5 * time.Minute
	// strayEvery spaces the lookups caused by a host that the DID does not name.
	strayEvery = RetryCap
	// lagGrace is how far a directory may be behind an #identity event.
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
func (s *State) HasKey(w World) bool {
	return s.Distrusted <= s.Answered && (s.Origin == Resolved || s.Origin == Exported && w.DirectoryRead)
}

// needsLookup leaves out the repos that nothing is waiting for: their first
// fetch resolves them.
func (s *State) needsLookup() bool {
	return s.Asked > s.Answered && s.Status != Untracked && (s.Rev != 0 || s.Inbox > 0 || s.Known && s.Host == "")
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

// Announced takes an #identity event. Nothing more is accepted under the held
// key until a lookup that began after it has answered.
func (r *Repo) Announced(w World) {
	if r.ID == 0 || r.ignores(w) {
		return
	}
	r.Asked++
	r.Distrusted = r.Asked
	r.NeedKey(w)
	if r.Rev == 0 {
		r.retrySooner(w) // Its lookup waits for its fetch.
	}
}

// expire has a did:web document read again once it is old.
func (r *Repo) expire(w World) {
	if strings.HasPrefix(r.DID, "did:web:") && r.Asked == r.Answered && r.ResolvedAt.Add(webExpiry) <= w.Now {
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
		if from.Asked <= r.Answered {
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

// Exported takes an entry of the directory's export.
func (r *Repo) Exported(w World, seq int64, id Identity) {
	switch {
	case r.ignores(w) || seq <= r.DirectorySeq:
	case r.Rev == 0 && r.Origin != Resolved:
		if r.Origin == Exported && w.DirectoryRead && id.Key != r.Key {
			r.Announced(w) // A directory that was replaced is read from its start, retired keys included.
		}
		r.DirectorySeq, r.Origin = seq, Exported
		r.adopt(id)
		r.Review = r.Inbox > 0
		if r.Host != "" && r.Inbox == 0 && r.Distrusted <= r.Answered && !r.LookingUp {
			r.Answered, r.LookupAt = r.Asked, 0 // Only the host was being asked for.
		}
	case id.Key != r.Key || id.Host != r.Host || id.Handle != r.Handle || id.Gone && r.Status != Deleted:
		// The entry may be older than our lookup, so it only prompts another.
		r.DirectorySeq = seq
		r.Announced(w)
	}
}

// BeginLookup returns the number to pass to Resolved.
func (r *Repo) BeginLookup() uint32 {
	r.Asked++
	return r.Asked
}

// Resolved takes the answer to a lookup.
func (r *Repo) Resolved(w World, asked uint32, id Identity) {
	if asked <= r.Answered {
		return // A lookup that began later has answered first.
	}
	// The directory may not have the announced change yet, and only its export
	// would tell us later.
	early := r.Distrusted > r.Answered && r.Loaded() && id == Identity{Key: r.Key, Host: r.Host, Handle: r.Handle} &&
		(!w.DirectoryRead || strings.HasPrefix(r.DID, "did:web:"))
	r.Answered, r.Origin, r.ResolvedAt = asked, Resolved, w.Now
	r.LookupAt, r.LookupFailures = 0, 0
	if r.Asked > r.Answered && r.Distrusted <= r.Answered {
		r.LookupAt = w.Now.Add(doubtEvery)
	} else if early && r.Asked == r.Answered {
		r.doubt(w, lagGrace)
	}
	if strings.HasPrefix(r.Problem, aboutDID) {
		r.Problem = ""
	}
	r.adopt(id)
	r.Review = r.Inbox > 0
	if id.Key != "" && id.Host != "" || id.Gone {
		return
	}
	r.explain(aboutDID + "does not resolve to a signing key and a host")
	if r.Rev == 0 {
		r.Known, r.Check, r.Seeded = false, false, false // Until it is listed or heard of again.
	} else {
		r.Asked++
		r.LookupAt = w.Now.Add(RetryCap)
	}
}

// LookupFailed takes a lookup that gave no verdict.
func (r *Repo) LookupFailed(w World, err error) {
	r.LookupAt = w.Now.Add(backoff(r.LookupFailures, time.Minute))
	r.LookupFailures = more(r.LookupFailures)
	if !r.HasKey(w) {
		r.explain(aboutDID + "could not be looked up: " + err.Error())
	}
}

// aboutDID starts each Problem that a successful lookup ends.
const aboutDID = "the DID "

func (r *Repo) adopt(id Identity) {
	if id.Gone {
		r.Key, r.Host = "", ""
		r.setStatus(Deleted)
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
		r.Check, r.CheckAt = r.Check || r.Rev != 0 || !r.Active(), 0
	}
	r.Key, r.Host, r.Handle = id.Key, id.Host, id.Handle
}

// LookupDue reports whether a lookup should begin now.
func (r *Repo) LookupDue() bool { return r.needsLookup() && r.LookupAt == 0 && !r.LookingUp }
