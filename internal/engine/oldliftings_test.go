package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestAnImportUndoesNoLiftingFromBeforeOrdersHadPlaces(t *testing.T) {
	w := newWorld(t, small(27, 3), quiet, withoutPlaces)
	ctx, lifted := t.Context(), []string{w.net.Repo(0).DID()}
	require.NoError(t, w.node.Untrack(ctx, lifted))
	stale := w.excluded()
	require.Equal(t, lifted, stale.Untracked)
	require.NoError(t, w.node.Track(ctx, lifted))
	w.start(func(c *Config) { c.Versions = version.Program() })
	_, err := w.node.Cluster().RaiseVersion(ctx)
	require.NoError(t, err)
	require.Zero(t, w.excluded())

	t.Log(w.node.Import(ctx, stale)) // A refusal would do.
	untracked := w.excluded().Untracked
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, untracked) })
}
