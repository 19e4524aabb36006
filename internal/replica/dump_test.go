package replica

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

func TestADumpHasEachKeyInOrderAndPinsNoFileWhileItWaits(t *testing.T) {
	t.Parallel()
	// Large rows, more small ones than a run holds, and large ones again.
	const large, small = 3 * runBytes / bulkBytes, 3 * runBytes / 800
	const rows = 2*large + small
	row := func(i int, version byte) []byte {
		if i < large || i >= large+small {
			return bytes.Repeat([]byte{version}, bulkBytes)
		}
		return bytes.Repeat([]byte{version}, 800)
	}
	db, err := pebble.Open("/data", &pebble.Options{FS: memdisk.New(), DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true, L0StopWritesThreshold: 1000, Logger: quietPebble{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer db.Close()
	fill := func(group uint16, version byte) {
		for i := range rows {
			require.NoError(t, db.Set(key(group, fmt.Sprintf("%05d", i)), row(i, version), pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
	for group := range uint16(3) {
		fill(group, 1)
	}
	view := db.NewSnapshot()
	defer view.Close()
	fill(1, 2)

	var out bytes.Buffer
	require.NoError(t, writeDump(&out, dumpHeader{Group: 1}, rowsAfter(t.Context(), view, 1, nil).paced(t.Context(), func(int) error {
		require.Eventually(t, func() bool { return db.Metrics().TableIters == 0 }, patience, time.Millisecond)
		return nil
	})))
	dump, err := ReadDump(&out, 1)
	require.NoError(t, err)
	seen := 0
	require.NoError(t, dump.Each(func(repr []byte) error {
		var b pebble.Batch
		require.NoError(t, b.SetRepr(repr))
		for r := b.Reader(); len(r) > 0; seen++ {
			_, name, value, _, _ := r.Next()
			require.Equal(t, key(1, fmt.Sprintf("%05d", seen)), name)
			require.True(t, bytes.Equal(row(seen, 1), value))
		}
		return nil
	}))
	require.Equal(t, rows, seen)
}

func (h *Host) dumpAll(ctx context.Context, group uint16, w io.Writer) error {
	return h.Dump(ctx, group, w, func(ctx context.Context, view *pebble.Snapshot) (Rows, error) {
		return rowsAfter(ctx, view, group, nil), nil
	})
}
