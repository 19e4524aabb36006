package shard

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/shard/resync"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// reviewRate is how many accounts a second the whole cluster asks a relay about in a review.
	reviewRate = 200
	// A review stops for a while after so many failures running.
	reviewFailures = 3
	// muteRest is the longest wait after an attempt that got no answer. Each node lets few questions through to such a relay.
	muteRest = 15 * time.Second
	// A relay whose list is not read is reviewed again after leastReviewRest, and at most reviewRestEach more for each repo in the cluster.
	leastReviewRest, reviewRestEach = 5 * time.Minute, 100 * time.Millisecond
	// listPatience is how long a review waits for a reading of the list, whose rows spare it questions.
	listPatience = 10 * time.Second
)

// reviews ask each relay whose listing does not show its takedowns about every loaded repo. Each relay has its
// own. One is owed when the relay is added, after a gap, and after it has failed to answer before an account was shown.
type reviews struct {
	mu    sync.Mutex
	state store.Reviews
	// active has the repos that each relay has listed as active since its review began. They need no question.
	active map[string]*repoSet
}

// activeSince returns the set that is to take the rows which a relay gave once it had had so many gaps.
func (l *Leader) activeSince(relay string, gaps uint64) *repoSet {
	l.reviews.mu.Lock()
	defer l.reviews.mu.Unlock()
	r := l.reviews.state.ByRelay[relay]
	if !r.Running || gaps+1 < r.Gaps {
		return new(repoSet)
	}
	if l.reviews.active[relay] == nil {
		l.reviews.active[relay] = new(repoSet)
	}
	return l.reviews.active[relay]
}

func (l *Leader) loadReviews() error {
	stored, err := l.view.Reviews()
	if err != nil {
		return err
	}
	var empty bool
	l.log.Locked(func(h *store.Header) { empty = h.LastRepo == 0 })
	state := store.Reviews{ByRelay: map[string]store.Review{}, Era: int64(l.env.Era(l.ID()).Number()) + 1}
	// A relay's owner may have its list as read although this shard lacks the takedowns in it: a backup
	// copies one shard after another, and those of a relay that was left out for a while have been lifted.
	stale := stored.Era != state.Era
	for _, relay := range l.env.Hosts.Relays() {
		review, followed := stored.ByRelay[relay]
		if empty && stored.Era == 0 {
			review.Gaps = 1 // All that the shard loads will have been vetted.
		}
		state.ByRelay[relay], stale = review, stale || !followed
	}
	if stale && !empty {
		l.suspectLoss()
	}
	keepDropped(stored.ByRelay, state.ByRelay)
	l.reviews.mu.Lock()
	defer l.reviews.mu.Unlock()
	l.reviews.state, l.reviews.active = state, map[string]*repoSet{}
	l.saveReviews()
	return nil
}

func (l *Leader) saveReviews() {
	w, state := l.shard.NewWrites(), l.reviews.state
	if l.log.Version() < version.Seventh {
		state.ByRelay = maps.Clone(state.ByRelay)
		for relay, r := range state.ByRelay {
			r.Unheard = false
			state.ByRelay[relay] = r
		}
	}
	w.PutReviews(state)
	_, _ = l.log.Write(w) // It fails only once the leader has stopped.
}

// updateReview appends the changed state to the log, and returns it.
func (l *Leader) updateReview(relay string, fn func(*store.Review)) store.Review {
	l.reviews.mu.Lock()
	defer l.reviews.mu.Unlock()
	all := l.reviews.state.ByRelay
	r := all[relay]
	if fn(&r); r != all[relay] {
		if !r.Running || r.Gaps != all[relay].Gaps {
			delete(l.reviews.active, relay)
		}
		all[relay] = r
		l.saveReviews()
	}
	return r
}

func (l *Leader) oweReviews(relays []string) {
	for _, relay := range relays {
		l.updateReview(relay, func(r *store.Review) { r.Owed = true })
	}
}

// LacksTakedowns reports whether the shard has yet to ask all that some relay has failed to answer.
func (l *Leader) LacksTakedowns() bool {
	l.reviews.mu.Lock()
	defer l.reviews.mu.Unlock()
	for _, r := range l.reviews.state.ByRelay {
		if r.Unheard {
			return true
		}
	}
	return false
}

