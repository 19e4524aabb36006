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
	for copyID, value := range [...]string{0x10: "sound", 0x210: "damaged", 0x410: "sound"} { // A block for each.
		if value != "" {
			require.NoError(t, w.Set(append(packs(uint64(copyID)), "path"...), []byte(value)))
		}
	}
	require.NoError(t, w.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[bytes.Index(data, []byte("damaged"))] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))

	info := pebble.DataCorruptionInfo{Path: path}
	info.Bounds.Start, info.Bounds.End.Key = packs(0x10), packs(0x411)
	b, found := FindBadBlocks(t.Context(), vfs.Default, info)
	require.True(t, found)
	// The index parts the blocks at 0x100 and 0x300.
	require.InDelta(t, 0x100, b.before, 2)
	require.InDelta(t, 0x300, b.after, 2)
}
