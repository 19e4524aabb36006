package actor

import (
	"cmp"
	"strings"
	"time"
)

// When a DID is looked up.

const (
	// lookupSpacing separates the lookups that commits cause.
	lookupSpacing = 2 * time.Second
	// webExpiry is the age at which a listing has a did:web's document read again. It has no change feed.
	webExpiry = 5 * time.Minute
	// strayEvery spaces the lookups caused by a host that the DID does not name.
	strayEvery = RetryCap
	// lagGrace is how long after an #identity event frames are kept for a key that has yet to show.
	lagGrace = 10 * time.Second
	// discoverGrace gives a listing, the export or a first commit the chance to
	// make a request for a newly heard-of repo unnecessary.
	discoverGrace = 2 * time.Second
	// vouchingPoll spaces the looks at a repo that AwaitsVouching.
	vouchingPoll = time.Second
)

var (
	// looksAfterEvent are for an announced change that the export will not show.
	looksAfterEvent = []time.Duration{5 * time.Second, 15 * time.Second, 45 * time.Second, 135 * time.Second, maxLag}
	// looksAfterChange bound the life of an operation that the directory removes, of which nothing tells.
	looksAfterChange = []time.Duration{maxLag, 30 * time.Minute, 4 * time.Hour, 24 * time.Hour, 7 * 24 * time.Hour}
)

// Lookups is how the lookups of a DID stand. They are numbered, and one that began when Asked
// was n answers every ask up to n. The key may not be used while Distrusted is above Answered.
type Lookups struct {
	Asked, Answered, Distrusted uint32
	LookupAt                    Time // no lookup before; with nothing asked, when to consider one
	LookupFailures              uint8
}

// needsLookup leaves out the repos that nothing is waiting for: their first
// fetch resolves them. One that may have moved cannot wait for a turn at its old host.
func (s *State) needsLookup() bool {
	return s.Asked > s.Answered && !s.Removed() &&
		(s.Rev != 0 || s.Inbox > 0 || s.Tracked && !s.Known || s.Known && (s.Host == "" || s.AnnouncedAt != 0))
}

// LookupDue reports whether a lookup should begin now.
func (r *Repo) LookupDue() bool { return r.needsLookup() && r.LookupAt == 0 && !r.LookingUp }

// LookupIsUrgent reports whether commits cannot do without it, or soon may not.
func (r *Repo) LookupIsUrgent() bool {
	return r.Inbox > 0 || r.Rev != 0 && r.AnnouncedAt >= r.ResolvedAt && r.AnnouncedAt != 0
}

// NeedKey asks for a lookup because there is no key to rely on.
func (r *Repo) NeedKey(World) {
	r.Asked = max(r.Asked, r.Answered+1, r.Distrusted)
	if r.LookupFailures == 0 {
		r.LookupAt = 0
	}
}

// distrust stops the use of the held key until a new lookup has answered.
func (r *Repo) distrust(w World) {
	r.Asked++
	r.Distrusted = r.Asked
	r.NeedKey(w)
}

// askForLookup has the DID looked up, no sooner than gap after the last time, while the held key stays in use.
func (r *Repo) askForLookup(w World, gap time.Duration) {
	r.lookBy(w, r.ResolvedAt.Add(gap))
	r.Asked++
}

func (r *Repo) lookBy(w World, at Time) {
	switch {
	case r.LookupFailures > 0:
	case at <= w.Now:
		r.LookupAt = 0
	case r.LookupAt > at, r.LookupAt == 0 && r.Asked == r.Answered:
		r.LookupAt = at
	}
}

// nextLookup is when the evidence calls for a lookup although nothing else happens, or 0.
func (r *Repo) nextLookup(w World) (at Time) {
	if r.Rev == 0 && !r.Tracked && !recent(w, r.AnnouncedAt) || r.Origin == Unresolved || r.ignores(w) {
		return 0
	}
	firstAfter := func(since Time, looks ...time.Duration) {
		for _, look := range looks {
			if t := since.Add(look); since != 0 && t > r.ResolvedAt {
				at = min(cmp.Or(at, t), t)
			}
		}
	}
	switch {
	case r.followed(w):
	case r.showedAnnounced():
		firstAfter(r.AnnouncedAt, maxLag) // It may have been another operation of the same seconds.
	default:
		firstAfter(r.AnnouncedAt, looksAfterEvent...)
	}
	if !r.held().isUsable() && (!r.followed(w) && (r.Loaded() || w.Chosen) || r.Loaded() && r.Witnesses != 0) {
		firstAfter(r.ResolvedAt, RetryCap)
	} else if r.Loaded() && r.Host == "" {
		firstAfter(r.ResolvedAt, GiveUpCap) // The relays may come to know of its deletion.
	}
	if r.awaitsDirectory(w) {
		firstAfter(r.DeniedAt, r.moveWait())
	}
	if r.FormerKeys+r.FormerHosts != "" && !r.isWeb() {
		firstAfter(r.ChangedAt, looksAfterChange...)
	} else if w.Chosen {
		firstAfter(r.ChangedAt, maxLag)
	}
	return at
}

