package staleness

import (
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/atp"
)

// These are for all shards together.
const (
	trackedRepos = 16 << 10
	activeWords  = 128 << 10
)

// Standing is what a tracker needs of a repo's state.
type Standing struct {
	Cause   Cause // "" unless it is behind
	Host    string
	Rev     atp.Rev // 0 unless it is loaded
	Waiting int64   // commits that are kept for it
	// Lacks is the date of a commit that it lacks, if that is known.
	Lacks time.Time
	// Held is the date of Rev, if the repo is behind and that is a date.
	Held time.Time
	// Fetch says that the stream has had its chance to bring that.
	Fetch bool
}

// Lag takes the waits of commits that could not be applied as they came.
type Lag interface {
	// Observe is called once for each: when it is applied, or has waited for OverdueAfter.
	Observe(lag time.Duration, commits int64)
	// ObserveLate is called before that for those that have waited longer than Promised.
	ObserveLate(commits int64)
}

// Tracker follows the repos of one shard that are behind. It is safe for concurrent use.
type Tracker struct {
	lag    Lag
	limit  int
	active activeRepos

	mu sync.Mutex
	// behind has one repo in 2^level, chosen by hash.
	level  int
	behind map[string]*wait

	finds   HostSample
	fadedAt time.Time
}

// wait is one repo's time behind.
type wait struct {
	Standing
	since       time.Time // the oldest commit that it lacks is no newer
	likelySince time.Time // when that was made, as of the last report
	noticed     time.Time
	stirred     time.Time // its last sign of activity
	// untimed are the newest of its waiting commits, oldest first. Each has those of a second at most.
	untimed []arrivals
	count   int64 // of those commits
}

type arrivals struct {
	at      time.Time
	commits int64
	late    bool
}

// NewTracker returns a tracker for one of so many shards. active is the last leader's count, and behind about how many repos are to be recalled.
func NewTracker(shards int, active, behind int64, lag Lag, now time.Time) *Tracker {
	t := &Tracker{lag: lag, limit: max(trackedRepos/shards, 64), behind: map[string]*wait{}, finds: HostSample{}, fadedAt: now}
	t.level = t.levelFor(behind)
	t.active.words, t.active.began, t.active.before = make([]atomic.Uint64, max(activeWords/shards, 64)), now, active
	return t
}

// levelFor leaves half of the room free.
func (t *Tracker) levelFor(repos int64) int { return bits.Len64(uint64(2*repos) / uint64(t.limit)) }

// hashOf leaves out the bits that choose the shard.
func hashOf(did string) uint32 { return uint32(xxhash.Sum64String(did) >> 32) }

func (t *Tracker) followsLocked(did string) bool { return bits.LeadingZeros32(hashOf(did)) >= t.level }

// Follows reports whether a repo is in the sample.
func (t *Tracker) Follows(did string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.followsLocked(did)
}

