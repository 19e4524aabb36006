package review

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

// EndVoidTakedowns runs for as long as the shard is led.
func (v *Reviewer) EndVoidTakedowns() error {
	known := v.Relays
	for isHost := map[string]bool{}; syncx.Sleep(v.Ctx, time.Second); {
		for _, source := range known.Relays() {
			if !isHost[source] && (known.KnownHost(source) || known.CallsItselfHost(source)) {
				isHost[source] = true
				v.update(droppedRelays, func(r *store.Review) { *r = store.Review{Running: true} })
			}
		}
		if review := v.update(droppedRelays, func(*store.Review) {}); review.Running {
			if err := v.doubtVoidTakedowns(review.After); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *Reviewer) doubtVoidTakedowns(after string) error {
	isVoid := func(r *actor.Repo) bool {
		return r.HasVoidTakedown(func(source string) bool {
			return slices.Contains(v.Relays.Relays(), source) && v.Asker.HasSay(source, &r.State)
		})
	}
	done, err := v.Slowly(after, reviewRate, isVoid, func(did string) (bool, error) {
		err := v.Call(did, func(r *actor.Repo) {
			if isVoid(r) {
				r.DoubtTakedowns()
			}
		})
		if err == nil {
			v.update(droppedRelays, func(r *store.Review) { r.After = did })
		}
		return true, err
	})
	if done {
		v.update(droppedRelays, func(r *store.Review) { *r = store.Review{} })
	}
	return err
}
