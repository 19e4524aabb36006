// Package actor decides what each event means for one repo. It does no I/O and
// reads no clock, so any race can be replayed as a sequence of calls.
//
// Events only record evidence in the [State]: what the directory has shown ([IdentityEvidence]), what
// hosts and relays have said ([Testimony]), the word on the copy ([Standing]) and the operator's ([Orders]).
// [Repo.Decide] derives the account's status from those, and the next request to its host. [Repo.Next]
// gives the work for the shard's leader, and [State.WakeAt] when to look again. A new leader
// therefore needs nothing but the stored state to carry on.
//
// The caller's duties, for one repo at a time:
//
//  1. Pass an event to its method, and call [Repo.Settle].
//  2. On [Apply], run the apps. Call [Repo.Applied] and commit the new state
//     with their writes, or call [Repo.Park] if one failed.
//  3. On [Wait], store the frame in the inbox if [Repo.Buffer] allows it.
//  4. Do what [Repo.Next] says until it says [Idle], then store the state.
package actor

import (
	"encoding/binary"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Time is Unix time in milliseconds. Zero means none. All but State.VerifiedAt
// are by the shard's clock, which never goes back.
type Time int64

// At converts t.
func At(t time.Time) Time { return Time(t.UnixMilli()) }

// Add returns t moved by d.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

// Std converts t back; none gives the zero time.
func (t Time) Std() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t)).UTC()
}

// Class is the urgency of a request to a repo's host, most urgent first.
type Class = priority.Class

// A repo that is not loaded yet moves up from Backfill with each stream event.
const (
	Repair   = priority.Repair
	Hot      = priority.Hot
	Busy     = priority.Busy
	Backfill = priority.Backfill
	Question = priority.Question
)

// Statuses with a meaning of their own. Any status but "" hides the account.
const (
	Deactivated = "deactivated"
	Deleted     = "deleted" // by the word of two witnesses, or of the directory
	Takendown   = "takendown"
	Untracked   = "untracked" // removed by the operator

	Desynchronized = "desynchronized" // see Standing; a host may say it too
)

// State is all that is stored about a repo, its records and inbox aside.
// It is comparable, so that an event which changes nothing costs no write.
type State struct {
	ID uint32 // in order of arrival within the shard; 0 until first stored

	Rev            atp.Rev // of the last verified commit. It never falls, and survives a purge
	Root           atp.CID // none while no records are held
	Commit         string  // the signed block
	Copy           uint64  // names the records in the store
	Records        int64
	Unkept         int64 // of Records, those of which a partial mirror has only the CID
	RefusedRecords int64 // of the others, those whose content is not taken; from version.Seventh
	// FirstSeenSum is to the times at which the records were first seen what Root is to their contents; from version.Eighth.
	FirstSeenSum uint32
	Counted      bool // Unkept counts the whole copy, and not only the commits since format 1
	Filters      Filters
	Rows         int64  // ops written since the last fold; the copy has no more rows on its packs
	Stage        uint64 // in format 1, app rows that were still draining into place
	VerifiedAt   Time   // when the stored records were last shown to give Root
	Damaged      bool   // they did not; nothing is served or applied until a repair

	Apps    uint32 // every app with an ID up to this one has seen the repo...
	Skipped AppSet // ...but for these, which wait for a repair, or until the account is active
	// Withdraw is set from a change of status until no app that wants only active accounts has the records from before it.
	Withdraw bool
	InLog    InLog

	Key          verify.Key
	Host, Handle string
	IdentityEvidence
	Lookups
	Testimony
	Orders
	Standing Standing
	Rival    atp.ShortCID // what the host named in place of a Disavowed copy

	Status       string // the last verdict, or the operator's removal; "" while active
	TellStatus   bool   // the apps have yet to hear of it
	TellIdentity bool

	Check         bool // the status must be confirmed with the host
	CheckAt       Time // no check before
	CheckFailures uint8
	PollAt        Time // when to check although nothing was heard

	ListedBy  string  // a relay that lists it as active, before its first load
	Known     bool    // a host or the stream says that the repo exists
	Seeded    bool    // the first fetch goes to another mirror
	Class     Class   // of the first fetch
	Behind    bool    // the chain is broken; cleared once Rev reaches Seen and Hint
	Forced    bool    // the operator asked for a fetch
	Seen      atp.Rev // the highest correctly signed revision met, until Rev reaches it
	Hint      atp.Rev // an unsigned claim of a higher revision
	HintAt    Time    // when the stream has had its chance to deliver Hint
	HintHead  atp.ShortCID
	Claimed   bool    // Hint is the host's own word; Rev+1 stands for a commit of unknown revision
	Tried     atp.Rev // the latest revision that was a reason to cut a backoff short
	FetchAt   Time    // no fetch before
	FetchedAt Time
	Strikes   uint8 // recent fetches and failures; sets the backoff

	FailingSince Time  // the first of the downloads running that were of no use
	RestUntil    Time  // the end of the backoff after a failure, should nothing be heard
	Relapses     uint8 // fetches running that were made before then, and failed too
	Probed       bool  // the host has been asked although only the directory named it

	Inbox, InboxBytes int64
	Review            bool // the inbox may hold something that applies now

	RetryAt      Time // the repo is parked until then, after an app failed
	ParkFailures uint8

	Problem string // why the repo is behind, for people
}

