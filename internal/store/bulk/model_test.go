package bulk_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

const fileBytes = 32 << 10

type rows map[string][]byte

// node is a store with small files, and what it should hold.
type node struct {
	*testing.T
	fs      vfs.FS
	db      *pebble.DB
	files   *bulk.Files
	now     time.Time
	want    rows
	damaged chan string
	rand    *rand.Rand
}

func open(t *testing.T, fs vfs.FS) *node {
	n := &node{T: t, fs: fs, now: time.Unix(1e9, 0), want: rows{}, damaged: make(chan string, 1000), rand: rand.New(rand.NewPCG(1, 2))}
	var err error
	n.db, err = pebbledb.Open(pebbledb.Options{
		Dir: "data", FS: fs, Cache: pebbledb.NewScaledCache(256), Logger: slog.New(slog.DiscardHandler), BulkFileBytes: fileBytes,
		OnCorruption: func(info pebble.DataCorruptionInfo) { n.damaged <- info.Path },
	})
	require.NoError(t, err)
	n.files = bulk.Of(n.db)
	n.files.Allow(func() bool { return true })
	t.Cleanup(n.close)
	return n
}

func (n *node) close() {
	if n.db != nil {
		require.NoError(n, n.db.Close())
		n.db = nil
	}
}

func key(shard uint16, tag byte, i int) string {
	return string(kv.AppendPrefix(nil, shard, tag).U32(uint32(i)))
}

// value is made of a word that is in no other.
func (n *node) value(size int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "<%014x>", n.rand.Uint64()>>8), size/16+1)[:size]
}

// batchOf deletes the keys without a value.
func batchOf(changes rows) []byte {
	var b pebble.Batch
	for _, k := range slices.Sorted(maps.Keys(changes)) {
		if changes[k] == nil {
			_ = b.Delete([]byte(k), nil)
		} else {
			_ = b.Set([]byte(k), changes[k], nil)
		}
	}
	return b.Repr()
}

func (r rows) with(changes rows) rows {
	r = maps.Clone(r)
	maps.Copy(r, changes)
	maps.DeleteFunc(r, func(_ string, v []byte) bool { return v == nil })
	return r
}

func (n *node) commit(shard uint16, lean []byte) {
	b := n.db.NewBatch()
	require.NoError(n, b.SetRepr(bytes.Clone(lean)))
	require.NoError(n, n.files.Commit(shard, b))
}

// rowsIn returns a batch's rows, with its refs resolved.
func (n *node) rowsIn(batch []byte) (all []kv.Row) {
	values := bulk.NewReader(n.db)
	defer values.Close()
	require.NoError(n, kv.EachRow(batch, func(r kv.Row) {
		value, err := values.Value(r.Key, r.Value)
		require.NoError(n, err)
		all = append(all, kv.Row{Key: r.Key, Value: bytes.Clone(value), Deleted: r.Deleted})
	}))
	return all
}

func (n *node) pin(batch []byte, pins *bulk.Pins) {
	require.NoError(n, kv.EachRow(batch, func(r kv.Row) {
		if ref, ok := bulk.RefOf(r.Key, r.Value); ok {
			n.files.PinFiles([]bulk.File{ref.File}, pins)
		}
	}))
}

func (n *node) write(shard uint16, changes rows) {
	var pins bulk.Pins
	defer pins.Release()
	lean, err := n.files.Put(shard, batchOf(changes), &pins)
	require.NoError(n, err)
	n.commit(shard, lean)
	n.want = n.want.with(changes)
}

// fill writes some packs of shard 1, of which eight fill a file.
func (n *node) fill(from, to int) {
	for i := from; i < to; i++ {
		n.write(1, rows{key(1, kv.TagPack, i): n.value(fileBytes / 8)})
	}
}

func (n *node) someChanges(shard uint16) rows {
	changes := rows{}
	for range 1 + n.rand.IntN(6) {
		k := key(shard, []byte{kv.TagPack, kv.TagStage, kv.TagRow}[n.rand.IntN(3)], n.rand.IntN(12))
		if changes[k] = nil; n.rand.IntN(4) > 0 {
			changes[k] = n.value([]int{bulk.RefLen, 1023, 1024, 3000, 9000}[n.rand.IntN(5)])
		}
	}
	return changes
}

// collect sweeps every stream, and flushes if that frees anything.
func (n *node) collect() {
	n.now = n.now.Add(time.Hour)
	require.NoError(n, n.files.Collect(n.Context(), n.now))
}

func (n *node) settle() {
	for range 6 {
		n.collect()
	}
}

func (n *node) erase(mark bulk.File) bulk.Erasure {
	for {
		left, err := n.files.Erase(n.Context(), mark)
		if require.NoError(n, err); left != bulk.Erasing {
			return left
		}
	}
}

func readRows(it *pebble.Iterator, values *bulk.Reader) (rows, error) {
	found := rows{}
	for ok := it.First(); ok && it.Key()[0] != 0xff; ok = it.Next() {
		value, err := values.At(it)
		if err != nil {
			return nil, err
		}
		found[string(it.Key())] = bytes.Clone(value)
	}
	return found, it.Error()
}

func read(view pebble.Reader) (rows, error) {
	values := bulk.NewReader(view)
	defer values.Close()
	it, err := view.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer it.Close()
	return readRows(it, &values)
}

func (n *node) requireRows(view pebble.Reader, want rows) {
	n.Helper()
	found, err := read(view)
	require.NoError(n, err)
	require.True(n, maps.EqualFunc(want, found, bytes.Equal), "%d rows were found, for %d", len(found), len(want))
}

func (n *node) names() []string {
	names, err := n.fs.List("data")
	require.NoError(n, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !bulk.IsFile(name) })
}

func (n *node) content(name string) []byte {
	f, err := n.fs.Open("data/" + name)
	require.NoError(n, err)
	defer f.Close()
	var b bytes.Buffer
	_, err = b.ReadFrom(f)
	require.NoError(n, err)
	return b.Bytes()
}

func (n *node) onDisk() (all []byte) {
	for _, name := range n.names() {
		all = append(all, n.content(name)...)
	}
	return all
}

func (n *node) liveBytes() (size int) {
	for k, value := range n.want {
		if bulk.Wants([]byte(k), value) {
			size += len(value)
		}
	}
	return size
}
