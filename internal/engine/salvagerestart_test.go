package engine

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestASalvageOutlastsDamageThatTheNodeStartedWith(t *testing.T) {
	w := newWorld(t, sized(27, 4, 2000), quiet, oneShard)
	w.converge()
	w.flip(ofLayers)
	disk := &nearlyFull{FS: vfs.Default}
	disk.full.Store(true) // So the shard takes no write, like one without a majority.
	defer disk.full.Store(false)
	w.start(func(c *Config) { c.FS = disk })
	w.eventually(func() error { _, err := w.node.cluster.FurthestReplicas(t.Context()); return err })
	require.NoError(t, w.node.Backups().Salvage(t.Context(), io.Discard))
}
