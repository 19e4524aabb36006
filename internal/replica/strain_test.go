package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyADeepLevelZeroIsAStrain(t *testing.T) {
	for step, deep := range map[byte]bool{0: true, 1: false} {
		db, err := pebble.Open("", &pebble.Options{
			FS: vfs.NewMem(), DisableWAL: true, DisableAutomaticCompactions: true, L0CompactionThreshold: 8, L0StopWritesThreshold: 1000,
		})
		require.NoError(t, err)
		for i := range byte(2 * strainedSublevels) {
			require.NoError(t, db.Set([]byte{i * step}, nil, pebble.NoSync))
			require.NoError(t, db.Set([]byte{i*step + 1}, nil, pebble.NoSync))
			require.NoError(t, db.Flush())
		}
		metrics := db.Metrics()
		require.GreaterOrEqual(t, metrics.Levels[0].Sublevels, int32(strainedSublevels))
		require.Equal(t, deep, compactionIsBehind(metrics))
		require.NoError(t, db.Close())
	}
}
