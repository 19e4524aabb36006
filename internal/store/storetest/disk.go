// Package storetest gives the tests of the store's packages a shard in memory, and random records for it.
package storetest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// Disk is one shard of a store in memory. Its last byte makes key.end carry.
type Disk struct {
	store.View
	T    testing.TB
	DB   *pebble.DB
	FS   *memdisk.Disk
	Rand *rand.Rand
	// around, if set, makes each commit.
	Around func(batch []byte, commit func() error) error
}

func NewDisk(t testing.TB, seed uint64) *Disk {
	return OpenDisk(t, seed, memdisk.New())
}

func OpenDisk(t testing.TB, seed uint64, fs *memdisk.Disk) *Disk {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: fs, Cache: pebbledb.NewCache(64 << 20), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	bulk.Of(db).Allow(func() bool { return true })
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return &Disk{store.View{Shard: 0x01ff, Reader: db}, t, db, fs, rand.New(rand.NewPCG(seed, 0)), nil}
}

func EachSeed(t *testing.T, seeds uint64, fn func(*testing.T, *Disk)) {
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { fn(t, NewDisk(t, seed)) })
	}
}

// Apply does what a replica does with an entry.
func (d *Disk) Apply(all ...*store.Writes) {
	for _, w := range all {
		var pins bulk.Pins
		b, files := d.DB.NewBatch(), bulk.Of(d.DB)
		lean, err := files.Put(uint16(w.Shard), w.Repr(), &pins)
		require.NoError(d.T, err)
		require.NoError(d.T, b.SetRepr(append([]byte{}, lean...)))
		if commit := func() error { defer pins.Release(); return files.Commit(uint16(w.Shard), b) }; d.Around != nil {
			require.NoError(d.T, d.Around(w.Repr(), commit))
		} else {
			require.NoError(d.T, commit())
		}
	}
}

func (d *Disk) Write(fn func(*store.Writes)) {
	w := d.Shard.NewWrites()
	fn(w)
	d.Apply(w)
}

// Count returns how many rows have a tag.
func (d *Disk) Count(tag byte) (n int) {
	require.NoError(d.T, d.ScanKeys(d.Shard.Key(tag), nil, func([]byte, *pebble.Iterator) error { n++; return nil }))
	return n
}

// Text returns up to n pieces of an alphabet.
func (d *Disk) Text(n int, alphabet ...string) []byte {
	out := []byte{}
	for range d.Rand.IntN(n + 1) {
		out = append(out, alphabet[d.Rand.IntN(len(alphabet))]...)
	}
	return out
}

// PendingOf returns writes as those that may not have reached the store.
func PendingOf(writes ...*store.Writes) *store.Pending {
	p := new(store.Pending)
	for _, w := range writes {
		p.Add(w)
	}
	return p
}
