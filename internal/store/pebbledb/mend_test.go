package pebbledb

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/stretchr/testify/require"
)

// Every seventh byte of a table is flipped in turn, which leaves no block out.
func TestDamageAnywhereInATableIsFoundOrMended(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	name := d.last(".sst")
	table, err := OpenTable(t.Context(), d.mount(t).FS, "data/"+name)
	require.NoError(t, err)
	defer table.Close()
	layout, err := table.Layout()
	require.NoError(t, err)
	require.Len(t, layout.Filter, 1)
	require.Positive(t, layout.BlobReferenceIndex.Length)

	for at := uint64(0); at < uint64(len(d[name])); at += 7 {
		in := func(b block.Handle) bool { return b.Offset <= at && at < b.Offset+b.Length+block.TrailerLen }
		synctest.Test(t, func(t *testing.T) {
			o := d.flipped(name, int(at)).mount(t)
			o.Cache = NewScaledCache(256)
			db, err := Open(o)
			require.NoError(t, err)
			defer db.Close()
			err = scanAll(db)
			if !in(layout.Filter[0].Handle) && !in(layout.BlobReferenceIndex) {
				require.True(t, IsBadFile(err), "byte %d: %v", at, err)
				return
			}
			require.NoError(t, err)
			mended, err := o.Cache.MendTables(t.Context(), db, 0, t.Context().Err)
			require.NoError(t, err)
			require.Equal(t, []string{"data/" + name}, mended, "byte %d", at)
			synctest.Wait()
			require.NotContains(t, imageOf(t, o), name)
			require.Equal(t, imageValues, readAll(t, db))
		})
	}
}
