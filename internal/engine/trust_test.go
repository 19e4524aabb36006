package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestATrustedDiskStopsAConsumerWithoutACursorUntilItIsResumed(t *testing.T) {
	w := newWorld(t, small(47, 3), quiet)
	nodes := w.grow(3)
	eachShard := func(want error) error {
		for shard := range w.node.Shards() {
			if _, err := w.node.OpenConsumer(t.Context(), shard, changelog.Opening{Name: "app", Sole: true}); !errors.Is(err, want) {
				return unless(false, "shard %d: %v", shard, err)
			}
		}
		return nil
	}
	require.NoError(t, eachShard(nil))
	for _, node := range nodes {
		require.NoError(t, node.node.Close())
	}
	nodes[0].start()
	// This order is never carried out, since one node is no majority. Its note must outlive the node all the same.
	_, err := w.node.TrustDisks(t.Context())
	require.NoError(t, err)
	nodes[1].start()
	w.start()
	for _, node := range nodes[:2] {
		node.node.cluster.Replicas().TrustDisk()
	}
	w.eventually(func() error { return eachShard(changelog.ErrRewound) })
	require.NoError(t, w.node.ResumeConsumer(t.Context(), "app"))
	require.NoError(t, eachShard(nil))
}

// A replica stops it, which cannot write.
func TestAConsumerWhoseReadingIsRefusedAfterATrustIsListedAsRestored(t *testing.T) {
	w := newWorld(t, small(47, 3), quiet)
	w.converge()
	opened, err := w.node.OpenConsumer(t.Context(), 0, changelog.Opening{Name: "app", Sole: true})
	require.NoError(t, err)
	_, err = w.node.calls.notePossibleLoss.Call(t.Context(), 0, opened.Connection.Opened-1)
	require.NoError(t, err)
	restored := func() bool {
		all, err := w.node.Consumers(t.Context())
		require.NoError(t, err)
		return all[0].Restored
	}
	require.False(t, restored())
	_, err = w.node.ReadChanges(t.Context(), 0, changelog.Request{Consumer: opened.Consumer, Connection: opened.Connection, From: opened.From})
	require.ErrorIs(t, err, changelog.ErrRewound)
	require.True(t, restored())
	require.NoError(t, w.node.ResumeConsumer(t.Context(), "app"))
	require.False(t, restored())
}
