package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreTakesAnExportThatLacksOnlyLaterTracks(t *testing.T) {
	w, ctx := newWorld(t, small(34, 3), quiet), t.Context()
	require.NoError(t, w.node.Hide(ctx, []string{w.net.Repo(0).DID()}))
	list := w.placedOrders()
	require.NoError(t, w.node.Track(ctx, []string{w.net.Repo(1).DID()}))
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	require.NoError(t, Restore(ctx, Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file, Exclusions: list, DemandsExclusions: true}))
}
