package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// Merged layers go through no log, so the upgrade seeds cannot see them. Snapshots and backups carry them all the same.
func TestMergedLayersNeedNoLaterVersionThanTheClusters(t *testing.T) {
	for v := version.Oldest; v <= version.Newest; v++ {
		t.Run(fmt.Sprint(v), func(t *testing.T) {
			w := newWorld(t, small(64, 4), quiet, oneShard, atVersion(v))
			w.converge()
			w.eraseFromDisk(w.net.Repo(0).DID()) // It has the layers written anew.
			var merged pebble.Batch
			w.eachRow(func(k, value []byte) {
				if k[2] == 'z' {
					require.NoError(t, merged.Set(k, value, nil))
				}
			})
			require.NotZero(t, merged.Count())
			needed := store.Shard(0).VersionIn(merged.Repr())
			require.LessOrEqual(t, needed, v)
			require.Equal(t, v >= version.Eighth, needed == version.Eighth)
		})
	}
}