// reviewRelay runs for as long as the shard is led.
func (l *Leader) reviewRelay(name string) error {
	var stoppedAt string // by failures
	var owedAt time.Time
	routineAt := l.nextRoutineReview()
	for wait, onward := time.Second, false; syncx.Sleep(l.ctx, wait); {
		relay := l.env.Hosts.Relay(name)
		state := l.updateReview(name, func(r *store.Review) {
			due := r.Owed || r.Gaps != relay.Gaps+1 || relay.Failing && !r.Running && time.Now().After(routineAt)
			if relay.Covered() {
				*r = store.Review{Gaps: relay.Gaps + 1}
			} else if relay.MustBeAsked() && due && (!r.Running || stoppedAt == passEnded) {
				*r, stoppedAt, owedAt = store.Review{Gaps: relay.Gaps + 1, Running: true, Unheard: r.Unheard}, "", time.Now()
			}
		})
		awaitsList := relay.BeingRead() && time.Since(owedAt) < listPatience
		if !relay.HostsTried || !relay.MustBeAsked() || !state.Running || awaitsList {
			wait = time.Second
			continue
		}
		// Attempts take turns at going back to the first failure, as suits a relay that was
		// down, and at going on from the last, lest a few accounts keep it from the rest.
		from, began := state.After, time.Now()
		if onward = !onward && stoppedAt != "" && stoppedAt != passEnded; onward {
			from = stoppedAt
		}
		reached, failed, mute, err := l.reviewAfter(name, from, onward, l.activeSince(name, state.Gaps))
		if err != nil {
			return err
		}
		if stoppedAt == passEnded {
			stoppedAt = ""
		}
		stoppedAt = max(stoppedAt, reached)
		longest := actor.RetryCap
		if mute {
			longest = muteRest
			l.updateReview(name, func(r *store.Review) { r.Unheard = true })
		}
		if wait = max(min(2*wait, longest), time.Since(began)); !failed {
			wait, stoppedAt, routineAt = time.Second, "", l.nextRoutineReview()
			l.updateReview(name, func(r *store.Review) { r.Running, r.After, r.Unheard = false, "", r.Unheard && r.Owed })
		}
	}
	return nil
}

// nextRoutineReview is when to look for a takedown that a stream has skipped with no sign. The dates are
// fixed, so that changes of leader do not put it off.
func (l *Leader) nextRoutineReview() time.Time {
	var period time.Duration
	l.log.Locked(func(h *store.Header) {
		period = time.Duration(h.LastRepo) * time.Duration(l.env.Shards) * reviewRestEach
	})
	return time.Now().Add(leastReviewRest).Truncate(period).Add(period)
}

// passEnded sorts after every DID.
const passEnded = "\xff"

// reviewAfter carries on from a place. The stored one passes no repo that the relay has failed on.
// The relay is mute if it was asked, and failed every time.
func (l *Leader) reviewAfter(relay, after string, failedBefore bool, active *repoSet) (reached string, failed, mute bool, err error) {
	var state actor.State
	failed, running, replied := failedBefore, 0, false
	unknown := func(r *actor.Repo) bool { return r.RelaysMatter() && !active.take(r.ID) }
	done, err := l.visitSlowly(after, reviewRate, unknown, func(did string) (more bool, err error) {
		if state, err = l.view.State(did); err != nil {
			return false, err
		}
		claim, failure := l.jobs.AskRelay(l.ctx, relay, did, &state, actor.Backfill)
		if failure == nil {
			_, err = l.call(did, func(r *repo) { r.Relayed(l.world(), claim) })
		}
		if reached, running = did, running+1; resync.Heard(failure) {
			running, replied = 0, true
		} else if errors.Is(failure, hosts.ErrNoMethod) { // There is nothing to wait for.
			replied = true
			l.updateReview(relay, func(r *store.Review) { r.Unheard = false })
		}
		if failed = failed || running > 0 || err != nil; !failed {
			l.updateReview(relay, func(r *store.Review) { r.After = did })
		}
		return running < reviewFailures, err
	})
	if done {
		reached = passEnded
	}
	return reached, failed || !done, running > 0 && !replied, err
}
