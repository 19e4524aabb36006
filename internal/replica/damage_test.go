package replica

import (
	"cmp"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// A deleted key is still read by compactions, so a damaged block must be cut out of its table.
func TestDiscardRemovesADamagedBlock(t *testing.T) {
	t.Parallel()
	net := newNetwork(t)
	net.configure = func(cfg *Config) { cfg.LogBytes = 1 << 30 }
	net.options = func() *pebble.Options {
		return &pebble.Options{
			FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 8 << 20, CacheSize: 1,
			EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}, BackgroundError: func(error) {}},
		}
	}
	machines := net.add(3)
	found(t, 3, machines...)
	m, values := machines[1], map[string]string{}
	for i := range 20 {
		name, value := strings.Repeat("a", i+1), make([]byte, 4<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		values[name] = string(value)
		for group := range uint16(3) {
			net.set(group, name, value)
			m.shows(group, name, values[name])
		}
	}
	db, all := m.up().db, []byte{0xFF, 0xFF, 0xFF}
	require.NoError(t, db.Compact(t.Context(), nil, all, false))
	levels, err := db.SSTables()
	require.NoError(t, err)
	table := slices.MaxFunc(slices.Concat(levels...), func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.Size, b.Size) })
	data, err := m.fs.(*memdisk.Disk).UnsafeGetFileDataBuffer("/node/data/" + table.BackingSSTNum.String() + ".sst")
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.True(t, pebble.IsCorruptionError(m.up().exportAll(t.Context(), 1, io.Discard)))

	reader, err := m.up().View(1)
	require.NoError(t, err)
	net.eventually("the replica is discarded", func() bool { return m.up().Discard(t.Context(), 1) == nil })
	m.up().wait(10)
	require.Equal(t, values["a"], get(reader, key(1, "a")), "an open view lost its keys")
	require.NoError(t, reader.Close())
	for group := range uint16(3) {
		for name, value := range values {
			m.shows(group, name, value)
		}
	}
	require.NoError(t, db.Compact(t.Context(), nil, all, false))
}
