package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestAChangedExportUndoesNoLiftingFromBeforeOrdersHadPlaces(t *testing.T) {
	w := newWorld(t, small(33, 3), quiet, withoutPlaces)
	lifted, added := w.net.Repo(0).DID(), w.net.Repo(1).DID()
	list := []orders.Order{{Status: orders.Untracked, Name: lifted, Place: orders.Earliest}, {Status: orders.Untracked, Name: added, Place: orders.Earliest}}
	w.start(func(c *Config) { c.Exclusions.Orders = list[:1] })
	require.NoError(t, w.node.Track(t.Context(), []string{lifted}))
	w.start(func(c *Config) { c.Versions = version.Program() })
	_, err := w.node.Cluster().RaiseVersion(t.Context())
	require.NoError(t, err)
	w.start(func(c *Config) { c.Exclusions.Orders = list })
	require.Equal(t, query.Exclusions{Untracked: []string{added}}, w.excluded())
}

func TestARestoreTakesAnExportThatLacksOnlyLaterTracks(t *testing.T) {
	w, ctx := newWorld(t, small(34, 3), quiet), t.Context()
	require.NoError(t, w.node.Hide(ctx, []string{w.net.Repo(0).DID()}))
	list := w.placedOrders()
	require.NoError(t, w.node.Track(ctx, []string{w.net.Repo(1).DID()}))
	var file bytes.Buffer
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	require.NoError(t, Restore(ctx, Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file, Exclusions: list, DemandsExclusions: true}))
}
