package shard

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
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
		require.NoError(t, l.Directory.Load(l.Directory.Config, store.Header{DirectoryRead: true, Clock: l.clock.now(), GapAt: l.clock.now()}))

		l.Directory.AwaitExport(t.Context())
		require.GreaterOrEqual(t, time.Since(l.Oldest()), 4*time.Second)
		require.Zero(t, l.OwnDelay())
		time.Sleep(time.Second)
		require.Equal(t, time.Second, l.OwnDelay())
	})
}
