package pebbledb

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestExtraMemtablesLeaveTheCacheItsRoom(t *testing.T) {
	const memTableBytes, rows = 1 << 20, 2000
	cache := newCache(memTableBytes, memTableBytes, memTableBytes, 1)
	db, err := Open(Options{Dir: "data", FS: vfs.NewMem(), Cache: cache, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	var holders []*pebble.Iterator
	for round := range 8 {
		for i := range rows {
			require.NoError(t, db.Set(fmt.Append(nil, round, i), make([]byte, 200), pebble.NoSync))
		}
		it, err := db.NewIter(nil)
		require.NoError(t, err)
		holders = append(holders, it)
		require.NoError(t, db.Flush())
	}
	cached := func() int64 {
		for round := range 8 {
			for i := range rows {
				_, closer, err := db.Get(fmt.Append(nil, round, i))
				require.NoError(t, err)
				require.NoError(t, closer.Close())
			}
		}
		return db.Metrics().BlockCache.Size
	}
	require.Zero(t, cached(), "this is what Pebble does by itself")
	cache.makeUp(db)
	require.InDelta(t, memTableBytes, cached(), 0.6*memTableBytes)

	for _, it := range holders {
		require.NoError(t, it.Close())
	}
	cache.makeUp(db)
	require.Less(t, cached(), int64(5*memTableBytes/2), "the room is given back")
}
