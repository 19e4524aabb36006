package query

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestNamesAreSortedAsByComparingThem(t *testing.T) {
	random := testenv.Rand(t)
	for _, letters := range []string{"\x00", "\x00\xff", "\x00\x01a\xff", "abcdefghijklmnop"} {
		for _, count := range []int{1, 300, 3 * partHits, 10_000} {
			parts, names := make([]layers.Packed, (count+partHits-1)/partHits), make([][]byte, count)
			for i := range names {
				names[i] = []byte([]string{"shared", "shared start"}[random.IntN(2)])
				for range random.IntN(10) {
					names[i] = append(names[i], letters[random.IntN(len(letters))])
				}
				parts[i/partHits].Add(names[i])
			}
			sorted, places, err := sortNames(t.Context(), parts)
			require.NoError(t, err)
			want := slices.CompactFunc(slices.SortedFunc(slices.Values(names), bytes.Compare), bytes.Equal)
			require.Equal(t, bytes.Join(want, nil), sorted.Bytes)
			require.Len(t, sorted.Ends, len(want))
			for i, place := range places {
				require.Equal(t, names[i], sorted.At(int(place)))
			}
		}
	}
}
