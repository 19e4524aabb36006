package engine

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// Merged layers go through no log, so the upgrade seeds cannot see them. Snapshots and backups carry them all the same.
func TestMergedLayersNeedNoLaterVersionThanTheClusters(t *testing.T) {
	for v := version.Oldest; v <= version.Newest; v++ {
		t.Run(fmt.Sprint(v), func(t *testing.T) {
			network := small(64, 4)
			network.Traffic = traffic(50, 200*time.Millisecond)
			w := newWorld(t, network, quiet, oneShard, atVersion(v))
			w.converge()
			w.start() // A new lead closes the open layer.
			require.NoError(t, w.net.Play(t.Context()))
			w.converge()
			w.start()
			w.node.merger.SpareRate.Store(math.MaxInt32)
			var merged pebble.Batch
			w.eventually(func() error {
				w.eachRow(func(k, value []byte) {
					if k[2] == 'z' {
						require.NoError(t, merged.Set(k, value, nil))
					}
				})
				return unless(merged.Count() > 1, "nothing is merged")
			})
			needed := store.Shard(0).VersionIn(merged.Repr())
			require.LessOrEqual(t, needed, v)
			require.Equal(t, v >= version.Eighth, needed == version.Eighth)
		})
	}
}
