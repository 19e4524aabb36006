package shard

import (
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A source that is no longer followed, or turns out to be a former host, will never lift its takedowns. So the shard looks for them.

// droppedRelays stands for a relay's name in the review that is owed when one has been dropped.
const droppedRelays = ""

// keepDropped carries that review over to a new lead, or begins it.
func keepDropped(stored, followed map[string]store.Review) {
	if owed := stored[droppedRelays]; owed.Running {
		followed[droppedRelays] = owed
	}
	for relay := range stored {
		if _, ok := followed[relay]; !ok && relay != droppedRelays {
			followed[droppedRelays] = store.Review{Running: true}
		}
	}
}

// endVoidTakedowns runs for as long as the shard is led.
func (l *Leader) endVoidTakedowns() error {
	known := l.env.Hosts
	for isHost := map[string]bool{}; syncx.Sleep(l.ctx, time.Second); {
		for _, source := range known.Relays() {
			if !isHost[source] && (known.KnownHost(source) || known.CallsItselfHost(source)) {
				isHost[source] = true
				l.updateReview(droppedRelays, func(r *store.Review) { *r = store.Review{Running: true} })
			}
		}
		if review := l.updateReview(droppedRelays, func(*store.Review) {}); review.Running {
			if err := l.doubtVoidTakedowns(review.After); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Leader) doubtVoidTakedowns(after string) error {
	isVoid := func(r *actor.Repo) bool {
		return r.HasVoidTakedown(func(source string) bool {
			return slices.Contains(l.env.Hosts.Relays(), source) && l.jobs.HasSay(source, &r.State)
		})
	}
	done, err := l.visitSlowly(after, reviewRate, isVoid, func(did string) (bool, error) {
		_, err := l.call(did, func(r *repo) {
			if isVoid(&r.Repo) {
				r.DoubtTakedowns()
			}
		})
		if err == nil {
			l.updateReview(droppedRelays, func(r *store.Review) { r.After = did })
		}
		return true, err
	})
	if done {
		l.updateReview(droppedRelays, func(r *store.Review) { *r = store.Review{} })
	}
	return err
}
