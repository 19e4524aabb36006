package backlinks

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
)

// The total is read before the links, so it may be of a shorter list.
func TestAPageIsWholeWhateverTheTotal(t *testing.T) {
	old, added, future := linkFrom("a", []byte{1}), linkFrom("b", []byte{2}), linkFrom("c", []byte{9})
	for _, c := range []struct {
		stored, want []link
		oldestFirst  bool
		mostScans    int
	}{
		{[]link{old, added, future}, []link{added, old, future}, false, 3},
		{[]link{old, added, future}, []link{old, added, future}, true, 3},
		{[]link{old, added}, []link{added, old}, false, 1},
	} {
		scans := 0
		set := linkSet{total: 2, scan: func(r atmirror.Range) ([]link, []byte, error) {
			found := slices.DeleteFunc(slices.Clone(c.stored), func(l link) bool {
				return bytes.Compare(l.key, r.From) < 0 || bytes.Compare(l.key, r.To) >= 0
			})
			if scans++; r.Reverse {
				slices.Reverse(found)
			}
			return found, nil, nil
		}}
		page, next, err := set.page(place{placeHead: placeHead{Future: [8]byte{5}}}, c.oldestFirst, usualLimit)
		require.NoError(t, err)
		require.Equal(t, c.want, page)
		require.Nil(t, next)
		require.LessOrEqual(t, scans, c.mostScans)
	}
}
