package upgrades_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// liftings is a mirror of four chosen accounts at version 5, which serves them all. The fourth release untracked one, hid another, and wrote
// before.backup. Then it took both orders back, and tracked a third, which left unlisted/node. The fifth release was started with datedList, and then tracked its account.
const (
	liftings    = "testdata/liftings-5"
	retracked   = "did:plc:24xw6mbhmayrjaz3a2xx5mq6"
	unhidden    = "did:plc:3s5r6vsztwq4ouik6o4bqdam"
	trackedLate = "did:plc:47rqgdmv3ekwdvsq7tlli5pe"
	listed      = "did:plc:5qiqzx2f4j5yzs3kdbpjiyne"
)

var datedList = query.Exclusions{Orders: orders.List{Untracked: []string{listed}}.Lines(orders.Place(time.Date(2026, 5, 1, 10, 0, 0, 0, time.UTC).UnixMicro()))}

func startChosen(t *testing.T, dir string, list query.Exclusions) (*engine.Node, error) {
	const nobody = "http://127.0.0.1:1"
	node, err := engine.Start(offlineMachine(t.Context()), engine.Config{
		Dir: dir, Relays: []string{nobody}, PLC: nobody, Logger: slog.New(slog.DiscardHandler), Chosen: true, Exclusions: list,
	})
	if err == nil {
		t.Cleanup(func() { assert.NoError(t, node.Close()) })
		mirrortest.Eventually(t, func(c *assert.CollectT) { require.NoError(c, node.Ready()) })
	}
	return node, err
}

func mustStartChosen(t *testing.T, dir string, list query.Exclusions) *engine.Node {
	node, err := startChosen(t, dir, list)
	require.NoError(t, err)
	return node
}

func restored(t *testing.T, file []byte, list query.Exclusions) (dir string) {
	dir = t.TempDir()
	require.NoError(t, engine.Restore(t.Context(), engine.Config{
		Dir: dir, FS: vfs.Default, CacheBytes: 1 << 20, Restore: bytes.NewReader(file), Exclusions: list, Logger: slog.New(slog.DiscardHandler),
	}))
	return dir
}

func backupBeforeTheLiftings(t *testing.T) []byte {
	file, err := os.ReadFile(liftings + "/before.backup")
	require.NoError(t, err)
	return file
}

func excluded(t *testing.T, node *engine.Node) query.Exclusions {
	page, err := node.Exclusions(t.Context(), "", 100)
	require.NoError(t, err)
	return page.Exclusions
}

func TestAnImportUndoesNoLiftingFromBeforeVersion6(t *testing.T) {
	t.Parallel()
	node := mustStartChosen(t, copyNode(t, liftings), query.Exclusions{})
	for _, stale := range []query.Exclusions{{Untracked: []string{retracked}}, {Blocked: []string{unhidden}}, {Erased: []string{listed}}, {BlockedHosts: []string{"https://a.test"}}} {
		require.ErrorIs(t, node.Exclude(t.Context(), stale), settings.ErrMayBeLifted, "%+v", stale)
		require.Zero(t, excluded(t, node))
	}
	var file bytes.Buffer
	require.NoError(t, node.Backups().Write(t.Context(), &file, nil))
	_, err := startChosen(t, restored(t, file.Bytes(), query.Exclusions{}), query.Exclusions{Untracked: []string{listed, "did:web:new.test"}})
	require.ErrorIs(t, err, settings.ErrMayBeLifted)

	meant := query.Exclusions{Erased: []string{"did:web:new.test"}, Orders: orders.List{Blocked: []string{unhidden}}.Lines(orders.Place(time.Now().UnixMicro()))}
	require.NoError(t, node.Exclude(t.Context(), meant))
	require.NoError(t, node.Exclude(t.Context(), query.Exclusions{Blocked: []string{unhidden}}), "it is in force")
	require.Equal(t, 2, excluded(t, node).Len())
}

