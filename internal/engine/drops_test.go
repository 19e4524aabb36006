package engine

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestADropThatWasGivenUpOnSparesALaterConsumer(t *testing.T) {
	w := newWorld(t, small(11, 3), quiet)
	ctx := t.Context()
	require.NoError(t, w.node.AddConsumer(ctx, "again", nil))
	before, err := w.node.calls.header.CallAll(ctx, none{})
	require.NoError(t, err)
	require.NoError(t, w.node.DropConsumer(ctx, "again"))
	require.NoError(t, w.node.AddConsumer(ctx, "again", nil))

	require.NoError(t, w.node.dropConsumer("again", before))
	w.node.finishDrop("again", changelog.PositionAt(time.Now().Add(time.Hour))) // from a shard whose clock was ahead
	w.eventually(func() error {
		_, busy := w.node.drops.Load("again")
		return unless(!busy, "it is still at work")
	})
	for s := range w.node.Shards() {
		_, err := w.node.OpenConsumer(ctx, s, changelog.Opening{Name: "again", Existing: true})
		require.NoError(t, err)
	}
}

func TestADropThatWasGivenUpOnSparesALaterVersion(t *testing.T) {
	w := newWorld(t, small(12, 3), quiet, versions())
	w.converge()
	before, err := w.node.calls.header.Call(t.Context(), 0, none{})
	require.NoError(t, err)
	w.start(versions(ledgerAt(1)))
	w.awaitApps(1, "ledger 1 complete")
	_, err = w.node.calls.drop.Call(t.Context(), 0, dropAppRequest{query.AppRef{Name: "ledger", Version: AllVersions}, before.LastApp})
	require.NoError(t, err)
	w.audit()
}

func TestADropThatHasNotBegunEndsWithItsCaller(t *testing.T) {
	w := newWorld(t, small(13, 3), quiet)
	require.NoError(t, w.node.AddConsumer(t.Context(), "kept", nil))
	w.unlead(1)
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	require.ErrorIs(t, w.node.DropConsumer(gone, "kept"), context.Canceled)
	time.Sleep(2 * readGrace)
	_, err := w.node.OpenConsumer(t.Context(), 0, changelog.Opening{Name: "kept", Existing: true})
	require.NoError(t, err)
}

func TestADropSeesAConsumerWhoseCreationIsOnItsWay(t *testing.T) {
	disk := &nearlyFull{FS: vfs.Default}
	w := newWorld(t, small(14, 3), quiet, func(c *Config) { c.FS, c.Shards = disk, 1 })
	w.converge()
	disk.full.Store(true)
	defer disk.full.Store(false)
	w.eventually(func() error { return unless(w.node.cluster.Replicas().Health().DiskFull, "it has not noticed") })
	brief, hangUp := context.WithTimeout(t.Context(), time.Second) // If either wait is too short, the test only proves less.
	defer hangUp()
	_, _ = w.node.OpenConsumer(brief, 0, changelog.Opening{Name: "late"})
	time.AfterFunc(500*time.Millisecond, func() { disk.full.Store(false) })
	seen, err := w.node.SettledConsumers(t.Context())
	require.NoError(t, err)

	require.NoError(t, w.node.AddConsumer(t.Context(), "later", nil))
	all, err := w.node.Consumers(t.Context())
	require.NoError(t, err)
	require.Len(t, all, len(seen)+1)
}
