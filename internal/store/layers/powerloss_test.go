package layers

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// The disk is copied before each sync of a store that opens, merges twice and flushes.
func TestPowerLossAtEachSyncOfAMerge(t *testing.T) {
	t.Parallel()
	before := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	before.Fill()
	require.NoError(t, before.DB.Flush())

	fs, rng := before.FS.CrashClone(vfs.CrashCloneCfg{}), rand.New(rand.NewPCG(1, 0))
	var mu sync.Mutex
	var left []*memdisk.Disk
	var done atomic.Bool
	watched := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && !done.Load() {
			mu.Lock()
			defer mu.Unlock()
			copies := 3
			if strings.Contains(op.Path, "marker") { // Several names are not synced then, of which any may be lost.
				copies = 24
			}
			for i := range copies {
				left = append(left, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * min(i, 1), RNG: rng}))
			}
		}
		return nil
	}))
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: watched, Cache: pebbledb.NewCache(8 << 20), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	m := NewAppModel(&storetest.Disk{View: store.View{Shard: before.Shard, Reader: db}, T: t, DB: db, FS: fs, Rand: before.Rand, Around: nil})
	require.NoError(t, m.mergeOf(1, 4).run(t.Context(), unguarded))
	m.merger.ingestAbove = -1
	m.MergeAll()
	require.NoError(t, db.Flush())
	done.Store(true)
	require.NoError(t, db.Close())

	require.Greater(t, len(left), 20)
	for _, fs := range left {
		t.Run("", func(t *testing.T) {
			after := NewAppModel(storetest.OpenDisk(t, 1, fs))
			after.Private, after.Index, after.Sums = before.Private, before.Index, before.Sums
			after.Compare()
			after.Lead().MergeAll()
			after.Compare()
			require.Zero(t, after.Count(kv.TagStage)+after.Count(kv.TagOpened))
		})
	}
}
