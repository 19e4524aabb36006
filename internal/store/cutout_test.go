package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

const damagedShard = Shard(3)

type tableRow struct {
	copyID      uint64
	path, value string
}

// badBlocksOf writes a table with a block for each row, and spoils those whose value is "damaged".
func badBlocksOf(t *testing.T, rows ...tableRow) []BadBlocks {
	keyOf := func(r tableRow) kv.Key { return append(damagedShard.Key(kv.TagPack).U64(r.copyID), r.path...) }
	path := filepath.Join(t.TempDir(), "000001.sst")
	f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{
		BlockSize: 1, Compression: sstable.NoCompression, MergerName: pebbledb.SumMerger.Name, TableFormat: sstable.TableFormatPebblev6,
	})
	for _, r := range rows {
		require.NoError(t, w.Set(keyOf(r), []byte(r.value)))
	}
	require.NoError(t, w.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte("damaged"), []byte("Damaged")), 0o600))

	info := pebble.DataCorruptionInfo{Path: path}
	info.Bounds.Start, info.Bounds.End.Key = keyOf(rows[0]), keyOf(rows[len(rows)-1])
	return FindBadBlocks(t.Context(), vfs.Default, info)
}

// A copy at either bound is kept out of the cut, so one that holds the damage must lie between them.
func TestACopyThatABadBlockCoversInPartIsWaitedFor(t *testing.T) {
	for name, rows := range map[string][]tableRow{
		"inside it":    {{7, "a", "sound"}, {7, "b", "damaged"}, {7, "c", "sound"}},
		"at its start": {{7, "a", "damaged"}, {7, "b", "sound"}},
		"at its end":   {{7, "a", "sound"}, {7, "b", "damaged"}, {0x410, "a", "sound"}},
	} {
		found := badBlocksOf(t, rows...)
		require.Len(t, found, 1, name)
		require.True(t, found[0].before < 7 && 7 < found[0].after, "%s: %+v", name, found[0])
	}
}

func TestBadBlocksLeaveOutTheCopiesThatReadWell(t *testing.T) {
	found := badBlocksOf(t, []tableRow{
		{0x10, "path", "sound"}, {0x210, "path", "damaged"}, {0x410, "path", "sound"}, {0x910, "path", "sound"}, {0xb10, "path", "damaged"},
	}...)
	require.Len(t, found, 2)
	// The index parts the blocks at 0x100, 0x300 and 0xa00.
	for i, want := range [][2]int{{0x100, 0x300}, {0xa00, 0xb11}} {
		require.InDelta(t, want[0], found[i].before, 2)
		require.InDelta(t, want[1], found[i].after, 2)
	}
}
