package store

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheChangeLogAgreesWithAMap(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, d *disk) {
		model := map[uint64][]byte{}
		var start, head uint64
		entry := func() []byte { return append(d.text(3, "a", strings.Repeat("long", 200)), '.') }
		for range 60 {
			d.write(func(w *Writes) {
				for i := d.rng.IntN(8); i > 0 && head > start; i-- {
					at, replacement := head-d.rng.Uint64N(min(head-start, 30)), entry()
					if d.rng.IntN(4) > 0 {
						replacement = nil
						delete(model, at)
					} else if model[at] != nil {
						model[at] = replacement
					}
					require.NoError(t, w.ReplaceChange(d.View, at, replacement))
				}
				if d.rng.IntN(6) == 0 {
					var err error
					start, err = w.TrimChanges(d.View, start, start+d.rng.Uint64N(head-start+1))
					require.NoError(t, err)
					maps.DeleteFunc(model, func(at uint64, _ []byte) bool { return at <= start })
				}
				for range []int{1, 2, 12}[d.rng.IntN(3)] {
					head += 1 + d.rng.Uint64N(2)
					model[head] = entry()
					w.PutChange(head, model[head])
				}
			})
			var before uint64
			for at := range head + 2 {
				if model[at] != nil {
					before = at
				}
				found, err := d.Change(at)
				require.NoError(t, err)
				require.Equal(t, model[at], found)
				last, found, err := d.ChangeBefore(at)
				require.NoError(t, err)
				require.True(t, last == before && string(found) == string(model[before]))
			}
			after, have := d.rng.Uint64N(head), []uint64{}
			require.NoError(t, d.Changes(after, func(at uint64, _ []byte) (bool, error) { have = append(have, at); return true, nil }))
			require.True(t, slices.Equal(slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(at uint64) bool { return at <= after }), have))
		}
	})
}

func TestChangesThatCommitTogetherShareARow(t *testing.T) {
	d := newDisk(t, 1)
	d.write(func(w *Writes) {
		for at := range uint64(20) {
			w.PutChange(1+at, make([]byte, 400))
		}
	})
	require.Equal(t, 2, d.count(tagChange))
}
