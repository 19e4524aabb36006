package engine

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// damageBeside restarts the node with a damaged table in which only some keys lie, which no shard has.
func (w *world) damageBeside(keys ...[]byte) {
	t, db := w.t, w.node.db
	require.NoError(t, w.node.stopWork())
	w.node.close = sync.OnceValue(db.Close)
	require.NoError(t, db.Flush())
	for _, k := range keys {
		require.NoError(t, db.Set(k, make([]byte, 100), pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	levels, err := db.SSTables()
	require.NoError(t, err)
	tables := slices.Concat(levels...)
	i := slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return bytes.Equal(table.Smallest.UserKey, keys[0]) })
	require.NoError(t, w.node.Close())
	flipInPlace(t, filepath.Join(w.cfg.Dir, "data", tables[i].BackingSSTNum.String()+".sst"), func(int) int { return 20 })
	w.start()
}

func TestAnErasureOutlastsDamageInTheNodesOwnRows(t *testing.T) {
	w := newWorld(t, small(28, 4), quiet, oneShard)
	w.converge()
	w.damageBeside([]byte("\xff\xfeb"), []byte("\xff\xfex"))
	w.eraseFromDisk(w.net.Repo(0).DID())
}

func TestAWipeThatDamageStopsSaysSo(t *testing.T) {
	w := newWorld(t, small(28, 4), quiet, oneShard)
	w.converge()
	w.damageBeside([]byte("\x30\x00b"), []byte("\x30\x00x"))
	w.erase(w.net.Repo(0).DID())
	w.eventually(func() error {
		stats := w.node.Stats() // A compaction of Pebble's own may meet it first, and hold the wipe's up.
		return unless(strings.Contains(stats.ErasingStuck, "damaged") || len(stats.Scrub.Damage) > 0, "nothing is reported")
	})
}