// The fourth release has left the same data whether or not it hid an account for a while.
func TestAnImportHidesNobodyWhoWasUnhiddenBeforeVersion6InAMirrorWithoutAList(t *testing.T) {
	t.Parallel()
	node := mustStartChosen(t, copyNode(t, liftings+"/unlisted"), query.Exclusions{})
	require.ErrorIs(t, node.Exclude(t.Context(), query.Exclusions{Untracked: []string{retracked}}), settings.ErrMayBeLifted)
	require.ErrorIs(t, node.Exclude(t.Context(), query.Exclusions{Blocked: []string{unhidden}}), settings.ErrMayBeLifted)
	require.Zero(t, excluded(t, node))

	var file bytes.Buffer
	require.NoError(t, node.Backups().Write(t.Context(), &file, nil))
	node = mustStartChosen(t, restored(t, file.Bytes(), query.Exclusions{}), query.Exclusions{})
	require.ErrorIs(t, node.Exclude(t.Context(), query.Exclusions{Blocked: []string{unhidden}}), settings.ErrMayBeLifted)
	require.NoError(t, node.Exclude(t.Context(), query.Exclusions{Orders: orders.List{Untracked: []string{trackedLate}}.Lines(orders.Place(time.Now().UnixMicro()))}))
}

// raised/node is unlisted/node after the fifth release has raised it to version 6, which left no mark of its age.
func TestAnImportUndoesNoLiftingInAMirrorThatTheFifthReleaseRaised(t *testing.T) {
	t.Parallel()
	node := mustStartChosen(t, copyNode(t, liftings+"/raised"), query.Exclusions{})
	for _, stale := range []query.Exclusions{{Blocked: []string{unhidden}}, {Untracked: []string{retracked}}, {Untracked: []string{trackedLate}}, {Erased: []string{trackedLate}}} {
		require.ErrorIs(t, node.Exclude(t.Context(), stale), settings.ErrMayBeLifted, "%+v", stale)
		require.Zero(t, excluded(t, node))
	}
	require.NoError(t, node.Exclude(t.Context(), query.Exclusions{Orders: orders.List{Blocked: []string{unhidden}}.Lines(orders.Place(time.Now().UnixMicro()))}))
}

func TestADatedListThatWasLiftedBeforeVersion6StillStartsAndUndoesNothing(t *testing.T) {
	t.Parallel()
	dir := copyNode(t, liftings)
	node := mustStartChosen(t, dir, datedList)
	require.Zero(t, excluded(t, node))
	var file bytes.Buffer
	require.NoError(t, errors.Join(node.Backups().Write(t.Context(), &file, nil), node.Close()))
	require.Zero(t, excluded(t, mustStartChosen(t, restored(t, file.Bytes(), query.Exclusions{}), datedList)))

	_, err := startChosen(t, dir, query.Exclusions{Orders: orders.List{Untracked: []string{listed}}.Lines(orders.Place(time.Now().UnixMicro()))})
	require.ErrorIs(t, err, settings.ErrNotImported, "a later date means the order anew")
}

// A recovery merges its list as a restore does.
func TestAnExportBringsBackATrackThatFollowedAnUntrackBeforeVersion6(t *testing.T) {
	t.Parallel()
	node := mustStartChosen(t, copyNode(t, liftings), query.Exclusions{})
	var export query.ExclusionsPage
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		export, _ = node.Orders(t.Context(), "", 100)
		require.Len(c, export.Orders, 4)
	})
	file := backupBeforeTheLiftings(t)
	require.Equal(t, []string{retracked}, excluded(t, mustStartChosen(t, restored(t, file, query.Exclusions{}), query.Exclusions{})).Untracked)
	node = mustStartChosen(t, restored(t, file, export.Exclusions), query.Exclusions{})
	require.Empty(t, excluded(t, node).Untracked)
	for _, did := range []string{retracked, trackedLate} {
		_, err := node.Repo(t.Context(), did)
		require.NoError(t, err)
	}
}

func TestTracksThatAreLostWithDataFromBeforeVersion6LeaveAMark(t *testing.T) {
	t.Parallel()
	dir := copyNode(t, liftings)
	tables, _ := filepath.Glob(dir + "/data/*.sst")
	for _, table := range tables {
		require.NoError(t, os.Remove(table))
	}
	var salvage bytes.Buffer
	require.NoError(t, backup.SalvageDirs(t.Context(), &salvage, []string{dir}, slog.New(slog.DiscardHandler)))
	for _, file := range [][]byte{salvage.Bytes(), backupBeforeTheLiftings(t)} {
		node := mustStartChosen(t, restored(t, file, query.Exclusions{Erased: []string{}}), query.Exclusions{})
		_, err := node.Repo(t.Context(), trackedLate)
		require.ErrorIs(t, err, query.ErrUnknownRepo)
		mirrortest.Eventually(t, func(c *assert.CollectT) { require.Contains(c, node.Gaps().Names(), "loss") })
		report, err := node.Recover(t.Context(), engine.Recovery{})
		require.NoError(t, err)
		require.True(t, report.LosesTracks)
	}
}
