package engine

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAChangeOfCollectionsSaysThatItWaitsForSpace(t *testing.T) {
	disk := &nearlyFull{FS: vfs.Default}
	w := newWorld(t, small(25, 4), quiet, oneShard, func(c *Config) { c.FS = disk })
	w.converge()
	disk.low.Store(true)
	w.eventually(func() error { return unless(w.node.cluster.Replicas().Health().DiskLow, "it has not noticed") })
	require.NoError(t, w.node.SetCollections(t.Context(), []string{"app.bsky.feed.post"}))
	w.eventually(func() error {
		p, err := w.node.Progress(t.Context())
		return errors.Join(err, unless(strings.Contains(p.Kept.WaitingFor, "free space"), "no reason is given"))
	})
	disk.low.Store(false)
	w.eventually(func() error {
		p, err := w.node.Progress(t.Context())
		return errors.Join(err, unless(!p.Kept.Changing && p.Kept.WaitingFor == "", "it has not ended"))
	})
}
