package erasure_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// disk is the contents of all files under a directory, by name: each as it is, and with all compression undone.
type disk map[string][]byte

func readDisk(t *testing.T, dir string) disk {
	files := disk{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		raw, _ := os.ReadFile(path) // It may be a directory, or have been deleted since.
		plain := slices.Clone(raw)
		for _, h := range blocksOf(t, path, raw) {
			kind, stored := block.CompressionIndicator(raw[h.Offset+h.Length]), raw[h.Offset:][:h.Length]
			if kind != block.NoCompressionIndicator {
				size, err := block.DecompressedLen(kind, stored)
				require.NoError(t, err)
				out := make([]byte, size)
				require.NoError(t, block.DecompressInto(kind, stored, out))
				plain = append(plain, out...)
			}
		}
		files[filepath.Base(path)] = slices.Concat(plain, packsIn(t, plain), smallPacksIn(plain))
		return nil
	}))
	return files
}

var blobBlock = regexp.MustCompile(`(?m)^block \d+: offset=(\d+) length=(\d+)`)

// blocksOf lists the blocks of a table or a blob file. One that is still being written has none.
func blocksOf(t *testing.T, path string, raw []byte) (blocks []block.Handle) {
	switch filepath.Ext(path) {
	case ".sst":
		schema := colblk.DefaultKeySchema(pebble.DefaultComparer, 16)
		r, err := sstable.NewMemReader(raw, sstable.ReaderOptions{Merger: &pebble.Merger{Name: "atmirror.sum"}, KeySchemas: sstable.MakeKeySchemas(&schema)})
		if err != nil {
			return nil
		}
		defer r.Close()
		layout, err := r.Layout()
		require.NoError(t, err)
		for _, h := range layout.Data {
			blocks = append(blocks, h.Handle)
		}
		return slices.Concat(blocks, layout.Index, layout.ValueBlock)
	case ".blob":
		file, err := sstable.NewSimpleReadable(vfs.NewMemFile(raw))
		require.NoError(t, err)
		r, err := blob.NewFileReader(t.Context(), file, blob.FileReaderOptions{})
		if err != nil {
			return nil
		}
		defer r.Close()
		layout, err := r.Layout()
		require.NoError(t, err)
		for _, match := range blobBlock.FindAllStringSubmatch(layout, -1) {
			offset, _ := strconv.ParseUint(match[1], 10, 64)
			length, _ := strconv.ParseUint(match[2], 10, 64)
			blocks = append(blocks, block.Handle{Offset: offset, Length: length})
		}
	}
	return blocks
}

// packsIn decodes every zstd frame in some bytes.
func packsIn(t *testing.T, b []byte) (plain []byte) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(8<<20))
	require.NoError(t, err)
	defer decoder.Close()
	magic := []byte{0x28, 0xb5, 0x2f, 0xfd}
	for at := bytes.Index(b, magic); at >= 0; at = bytes.Index(b, magic) {
		frame, _ := decoder.DecodeAll(b[at:], nil) // It fails on what follows the frame.
		plain, b = append(plain, frame...), b[at+len(magic):]
	}
	return plain
}

// A small pack is a zero and an S2 block: its length, and a literal that begins with a whole path.
var smallPack = []byte("app.bsky.")

func smallPacksIn(b []byte) (plain []byte) {
	for at := bytes.Index(b, smallPack); at >= 0; at = bytes.Index(b, smallPack) {
		for start := max(at-7, 1); start <= at-4 && b[at-2] == 0; start++ {
			if size, err := s2.DecodedLen(b[start:]); b[start-1] == 0 && err == nil && size <= 8<<10 {
				out := make([]byte, size)
				_, _ = s2.Decode(out, b[start:]) // It fails on what follows the block.
				plain = append(plain, out...)
			}
		}
		b = b[at+len(smallPack):]
	}
	return plain
}

// lacks returns the texts that no file holds.
func (d disk) lacks(texts []string) []string {
	found := d.find(texts)
	return slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return found[text] != nil })
}

// find returns the files that hold each of some texts.
func (d disk) find(texts []string) map[string][]string {
	found := map[string][]string{}
	for name, content := range d {
		for _, text := range texts {
			if bytes.Contains(content, []byte(text)) {
				found[text] = append(found[text], name)
			}
		}
	}
	return found
}

// only returns the files with some endings.
func (d disk) only(endings ...string) disk {
	some := disk{}
	for name, content := range d {
		if slices.Contains(endings, filepath.Ext(name)) {
			some[name] = content
		}
	}
	return some
}
