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
)

func TestBadBlocksLeaveOutTheCopiesThatReadWell(t *testing.T) {
	const shard = Shard(3)
	packs := func(copyID uint64) key { return shard.key(tagPack).u64(copyID) }
	path := filepath.Join(t.TempDir(), "000001.sst")
	f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{
		BlockSize: 1, Compression: sstable.NoCompression, MergerName: sumMerger.Name, TableFormat: sstable.TableFormatPebblev6,
	})
	for copyID, value := range [...]string{0x10: "sound", 0x210: "damaged", 0x410: "sound", 0x910: "sound", 0xb10: "damaged"} { // A block for each.
		if value != "" {
			require.NoError(t, w.Set(append(packs(uint64(copyID)), "path"...), []byte(value)))
		}
	}
	require.NoError(t, w.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte("damaged"), []byte("Damaged")), 0o600))

	info := pebble.DataCorruptionInfo{Path: path}
	info.Bounds.Start, info.Bounds.End.Key = packs(0x10), append(packs(0xb10), "path"...)
	found := FindBadBlocks(t.Context(), vfs.Default, info)
	require.Len(t, found, 2)
	// The index parts the blocks at 0x100, 0x300 and 0xa00.
	for i, want := range [][2]int{{0x100, 0x300}, {0xa00, 0xb11}} {
		require.InDelta(t, want[0], found[i].before, 2)
		require.InDelta(t, want[1], found[i].after, 2)
	}
}