// Repo is a repo's state, with what its present leader is doing about it.
type Repo struct {
	State
	DID string

	Fetching  bool // a download has begun, so events must be kept
	Frozen    bool // a large change is being prepared on top of this state
	LookingUp bool
	Vetting   bool // a first commit waits for the relays' word
	// Epoch rises whenever an answer from the host that is already on its way
	// could no longer be trusted.
	Epoch uint64

	// Outdated is the number of a lookup that was asked for only because the key's evidence was too old. See Renewed.
	Outdated uint32

	lookupEndedAt Time
	exported      atp.Rev // of the present download, once it is in hand. See AwaitsStream.
}

// World is what the shard knows beyond the repo.
type World struct {
	Now           Time   // by the shard's clock
	Ahead         Time   // how far that is ahead of the true time
	ListedUntil   Time   // for so long, listings of the repo's host stand in for polls; set for Wake
	DirectoryRead bool   // the export has been read to its end once
	Chosen        bool   // only repos that the operator added are mirrored
	StreamBehind  bool   // the stream is replaying, so listings run ahead of it
	Seeding       bool   // another mirror offers first fetches
	Unvetted      bool   // a relay may have taken the account down unheard; set for Judge
	Signal        string // the collection whose repos are chosen; likewise
	LastApp       uint32

	ExportedUntil Time // the directory's date for the newest entry that the shard has taken, or that a poll has passed
	// DirectoryPartial says that the log's older entries are still to come, newest first.
	DirectoryPartial bool
	LookupQueued     bool // the repo's lookup is waiting for its turn

	GapAt     Time // the last moment at which the shard may have missed an event
	KeysSince Time // the caller wants no key whose evidence is older
	// The shard has had every operation that the directory made from VouchedFrom to VouchedUntil. VouchedFrom
	// is 0 if the export is read from its start, in either direction. VouchedUntil is 0 until its end has been reached,
	// and never passes the date of its newest entry, since an export that lags answers just as a quiet one does.
	VouchedFrom, VouchedUntil Time
	PolledAt                  Time   // when the export was last asked, and had no more
	JumpRepos                 uint32 // while DirectoryPartial, the repos with higher IDs are no older than that reading
	ExportAwaited             bool   // it should vouch for the present within seconds, which will spare many lookups
}

// Wall is the true time, for comparing with other people's dates.
func (w World) Wall() Time { return w.Now - w.Ahead }

// Loaded reports whether a verified copy is held.
func (s *State) Loaded() bool { return !s.Root.IsZero() }

// Active reports whether the account may be shown.
func (s *State) Active() bool { return s.Status == "" }

// Served reports whether readers may see the repo's data.
func (s *State) Served() bool { return s.Loaded() && s.Active() }

// Parked reports whether an app's failure is holding the repo back.
func (s *State) Parked() bool { return s.RetryAt != 0 }

// NeedsFetch reports whether only an export can bring the repo up to date.
func (s *State) NeedsFetch() bool { return s.outOfStep() || s.Lacks() }

// outOfStep is NeedsFetch for any reason but a change of the mirror's collections.
func (s *State) outOfStep() bool {
	return s.Active() && (s.Loaded() && (s.Behind || s.Forced || s.Damaged) || !s.Loaded() && s.Known) || s.awaitsCopy()
}

// Wanted says whether there is a request to make now, and how urgent it is.
func (s *State) Wanted() (Class, bool) {
	due := s.Check && s.CheckAt == 0 || s.NeedsFetch() && s.FetchAt == 0
	if s.Lacks() && !s.outOfStep() && (!s.Check || s.CheckAt != 0) {
		return Backfill, due && s.Host != ""
	}
	if s.Served() && !s.NeedsFetch() && (s.Heard == heardNothing || s.Heard == heardUnlisted) {
		return Question, due && s.Host != ""
	}
	if s.Rev != 0 || s.Check && s.CheckAt == 0 && s.Heard != "" && !s.isPolled() {
		return Repair, due && s.Host != ""
	}
	return s.Class, due && (s.Host != "" || s.Seeded)
}

// HasWorkInHand reports whether a new leader must take the repo up at once.
func (s *State) HasWorkInHand() bool {
	return s.Stage != 0 || s.needsLookup() && s.LookupAt == 0 ||
		!s.Parked() && (s.NeedsPurge() || s.NeedsWithdrawal() || s.TellStatus || s.TellIdentity || s.ReplayDue() || s.Active() && !s.Damaged && s.Review)
}

// WakeAt is when the first of the repo's waits ends, or 0.
func (s *State) WakeAt() Time {
	var first Time
	for _, t := range s.timers() {
		if *t != 0 && (first == 0 || *t < first) {
			first = *t
		}
	}
	return first
}

func (s *State) timers() [6]*Time {
	return [...]*Time{&s.FetchAt, &s.CheckAt, &s.LookupAt, &s.RetryAt, &s.HintAt, &s.PollAt}
}

// HasSeen reports whether an app has been given this repo's records.
func (s *State) HasSeen(app uint32) bool { return app <= s.Apps && !s.Skipped.Has(app) }

// AppSet is a small, comparable set of app IDs.
type AppSet string

// With returns the set with id added.
func (a AppSet) With(id uint32) AppSet {
	return AppSet(binary.BigEndian.AppendUint32([]byte(a), id))
}

// Has reports whether id is in the set.
func (a AppSet) Has(id uint32) bool {
	for ; len(a) >= 4; a = a[4:] {
		if binary.BigEndian.Uint32([]byte(a[:4])) == id {
			return true
		}
	}
	return false
}
