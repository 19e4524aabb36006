package engine

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// Repos this small lie in the tables themselves, not in blob files.
func TestATableIsCompactedOnceNothingNeedsItsDamagedBlock(t *testing.T) {
	w := newWorld(t, sized(36, 300, 1), quiet, oneShard)
	w.converge()
	compact := func() error { return w.node.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0xff, 0xff}, false) }
	require.NoError(t, w.node.stopWork())
	w.node.close = sync.OnceValue(w.node.db.Close)
	require.NoError(t, compact())
	var packs [][]byte
	it, err := w.node.db.NewIter(&pebble.IterOptions{LowerBound: []byte{0, 0, 'p'}, UpperBound: []byte{0, 0, 'q'}})
	require.NoError(t, err)
	for ok := it.First(); ok; ok = it.Next() {
		packs = append(packs, bytes.Clone(it.Value()))
	}
	require.NoError(t, errors.Join(it.Close(), w.node.Close()))
	flipped := false
	for _, file := range w.dataFiles("data/*.sst") {
		data, err := os.ReadFile(file)
		require.NoError(t, err)
		// The table is compressed, so only some parts of packs stand in it as they are.
		for _, pack := range packs[len(packs)/2 : len(packs)*2/3] {
			for from := max(0, len(pack)/2-12); !flipped && from+24 <= len(pack); from++ {
				if at := bytes.Index(data, pack[from:][:24]); at >= 0 && bytes.Count(bytes.Join(packs, nil), data[at:][:24]) == 1 {
					require.NoError(t, flipping(func(int) int { return at })(file))
					flipped = true
				}
			}
		}
	}
	require.True(t, flipped)

	w.start(scrubbing)
	w.eventually(func() error {
		if w.node.Stats().Scrub.Marked == 0 {
			return errors.New("no repo is being repaired")
		}
		return nil
	})
	w.sound()
	w.eventually(compact)
	w.sound()
	w.awaitNoDamage()
}
