package shard

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A node that seems late hands its shards over, and each new leader meets the same gap.
func TestAWaitForTheExportIsNotTheNodesOwnDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: logger})
		require.NoError(t, err)
		defer db.Close()
		env := &Env{
			DB: db, Shards: 1, Logger: logger, Hosts: mute{}, WantExport: syncx.NewSignal(),
			Era: func(int) changelog.Era { return changelog.Era{} },
		}
		l, err := New(env, 0, &lastingLead{shortLead: shortLead{ctx: t.Context(), entries: make(chan func(), 1000), db: db}}, func() bool { return false })
		require.NoError(t, err)
		l.streams = []*stream{{batches: []*frameBatch{{arrived: time.Now()}}}}
		l.directory.read.Store(true)
		l.directory.heardAt.set(l.clock.now())
		l.directory.gapAt.set(l.clock.now())

		l.awaitExport(t.Context())
		require.GreaterOrEqual(t, time.Since(l.Oldest()), exportSilence)
		require.Zero(t, l.OwnDelay())
		time.Sleep(time.Second)
		require.Equal(t, time.Second, l.OwnDelay())
	})
}
