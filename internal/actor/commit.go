package actor

import (
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Limits on what one repo's stream events may cost.
const (
	// MaxFuture is how far ahead of the clock a revision may be dated.
	MaxFuture = 5 * time.Minute
	// MaxInboxBytes caps the frames kept for one repo. Past it they are dropped
	// and the repo is fetched.
	MaxInboxBytes = 64 << 20
	// maxBadlySigned caps the inbox for frames whose signature failed, so that
	// forgeries cannot overflow it and force a fetch.
	maxBadlySigned, maxBadlySignedBytes = 64, MaxInboxBytes / 4
	// laxStrikes is where the backoff starts after a commit that cannot be proven.
	// From zero, a few seconds of sound commits would end it before the next came.
	laxStrikes = 2
)

// Outcome is what becomes of a #commit or #sync.
type Outcome uint8

const (
	// Ignore is for a repeat, or an event that a coming fetch will cover.
	Ignore Outcome = iota
	// Reject is for a forged or malformed event.
	Reject
	// Wait keeps the event in the inbox.
	Wait
	// Gap keeps it too; it is sound, but does not follow the held revision.
	Gap
	// Apply means that every check holds.
	Apply
)

// Verdict is an outcome with, for Apply, the proven change.
type Verdict struct {
	Outcome Outcome
	Commit  verify.Commit
	Ops     []atp.Op
}

// Stored describes a frame that comes from the inbox.
type Stored struct {
	Asked uint32 // State.Asked when it was stored
}

// Judge runs the checks on a #commit or #sync. from is nil for a live event.
func (r *Repo) Judge(w World, ev *verify.Event, from *Stored) Verdict {
	if r.Signals(w, ev) {
		if outcome := r.judgeSignal(w, ev, from); outcome != Apply {
			return Verdict{Outcome: outcome}
		}
		r.Track(w)
	}
	if r.ignores(w) {
		return Verdict{Outcome: Ignore}
	} else if ev.Kind == verify.KindCommit && ev.Rev <= r.Rev {
		r.noteOvertaken(ev)
		return r.covered(w, ev)
	}
	first := isFirst(ev)
	awaitedKey := from != nil && r.Seen == 0 && !r.Vetting && r.HasKey(w) // No sound frame precedes it in the inbox.
	if r.Rev == 0 && !r.Fetching && (r.Inbox == 0 || awaitedKey) && !first {
		r.noteStreamed(ev)
		if r.hintBusy(w, ev.Rev); w.Seeding {
			r.Hint = max(r.Hint, ev.Rev) // The seed's copy must not be older.
		}
		return r.covered(w, ev)
	}
	if from == nil && r.Defers(ev) {
		return Verdict{Outcome: Wait}
	}
	c, err := ev.Commit()
	switch {
	case err != nil || future(w, c.Rev):
		return Verdict{Outcome: Reject}
	case c.Rev <= r.Rev:
		return Verdict{Outcome: Ignore}
	case r.awaitKey(w):
		if from == nil && r.Behind {
			r.noteUnverified(w, c.Rev)
		}
		return Verdict{Outcome: Wait}
	case r.Key.Unsupported():
		r.noteUncheckable(w, c.Rev)
		return Verdict{Outcome: Ignore}
	case r.Key == "" || ev.Verify(r.Key) != nil:
		return Verdict{Outcome: r.badSignature(w, from)}
	case r.Vetting || first && w.Unvetted && !r.blocked():
		r.Vetting, r.Review = true, true
		return Verdict{Outcome: Wait}
	}

	r.Seen, r.Known = max(r.Seen, c.Rev), true
	if r.blocked() {
		if r.Active() {
			r.Review = true
		} else if r.noteContinued(ev, c); r.Takedowns.stand() {
			r.checkSparingly(w) // Other relays go on carrying its commits.
		} else if r.Said != "" {
			r.Check = true // A fresh commit suggests that the account is back.
		}
		return Verdict{Outcome: Wait}
	}
	if ev.Kind == verify.KindSync {
		if c.Data == r.Root {
			return Verdict{Outcome: Apply, Commit: c}
		}
		r.fallBehind(w, "the host announced a state that we do not hold")
		return Verdict{Outcome: Gap}
	}
	ops, prev, err := ev.Prove()
	if err != nil {
		r.fallBehind(w, "a signed commit could not be proven: "+err.Error())
		if r.Loaded() {
			r.Strikes = max(r.Strikes, laxStrikes)
		}
		return Verdict{Outcome: Reject}
	}
	if r.Loaded() && (prev != r.Root || r.skips(ev, c)) || !r.Loaded() && (prev != verify.EmptyRoot || !first) {
		r.fallBehind(w, "a commit is missing from the stream")
		return Verdict{Outcome: Gap}
	}
	return Verdict{Outcome: Apply, Commit: c, Ops: ops}
}

func isFirst(ev *verify.Event) bool {
	return ev.Kind == verify.KindCommit && ev.Since == 0 && (ev.PrevData.IsZero() || ev.PrevData == verify.EmptyRoot)
}

// skips reports whether a commit names another than the held one as the last. Some hosts name none, and then the tree is the only link.
func (s *State) skips(ev *verify.Event, c verify.Commit) bool {
	return ev.Since != 0 && ev.Since != s.Rev || !c.Prev.IsZero() && c.Prev.Short() != s.Head()
}

// Deferring reports whether a proven gap is about to be repaired. The export will
// cover most commits that come meanwhile, and the rest are checked as they leave the
// inbox. Checking them now as well would take the CPU that the repair needs.
//
// During a backoff they are checked, since only a sound one may cut it short. So
// they are in an inbox that is filling up, so that forgeries cannot overflow it.
func (s *State) Deferring() bool {
	return s.Served() && s.Behind && s.Seen > s.Rev && (s.FetchAt == 0 || s.Strikes == 0) && s.InboxBytes < maxBadlySignedBytes
}

// Defers reports whether a live event goes to the inbox unchecked. One that may close the gap does not.
func (s *State) Defers(ev *verify.Event) bool {
	return s.Deferring() && ev.Kind == verify.KindCommit && !ev.Follows(s.Rev, s.Root)
}

// Applied moves the repo to a commit that Judge accepted.
func (r *Repo) Applied(w World, c verify.Commit) {
	if !r.Loaded() {
		r.VerifiedAt = w.Wall()
	}
	// A lax host's creates can be proven and its deletes cannot. Were every sound
	// commit to forgive a fetch, each delete would cost another at once.
	if w.Now > r.FetchedAt.Add(backoff(r.Strikes, RetryCap)) {
		r.Strikes = max(r.Strikes, 1) - 1
	}
	r.advance(w, c)
}

// advance is the only place where the held revision moves.
func (r *Repo) advance(w World, c verify.Commit) {
	if c.Rev < r.Rev {
		panic("actor: a verified commit moved the revision backwards")
	}
	if !r.Loaded() {
		r.Apps, r.Skipped = w.LastApp, ""
		r.TellStatus, r.TellIdentity = false, false // The first change carries both.
		r.Hosted = r.Hosted || !r.Seeded
		r.FetchAt, r.Seeded, r.ListedBy = 0, false, ""
		r.poll(w)
	}
	r.Rev, r.Root, r.Commit = c.Rev, c.Data, string(c.Block)
	if r.Seen <= r.Rev {
		r.Seen = 0
	}
	r.Standing, r.Rival = Unconfirmed, 0
	r.ParkFailures, r.Review = 0, r.Inbox > 0
	r.catchUp()
}

// Buffer accounts for a frame that must wait. It reports false if the inbox is
// full, in which case the frame is dropped and a fetch makes up for it.
func (r *Repo) Buffer(w World, ev *verify.Event, size int) bool {
	r.noteStreamed(ev)
	if r.InboxBytes+int64(size) > MaxInboxBytes {
		r.Hint, r.HintAt = max(r.Hint, ev.Rev), 0
		r.fallBehind(w, "too many commits were waiting")
		return false
	}
	r.Inbox++
	r.InboxBytes += int64(size)
	return true
}

// Unbuffer accounts for a frame that has left the inbox.
func (r *Repo) Unbuffer(size int) {
	r.Inbox--
	r.InboxBytes -= int64(size)
}

// Reviewed ends a pass over the inbox.
func (r *Repo) Reviewed(w World) {
	r.Review = r.Inbox > 0 && r.blocked() && r.Active() // A change of status asks for the next itself.
	short := r.Seen > r.Rev || r.Hint > r.Rev && r.HintAt == 0
	if short && !r.Behind && !r.blocked() && (r.HasKey(w) || r.Inbox == 0) {
		r.fallBehind(w, "a newer revision is known of")
	}
}

// blocked reports whether even a perfect commit must wait.
func (r *Repo) blocked() bool {
	return !r.Active() || r.Frozen || r.Vetting || r.Parked() || r.Damaged || r.TellStatus || r.Lacks() && r.Fetching && r.Rev >= r.exported
}

// ignores reports whether the operator has ruled the repo out.
func (r *Repo) ignores(w World) bool {
	return r.Removed() || r.unchosen(w)
}

// hintBusy notes an event for a repo that awaits its first fetch. The event is
// not verified, and only moves the repo up the queue.
func (r *Repo) hintBusy(w World, rev atp.Rev) {
	if r.discover(w); r.Origin != Unresolved {
		r.suspectMove(w)
	}
	if r.Said != "" {
		r.checkSparingly(w) // Anybody can send such an event.
	}
	if r.Class > Hot {
		r.Class = min(r.Class, Backfill) - 1
	}
	r.noteUnverified(w, rev)
}

// checkSparingly takes a weak sign that a hidden account is back.
func (r *Repo) checkSparingly(w World) {
	if !r.Check {
		r.Check, r.CheckAt = true, max(r.DisputedAt.Add(disputeEvery), w.Now)
		r.DisputedAt = r.CheckAt
	}
}

// noteUnverified takes a sign that a repo is still committing during a backoff.
func (r *Repo) noteUnverified(w World, rev atp.Rev) {
	if r.Strikes > 0 && rev != r.Tried {
		r.Tried = rev
		r.retryOnceQuiet(w)
	}
}

func future(w World, rev atp.Rev) bool { return At(rev.Time()) > w.Wall().Add(MaxFuture) }
