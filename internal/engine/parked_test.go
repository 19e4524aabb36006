package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestConsumersHearOfAHidingThatAnAppFailsOn(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		w := newWorld(t, small(4, 1), quiet, versions(faultyLedger(1, func(c *app.Change) bool { return c.Kind == app.Status })))
		require.NoError(t, w.node.AddConsumer(t.Context(), "sink", nil))
		w.converge()
		did := w.net.Repo(0).DID()
		require.NoError(t, w.node.Hide(t.Context(), []string{did}))
		w.awaitStored(did, "tried", func(s actor.State) bool { return !s.TellStatus || s.ParkFailures > 0 })
		told := false
		w.eachPart("sink", func(part *changelog.Part) { told = told || part.Kind == app.Status })
		require.True(t, told)
	})
}
