package engine

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// parkedWorld has a consumer, and an app that fails on one kind of change while failing is set.
type parkedWorld struct {
	*world
	did     string
	failing atomic.Bool
}

func newParkedWorld(t *testing.T, kind app.Kind) *parkedWorld {
	w := new(parkedWorld)
	w.failing.Store(true)
	w.world = newWorld(t, small(4, 1), quiet, versions(faultyLedger(1, func(c *app.Change) bool { return c.Kind == kind && w.failing.Load() })))
	require.NoError(t, w.node.AddConsumer(t.Context(), "sink", nil))
	w.converge()
	w.did = w.net.Repo(0).DID()
	w.told()
	return w
}

// told returns the statuses and purges that the consumer is sent.
func (w *parkedWorld) told() (all []string) {
	w.eachPart("sink", func(part *changelog.Part) {
		if part.Kind == app.Status || part.Kind == app.Purge {
			all = append(all, part.KindName()+" "+part.StatusName())
		}
	})
	return all
}

func TestConsumersHearOfAHidingThatAnAppFailsOn(t *testing.T) {
	w := newParkedWorld(t, app.Status)
	require.NoError(t, w.node.Hide(t.Context(), []string{w.did}))
	w.awaitStored(w.did, "tried", func(s actor.State) bool { return !s.TellStatus || s.ParkFailures > 0 })
	require.Equal(t, []string{"status blocked"}, w.told())

	require.NoError(t, w.node.Unhide(t.Context(), []string{w.did}))
	w.awaitStored(w.did, "tried again", func(s actor.State) bool { return s.Active() && s.Parked() })
	w.failing.Store(false)
	require.NoError(t, w.node.Resync(t.Context(), w.did))
	w.awaitStored(w.did, "told", func(s actor.State) bool { return !s.TellStatus })
	require.Equal(t, []string{"status blocked", "status active"}, w.told(), "each must come once")
}

// It is no deletion yet: Tap's clients would forget records that a return before the purge does not send again.
func TestConsumersHideAnAccountWhosePurgeAnAppFailsOn(t *testing.T) {
	w := newParkedWorld(t, app.Purge)
	require.NoError(t, w.node.Erase(t.Context(), []string{w.did}))
	w.awaitStored(w.did, "tried", func(s actor.State) bool { return s.ParkFailures > 0 })
	require.Equal(t, []string{"status deactivated"}, w.told())
	w.failing.Store(false)
	w.awaitStored(w.did, "purged", func(s actor.State) bool { return !s.Loaded() })
	require.Contains(t, w.told(), "purge erased")
}
