package replica

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADumpHasEachKeyOnceAndPinsNoFileWhileItWaits(t *testing.T) {
	t.Parallel()
	const rows = 3 * runChunks * chunkBytes / bulkBytes
	db, err := pebble.Open("/data", &pebble.Options{FS: newDisk(), DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true, L0StopWritesThreshold: 1000, Logger: quietPebble{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer db.Close()
	fill := func(group uint16, version byte) {
		for i := range rows {
			require.NoError(t, db.Set(key(group, fmt.Sprintf("%04d", i)), bytes.Repeat([]byte{version}, bulkBytes), pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
	for group := range uint16(3) {
		fill(group, 1)
	}
	view := db.NewSnapshot()
	defer view.Close()
	fill(1, 2)
	many, err := tableCuts(db, 1)
	require.NoError(t, err)
	require.Greater(t, len(many), 1)

	for _, cuts := range [][][]byte{many, many[:1]} {
		var out bytes.Buffer
		require.NoError(t, writeDump(t.Context(), &out, view, dumpHeader{Group: 1}, cuts, func(int) error {
			if len(cuts) == 1 {
				assert.Zero(t, db.Metrics().TableIters)
			}
			return nil
		}))
		dump, err := readDump(&out, 1)
		require.NoError(t, err)
		seen := map[string]bool{}
		require.NoError(t, dump.each(func(repr []byte) error {
			var b pebble.Batch
			require.NoError(t, b.SetRepr(repr))
			for r := b.Reader(); len(r) > 0; {
				_, key, value, _, _ := r.Next()
				require.False(t, seen[string(key)])
				require.EqualValues(t, 1, value[0])
				seen[string(key)] = true
			}
			return nil
		}))
		require.Len(t, seen, rows)
	}
}
