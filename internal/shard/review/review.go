// Package review finds the takedowns that relays have made or lifted without their streams' saying so.
package review

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/shard/resync"
	"github.com/larkfeed/atmirror/internal/shard/visit"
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

// Reviewer asks each relay whose listing does not show its takedowns about every loaded repo. Each relay has its
// own. One is owed when the relay is added, after a gap, and after it has failed to answer before an account was shown.
type Reviewer struct {
	*visit.Shard
	Relays resync.Relays
	Asker  Asker

	mu    sync.Mutex
	state store.Reviews
	// active has the repos that each relay has listed as active since its review began. They need no question.
	active map[string]*RepoSet
}

// Asker knows which relays have a say over an account, and asks them. See resync.Shard.
type Asker interface {
	HasSay(source string, s *actor.State) bool
	AskRelay(ctx context.Context, relay, did string, s *actor.State, class actor.Class) (actor.Claim, error)
}

// ActiveSince returns the set that is to take the rows which a relay gave once it had had so many gaps.
func (v *Reviewer) ActiveSince(relay string, gaps uint64) *RepoSet {
	v.mu.Lock()
	defer v.mu.Unlock()
	r := v.state.ByRelay[relay]
	if !r.Running || gaps+1 < r.Gaps {
		return new(RepoSet)
	}
	if v.active[relay] == nil {
		v.active[relay] = new(RepoSet)
	}
	return v.active[relay]
}

// Load comes first. It calls suspectLoss if the shard may lack takedowns that a relay's owner has read.
func (v *Reviewer) Load(era changelog.Era, suspectLoss func()) error {
	stored, err := v.View.Reviews()
	if err != nil {
		return err
	}
	var empty bool
	v.Log.Locked(func(h *store.Header) { empty = h.LastRepo == 0 })
	state := store.Reviews{ByRelay: map[string]store.Review{}, Era: int64(era.Number()) + 1}
	// A relay's owner may have its list as read although this shard lacks the takedowns in it: a backup
	// copies one shard after another, and those of a relay that was left out for a while have been lifted.
	stale := stored.Era != state.Era
	for _, relay := range v.Relays.Relays() {
		review, followed := stored.ByRelay[relay]
		if empty && stored.Era == 0 {
			review.Gaps = 1 // All that the shard loads will have been vetted.
		}
		state.ByRelay[relay], stale = review, stale || !followed
	}
	if stale && !empty {
		suspectLoss()
	}
	keepDropped(stored.ByRelay, state.ByRelay)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.state, v.active = state, map[string]*RepoSet{}
	v.saveLocked()
	return nil
}

func (v *Reviewer) saveLocked() {
	w, state := v.View.Shard.NewWrites(), v.state
	if v.Log.Version() < version.Seventh {
		state.ByRelay = maps.Clone(state.ByRelay)
		for relay, r := range state.ByRelay {
			r.Unheard = false
			state.ByRelay[relay] = r
		}
	}
	w.PutReviews(state)
	_, _ = v.Log.Write(w) // It fails only once the leader has stopped.
}

// update appends the changed state to the log, and returns it.
func (v *Reviewer) update(relay string, fn func(*store.Review)) store.Review {
	v.mu.Lock()
	defer v.mu.Unlock()
	all := v.state.ByRelay
	r := all[relay]
	if fn(&r); r != all[relay] {
		if !r.Running || r.Gaps != all[relay].Gaps {
			delete(v.active, relay)
		}
		all[relay] = r
		v.saveLocked()
	}
	return r
}

// Owe has some relays reviewed.
func (v *Reviewer) Owe(relays []string) {
	for _, relay := range relays {
		v.update(relay, func(r *store.Review) { r.Owed = true })
	}
}

// LacksTakedowns reports whether the shard has yet to ask all that some relay has failed to answer.
func (v *Reviewer) LacksTakedowns() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, r := range v.state.ByRelay {
		if r.Unheard {
			return true
		}
	}
	return false
}

// Run runs for as long as the shard is led.
func (v *Reviewer) Run(name string) error {
	var stoppedAt string // by failures
	var owedAt time.Time
	routineAt := v.nextRoutineReview()
	for wait, onward := time.Second, false; syncx.Sleep(v.Ctx, wait); {
		relay := v.Relays.Relay(name)
		state := v.update(name, func(r *store.Review) {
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
		reached, failed, mute, err := v.reviewAfter(name, from, onward, v.ActiveSince(name, state.Gaps))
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
			v.update(name, func(r *store.Review) { r.Unheard = true })
		}
		if wait = max(min(2*wait, longest), time.Since(began)); !failed {
			wait, stoppedAt, routineAt = time.Second, "", v.nextRoutineReview()
			v.update(name, func(r *store.Review) { r.Running, r.After, r.Unheard = false, "", r.Unheard && r.Owed })
		}
	}
	return nil
}

// nextRoutineReview is when to look for a takedown that a stream has skipped with no sign. The dates are
// fixed, so that changes of leader do not put it off.
func (v *Reviewer) nextRoutineReview() time.Time {
	var period time.Duration
	v.Log.Locked(func(h *store.Header) {
		period = time.Duration(h.LastRepo) * time.Duration(v.Shards) * reviewRestEach
	})
	return time.Now().Add(leastReviewRest).Truncate(period).Add(period)
}

// passEnded sorts after every DID.
const passEnded = "\xff"

// reviewAfter carries on from a place. The stored one passes no repo that the relay has failed on.
// The relay is mute if it was asked, and failed every time.
func (v *Reviewer) reviewAfter(relay, after string, failedBefore bool, active *RepoSet) (reached string, failed, mute bool, err error) {
	var state actor.State
	failed, running, replied := failedBefore, 0, false
	unknown := func(r *actor.Repo) bool { return r.RelaysMatter() && !active.take(r.ID) }
	done, err := v.Slowly(after, reviewRate, unknown, func(did string) (more bool, err error) {
		if state, err = v.View.State(did); err != nil {
			return false, err
		}
		claim, failure := v.Asker.AskRelay(v.Ctx, relay, did, &state, actor.Backfill)
		if failure == nil {
			err = v.Call(did, func(r *actor.Repo) { r.Relayed(v.World(), claim) })
		}
		if reached, running = did, running+1; resync.Heard(failure) {
			running, replied = 0, true
		} else if errors.Is(failure, hosts.ErrNoMethod) { // There is nothing to wait for.
			replied = true
			v.update(relay, func(r *store.Review) { r.Unheard = false })
		}
		if failed = failed || running > 0 || err != nil; !failed {
			v.update(relay, func(r *store.Review) { r.After = did })
		}
		return running < reviewFailures, err
	})
	if done {
		reached = passEnded
	}
	return reached, failed || !done, running > 0 && !replied, err
}
