package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// disk is one shard of a store in memory. Its last byte makes key.end carry.
type disk struct {
	View
	t   testing.TB
	db  *pebble.DB
	fs  *memdisk.Disk
	rng *rand.Rand
	// around, if set, makes each commit.
	around func(batch []byte, commit func() error) error
}

func newDisk(t testing.TB, seed uint64) *disk {
	return openDisk(t, seed, memdisk.New())
}

func openDisk(t testing.TB, seed uint64, fs *memdisk.Disk) *disk {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: fs, Cache: pebbledb.NewCache(64 << 20), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return &disk{View{0x01ff, db}, t, db, fs, rand.New(rand.NewPCG(seed, 0)), nil}
}

func eachSeed(t *testing.T, seeds uint64, fn func(*testing.T, *disk)) {
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { fn(t, newDisk(t, seed)) })
	}
}

// apply does what a replica does with an entry.
func (d *disk) apply(all ...*Writes) {
	for _, w := range all {
		b := d.db.NewBatch()
		require.NoError(d.t, b.SetRepr(append([]byte{}, w.Repr()...)))
		if commit := func() error { return b.Commit(pebble.NoSync) }; d.around != nil {
			require.NoError(d.t, d.around(w.Repr(), commit))
		} else {
			require.NoError(d.t, commit())
		}
	}
}

func (d *disk) write(fn func(*Writes)) {
	w := d.Shard.NewWrites()
	fn(w)
	d.apply(w)
}

// count returns how many rows have a tag.
func (d *disk) count(tag byte) (n int) {
	require.NoError(d.t, d.scan(d.Shard.key(tag), nil, func([]byte, *pebble.Iterator) error { n++; return nil }))
	return n
}

// text returns up to n pieces of an alphabet.
func (d *disk) text(n int, alphabet ...string) []byte {
	out := []byte{}
	for range d.rng.IntN(n + 1) {
		out = append(out, alphabet[d.rng.IntN(len(alphabet))]...)
	}
	return out
}
