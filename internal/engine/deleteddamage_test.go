package engine

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestDamageThatOnlyACompactionReadsIsHealed(t *testing.T) {
	w := newWorld(t, small(27, 2), quiet, oneShard)
	w.trio()
	w.converge()
	db, lo, hi := w.node.db, []byte("\x00\x00Z"), []byte("\x00\x00Z\xff") // No row of the shard has that tag.
	for i := range 3000 {
		require.NoError(t, db.Set(fmt.Appendf(nil, "%s%04d", lo, i), []byte(rand.Text()), pebble.NoSync))
	}
	compact := func() error { return db.Compact(t.Context(), []byte{0}, []byte{1}, false) }
	require.NoError(t, compact())
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(lo, hi))
	require.NoError(t, err)
	require.NoError(t, db.DeleteRange(lo, hi, pebble.NoSync))
	spoilBlock(t, filepath.Join(w.cfg.Dir, "data", slices.Concat(levels...)[0].BackingSSTNum.String()+".sst"), string(lo)+"1500")
	w.node.cache.Empty()
	require.NoError(t, w.node.scrub.ReadWhole(t.Context(), 0))
	require.Error(t, compact())
	w.eventually(compact)
	w.converge()
	w.audit()
}
