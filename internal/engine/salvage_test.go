package engine

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// Tables hold the states, the logs and the apps' rows, where blob files hold records.
func TestASalvageOutlastsDamageOutsideRecords(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		w := newWorld(t, sized(27, 4, 2000), quiet, oneShard)
		w.converge()
		w.flip(".sst")
		disk := &nearlyFull{FS: vfs.Default}
		disk.full.Store(true) // So the shard takes no write, like one without a majority.
		defer disk.full.Store(false)
		w.start(func(c *Config) { c.FS = disk })
		w.eventually(func() error { _, err := w.node.cluster.FurthestReplicas(t.Context()); return err })
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // It would try again for over a minute.
		defer cancel()
		require.NoError(t, w.node.Backups().Salvage(ctx, io.Discard))
	})
}
