package pagefile

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// written returns a file whose pages are their labels. Long labels make its tree high.
func written(t *testing.T, pages, labelBytes int) (fs vfs.FS, labels [][]byte, size int64) {
	fs = vfs.NewMem()
	w, err := Create(fs, "file", 7)
	require.NoError(t, err)
	for i := range pages {
		labels = append(labels, fmt.Appendf(nil, "%0*d", labelBytes, 10*i))
		require.NoError(t, w.Add(labels[i], labels[i]))
	}
	require.NoError(t, w.Finish([]byte("note")))
	return fs, labels, w.Size()
}

func readAll(f *File, r Range, ahead int) (pages [][]byte, _ error) {
	for buf := new(Buffer); ; {
		rest, err := f.Read(r, ahead, buf, func(page []byte) { pages = append(pages, bytes.Clone(page)) })
		if rest == nil {
			return pages, err
		} else if r.Reverse {
			r.Hi = rest
		} else {
			r.Lo = rest
		}
	}
}

func TestARangeGivesExactlyItsPagesWithinTheCachesBound(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for _, shape := range [][2]int{{1, 8}, {2, 8}, {1000, 8}, {300, 900}, {40, 9000}} {
		fs, labels, size := written(t, shape[0], shape[1])
		cache := NewCache(30_000)
		f, err := Open(fs, "file", 7, size, cache)
		require.NoError(t, err)
		require.Equal(t, "note", string(f.Note))
		for range 200 {
			lo := 5 * rng.IntN(2*len(labels))
			hi := lo + 5 + 5*rng.IntN(2*len(labels))
			r := Range{fmt.Appendf(nil, "%0*d", shape[1], lo), fmt.Appendf(nil, "%0*d", shape[1], hi), rng.IntN(2) == 0}
			want := slices.Clone(labels[lo/10 : min((hi+9)/10, len(labels))])
			if r.Reverse {
				slices.Reverse(want)
			}
			have, err := readAll(f, r, rng.IntN(5*shape[1]))
			require.NoError(t, err)
			require.Equal(t, want, have)
			require.GreaterOrEqual(t, cache.room, int64(0))
		}
		require.NoError(t, f.Close())
		require.EqualValues(t, 30_000, cache.room)
	}
}

func TestDamageToAnyByteIsNoticed(t *testing.T) {
	fs, _, size := written(t, 12, 900)
	original, err := fs.Open("file")
	require.NoError(t, err)
	whole, err := io.ReadAll(original)
	require.NoError(t, err)
	read := func(content []byte, id uint64) error {
		damaged, err := fs.Create("damaged", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = damaged.Write(bytes.Clone(content))
		require.NoError(t, err)
		f, err := Open(fs, "damaged", id, size, NewCache(0))
		if err == nil {
			_, err = readAll(f, Range{}, 0)
			require.Equal(t, err, f.Check(func() bool { return true }))
		}
		return err
	}
	require.NoError(t, read(whole, 7))
	require.Error(t, read(whole, 8), "it is another file")
	require.Error(t, read(whole[:size-1], 7))
	require.Error(t, read(make([]byte, size), 7))
	for at := size - 1; at >= 0; at -= 7 {
		whole[at] ^= 4
		require.Error(t, read(whole, 7), "at %d", at)
		whole[at] ^= 4
	}
}
