package engine

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica"
)

func TestDamageInTheMembershipIsHealedFromAPeer(t *testing.T) {
	w := newWorld(t, small(27, 2), quiet, oneShard)
	w.trio()
	w.converge()
	db, id := w.node.db, w.node.cluster.Node()
	layout, end := []byte("\xff\xffl"), []byte("\xff\xff\xff")
	compact := func() error { return db.Compact(t.Context(), []byte{0xff}, end, false) }
	require.NoError(t, compact())
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(layout, end))
	require.NoError(t, err)
	tables := slices.Concat(levels...)
	spoilBlock(t, filepath.Join(w.cfg.Dir, "data", tables[len(tables)-1].BackingSSTNum.String()+".sst"), string(layout))
	w.node.cache.Empty()
	rows, err := db.NewIter(nil)
	require.NoError(t, err)
	rows.SeekGE(layout)
	require.Error(t, rows.Close())

	w.eventually(func() error { return w.node.cache.CheckStart(t.Context(), db) })
	w.eventually(func() error { return unless(w.node.cluster.Replicas().Ready(replica.MetaGroup), "it is not rebuilt") })
	require.NoError(t, compact())
	w.start()
	require.Equal(t, id, w.node.cluster.Node(), "it has given up its disk")
	w.awaitBalance()
	w.audit()
}
