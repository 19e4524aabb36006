//go:build cgo && linux && !race

package memory

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAMemtableAsksForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has none")
	}
	advised := func() int {
		maps, err := os.ReadFile("/proc/self/smaps")
		require.NoError(t, err)
		return strings.Count(string(maps), " hg")
	}
	before := advised()
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), MemTableSize: 16 << 20, DisableWAL: true})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Set([]byte("k"), make([]byte, 5<<20), pebble.NoSync)) // Pebble's first memtables are small.
	require.Greater(t, advised(), before)
}
