package engine

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
)

func TestAnAccountThatIsTrackedAndDeletedDuringItsPurgeIsToldAsDeleted(t *testing.T) {
	stalled, released := make(chan struct{}), make(chan struct{})
	stall, release := sync.OnceFunc(func() { close(stalled); <-released }), sync.OnceFunc(func() { close(released) })
	defer release()
	w := &parkedWorld{world: newWorld(t, small(4, 1), quiet, versions(faultyLedger(1, func(c *app.Change) bool {
		if c.Kind == app.Purge {
			stall()
		}
		return false
	})))}
	require.NoError(t, w.node.AddConsumer(t.Context(), "sink", nil))
	w.converge()
	did := w.net.Repo(0).DID()
	w.told()
	require.NoError(t, w.node.Untrack(t.Context(), []string{did}))
	<-stalled
	require.NoError(t, w.node.Track(t.Context(), []string{did}))
	w.cause("tombstone", 0)
	w.awaitStored(did, "deleted", func(s actor.State) bool { return s.Status == actor.Deleted })
	release()
	w.awaitStored(did, "purged", func(s actor.State) bool { return !s.Loaded() })
	require.Equal(t, []string{"purge deleted"}, w.told())
}