func (r *Repo) planLookup(w World) {
	if at := r.AnnouncedAt.Add(exportPatience); at > w.Now && r.Rev != 0 && !r.showedAnnounced() {
		r.lookBy(w, at) // The export may have failed already.
	}
	if r.awaitsDirectory(w) && r.Asked == r.Answered {
		r.lookBy(w, max(w.Now.Add(vouchingPoll), w.Now+(w.Now-r.DeniedAt)/4)) // The export may spare the lookup.
	}
	if at := r.nextLookup(w); at > w.Now {
		r.lookBy(w, at)
	} else if at != 0 {
		r.NeedKey(w)
	}
}

// lookupTimeCame follows the end of LookupAt.
func (r *Repo) lookupTimeCame(w World) {
	if r.Asked == r.Answered {
		r.Review = r.Inbox > 0
		r.planLookup(w)
	} else if r.exportWillName(w) {
		r.LookupAt = w.Now.Add(exportGrace)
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
	from := cmp.Or(date, w.Wall()).Add(-dateMargin)
	if repeat := date != 0 && from == r.AnnouncedFor; !repeat && recent(w, r.AnnouncedAt) && from < r.AnnouncedFor.Add(2*dateMargin) {
		from = from.Add(2 * dateMargin) // The last event's operation must not pass for this one's.
	}
	r.AnnouncedAt, r.AnnouncedFor = w.Now, max(r.AnnouncedFor, min(from, w.Wall().Add(maxLag)))
	if r.distrust(w); r.Rev == 0 {
		r.retrySooner(w)
	}
}

// showedAnnounced reports whether the held operation has the date of the last #identity event.
func (s *State) showedAnnounced() bool {
	return s.isDated() && s.AnnouncedFor <= s.OperatedAt && s.OperatedAt <= s.AnnouncedFor.Add(2*dateMargin)
}

// expectsChange reports whether an announced change may have yet to show in the directory.
// A host announces an operation after it is made, so an export that has come to a later one has shown it.
func (r *Repo) expectsChange(w World) bool {
	return recent(w, r.AnnouncedAt) && (!r.followed(w) || w.ExportedUntil <= max(r.AnnouncedAt-w.Ahead, r.AnnouncedFor).Add(dateMargin))
}

// awaitKey reports whether a commit must wait before its signature is checked, and sees to it that the wait ends.
func (r *Repo) awaitKey(w World) bool {
	switch {
	case !r.trusted():
		r.NeedKey(w)
	case r.AwaitsVouching(w):
		r.lookBy(w, w.Now.Add(vouchingPoll))
	case !r.HasKey(w):
		r.distrust(w)
		r.Outdated = r.Asked
	case r.expectsChange(w) && max(r.ResolvedAt, r.lookupEndedAt).Add(lookupSpacing) < w.Now:
		r.distrust(w)
	default:
		return false
	}
	return true
}

// Renewed ends the wait for a lookup that was Outdated, if the export has vouched for the key meanwhile.
func (r *Repo) Renewed(w World, outdated uint32) {
	if outdated != r.Distrusted || outdated <= r.Answered || !r.keyIsRecent(w) {
		return
	}
	if r.Distrusted, r.Review = r.Answered, r.Inbox > 0; r.Asked == r.Answered+1 {
		r.Asked = r.Answered
		r.planLookup(w)
	}
}

// RenewalAt is when a lookup can no longer lack what was done in the last gap.
func (w World) RenewalAt() Time { return w.GapAt.Add(maxLag) }

// ExportIsLost reports whether keys grow old for want of the export.
func (w World) ExportIsLost() bool { return w.PolledAt.Add(idleLife) <= w.Now && !w.ExportAwaited }

// NeedsRenewal reports whether only a lookup would show what has become of the DID of a repo that stays idle.
func (r *Repo) NeedsRenewal(w World) bool {
	if r.Rev == 0 || r.Removed() || r.isWeb() || r.needsLookup() {
		return false
	}
	return r.unheardFor(w, idleLife) && !w.ExportAwaited || w.GapAt != 0 && w.RenewalAt() <= w.Now && !r.knownUpTo(w, w.GapAt)
}

// knownUpTo reports whether every operation on the DID up to some moment has shown, whichever source lags.
func (r *Repo) knownUpTo(w World, t Time) bool {
	return r.exportCovers(w) && w.VouchedUntil >= t || r.ResolvedAt >= t.Add(maxLag)
}

// suspectMove takes a sign that a repo which waits for its first fetch lives
// elsewhere. No turn may ever come at the held host, so the DID is looked up now,
// unless the export will tell.
func (r *Repo) suspectMove(w World) {
	if r.Origin != FromExport && !r.followed(w) && !r.needsLookup() && r.ResolvedAt.Add(strayEvery) <= w.Now {
		r.AnnouncedAt = max(r.AnnouncedAt, w.Now.Add(-maxLag)) // One lookup will do.
		r.NeedKey(w)
	}
}

// expire has an idle repo's DID read again, if nothing else would show that it has moved.
func (r *Repo) expire(w World) {
	if r.Asked == r.Answered && (r.isWeb() && r.ResolvedAt.Add(webExpiry) <= w.Now || w.Chosen && r.keyIsOld(w) && !w.ExportAwaited) {
		r.NeedKey(w)
	} else if r.Asked == r.Answered && r.LookupAt == 0 {
		r.planLookup(w) // A row of an earlier format has no looks planned.
	}
}

// badSignature gives a frame one fresh lookup before calling it forged.
func (r *Repo) badSignature(w World, from *Stored) Outcome {
	switch {
	case from == nil:
		if r.askForLookup(w, lookupSpacing); r.Inbox >= maxBadlySigned || r.InboxBytes >= maxBadlySignedBytes {
			return Reject
		}
	case from.Asked > r.Asked: // That lookup has been called off.
		r.askForLookup(w, lookupSpacing)
	case from.Asked > r.Answered:
	case w.Now < r.AnnouncedAt.Add(lagGrace):
		r.askForLookup(w, lagGrace/2)
	default:
		return Reject
	}
	return Wait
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

// aboutDID starts each Problem that a successful lookup ends.
const aboutDID = "the DID "

// Resolved takes the answer to a lookup. An error is to be treated as the lookup's failure.
func (r *Repo) Resolved(w World, asked uint32, a Answer) error {
	if asked <= r.Answered {
		// A lookup that began later has answered first, though perhaps from a replica that lags.
		if a.differs(r.held()) && (r.isLater(w, &a) || !r.goesBack(&a)) {
			r.Announced(w)
		}
		return nil
	}
	recheck := r.awaitsLookup()
	if err := r.takeAnswer(w, &a); err != nil {
		return err
	}
	r.Lookups = Lookups{Asked: r.Asked, Answered: asked, Distrusted: r.Distrusted}
	r.ResolvedAt, r.lookupEndedAt, r.Review = a.Began, w.Now, r.Inbox > 0
	r.Check = r.Check || recheck
	if strings.HasPrefix(r.Problem, aboutDID) {
		r.Problem = ""
	}
	if held := r.held(); r.Asked > r.Answered && r.trusted() {
		r.LookupAt = w.Now.Add(lookupSpacing)
	} else if a.differs(held) || !r.Gone() && (a.Handle != held.Handle || r.mayLackHandle(w, &a)) {
		// Should the answer be right after all, nothing else may ever say so.
		lag := time.Duration(w.Now-max(r.ChangedAt, r.AnnouncedAt, min(r.OperatedAt+w.Ahead, r.ResolvedAt))) * time.Millisecond
		r.askForLookup(w, min(max(lagGrace/2, lag), maxLag))
	}
	if !r.held().isUsable() && !r.Tombstoned {
		r.unresolvable(w, a.Deleted)
	}
	r.planLookup(w)
	return nil
}

// mayLackHandle reports whether a log is behind an operation whose handle may have been forgotten, as the account was gone.
func (r *Repo) mayLackHandle(w World, a *Answer) bool {
	return r.Handle == "" && a.made() != 0 && a.made() < r.OperatedAt && recent(w, r.OperatedAt+w.Ahead)
}

func (r *Repo) unresolvable(w World, deleted bool) {
	r.explain(aboutDID + "does not resolve to a signing key and a host")
	if r.Loaded() && r.Host == "" && r.Said == "" && (deleted || !recent(w, r.ChangedAt)) {
		r.say(w, ByOmission, Deactivated) // No host is left to tell of its deletion.
	}
	if deleted && r.Host == "" && r.Said != "" {
		r.toldOfDeletion(w)
	}
	if r.Rev == 0 {
		r.Known, r.Check, r.Seeded = false, false, false // Until it is listed or heard of again, or a tracked one resolves.
		if w.Chosen && r.Tracked {
			r.Class = Hot
		}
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