// Note must see each step of each repo, in order.
func (t *Tracker) Note(did string, was, is Standing, now time.Time) {
	if was.Rev != 0 && is.Rev > was.Rev || was.Cause == "" && is.Cause != "" {
		t.active.add(hashOf(did))
	}
	if was.Cause == "" && is.Cause == "" {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if is.Cause == Unstreamed && is.Fetch && !was.Fetch {
		t.finds[is.Host]++
	}
	if !t.followsLocked(did) {
		return
	}
	w := t.behind[did]
	switch {
	case w == nil && was.Cause != "":
		w = recalled(was, now)
	case w == nil:
		w = &wait{since: now, noticed: now, stirred: now}
	}
	if is.Cause != "" && is.Waiting > was.Waiting {
		w.arrived(is.Waiting-was.Waiting, now)
	}
	applied := is.Rev > was.Rev
	for w.count > max(0, is.Waiting) { // Those that left without a new revision were forged, or repeats.
		t.timeOldestLocked(w, w.count-max(0, is.Waiting), applied, now)
	}
	if applied && w.count == is.Waiting {
		if w.since = now; w.count > 0 {
			w.since = w.untimed[0].at
		}
	}
	t.putLocked(did, w, is)
}

// Recall is Note for a repo that fell behind unseen: under an earlier leader, or while it was not in the sample.
func (t *Tracker) Recall(did string, is Standing, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if w := t.behind[did]; w != nil {
		t.putLocked(did, w, is)
	} else if t.followsLocked(did) {
		t.putLocked(did, recalled(is, now), is)
	}
}

func recalled(s Standing, now time.Time) *wait {
	since := earlier(now, s.Lacks)
	return &wait{since: since, noticed: since, stirred: since}
}

// earlier ignores b if it is zero.
func earlier(a, b time.Time) time.Time {
	if !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func (t *Tracker) putLocked(did string, w *wait, is Standing) {
	if is.Cause == "" {
		delete(t.behind, did)
		return
	}
	if is.Lacks.After(w.stirred) {
		w.stirred = is.Lacks
	}
	w.Standing, w.since, t.behind[did] = is, earlier(w.since, is.Lacks), w
	for len(t.behind) > t.limit {
		t.level++
		maps.DeleteFunc(t.behind, func(did string, _ *wait) bool { return !t.followsLocked(did) })
	}
}

func (w *wait) arrived(commits int64, now time.Time) {
	if n := len(w.untimed); n == 0 || now.Sub(w.untimed[n-1].at) >= time.Second {
		w.untimed = append(w.untimed, arrivals{at: now})
	}
	w.untimed[len(w.untimed)-1].commits += commits
	w.count, w.stirred = w.count+commits, now
}

// timeOldestLocked is done with some of the oldest arrivals, at most so many commits.
func (t *Tracker) timeOldestLocked(w *wait, most int64, observe bool, now time.Time) {
	oldest := &w.untimed[0]
	n := min(most, oldest.commits)
	if observe {
		t.lag.Observe(now.Sub(oldest.at), n<<t.level)
	}
	if w.count, oldest.commits = w.count-n, oldest.commits-n; oldest.commits == 0 {
		w.untimed = w.untimed[1:]
	}
}

// Widen lets more repos into a sample that has shrunk. If it reports true, those that are behind must be recalled.
func (t *Tracker) Widen() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.level == 0 || len(t.behind) > t.limit/8 {
		return false
	}
	t.level = t.levelFor(int64(len(t.behind)) << t.level)
	return true
}

// Report describes the shard, and times the commits that are still waiting. Call it once a second.
func (t *Tracker) Report(now time.Time) Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r, weight := Report{Causes: map[Cause]int64{}}, int64(1)<<t.level
	dateGaps(t.behind)
	for _, w := range t.behind {
		t.timeWaitingLocked(w, now)
		r.Behind, r.WaitingCommits = r.Behind+weight, r.WaitingCommits+weight*w.Waiting
		// A host whose clock is slow makes every short wait look long.
		if now.Sub(w.stirred) > ActiveFor || now.Sub(w.noticed) < Promised {
			continue
		}
		age := now.Sub(w.likelySince).Truncate(time.Second)
		if r.OldestSeconds = max(r.OldestSeconds, age.Seconds()); age >= OverdueAfter {
			r.Overdue += weight
			r.Causes[w.Cause] += weight
			r.Groups = append(r.Groups, Group{w.Host, w.Cause, weight, age.Seconds()})
		}
	}
	if t.finds, t.fadedAt = faded(t.finds, now.Sub(t.fadedAt)), now; len(t.finds) > 0 {
		r.Finds = maps.Clone(t.finds)
	}
	r.Active, r.Groups = max(t.active.count(now), r.Overdue), largest(r.Groups)
	return r
}

func (t *Tracker) timeWaitingLocked(w *wait, now time.Time) {
	for i := range w.untimed {
		if a := &w.untimed[i]; !a.late && now.Sub(a.at) > Promised {
			a.late = true
			t.lag.ObserveLate(a.commits << t.level)
		}
	}
	for w.count > 0 && now.Sub(w.untimed[0].at) > OverdueAfter {
		t.timeOldestLocked(w, w.count, true, now)
	}
}
