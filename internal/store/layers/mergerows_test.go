package layers

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// Names that differ only in zeros at their end, or past the coded columns, have equal codes.
func TestAMergeGivesTheNewestRowsAndTheSums(t *testing.T) {
	storetest.EachSeed(t, 3, func(t *testing.T, d *storetest.Disk) {
		m := NewAppModel(d).Lead()
		for i := range 1 + d.Rand.IntN(mostInputs/2) {
			repo := 1 + d.Rand.Uint32N(3)<<(8*d.Rand.IntN(4))
			c := m.Begin(repo)
			for range 100 {
				s := Space{testApps[d.Rand.IntN(2)], repo}
				name := slices.Concat(m.Text(1, "", "", "", strings.Repeat("long", codedColumns*columnBytes/4)), m.Text(4, "\x00", "\x00\x00\x00\x00\x00", "\x01", "abcde"))
				c.Add(s, name, d.Rand.Int64N(200))
				c.Index(s, name, m.Text(1, "v", "w"))
				c.Put(s, name, m.Text(1, "v", "w"))
			}
			if i%4 != 3 {
				c.stage()
			}
			c.Publish()
		}
		m.Settle()
		m.Lead()
		r, err := OpenAppRows(m.View)
		require.NoError(t, err)
		var all []kv.Row // newest first
		for _, l := range slices.Backward(r.list.closed) {
			c := layerCursor{layer: l}
			for ok := c.start(r, kv.Span{}); ok; ok = c.next(r) {
				all = append(all, kv.Row{Key: bytes.Clone(c.rows[c.at].Key), Value: c.rows[c.at].CopyValue()})
			}
		}
		slices.SortStableFunc(all, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) })
		var want []kv.Row
		for _, row := range all {
			if n := len(want) - 1; n < 0 || !bytes.Equal(want[n].Key, row.Key) {
				want = append(want, row)
			} else if appKind(row.Key) == kindCounter {
				want[n].Value = binary.AppendVarint(nil, codec.Varint(want[n].Value)+codec.Varint(row.Value))
			}
		}
		check := func(got *mergeRows, want []kv.Row) {
			for _, row := range want {
				require.True(t, got.next())
				require.Equal(t, row, kv.Row{Key: got.Key, Value: got.CopyValue()})
			}
			require.False(t, got.next())
		}
		whole := newMergeRows(r.mergeInputs(r.list.closed, mergeAhead))
		check(whole, want)
		require.NoError(t, whole.checkCounts())
		for range 20 {
			from := d.Rand.IntN(len(want))
			to := min(from+d.Rand.IntN(300), len(want)-1)
			check(r.merged(r.list.closed, kv.Span{Lo: want[from].Key, Hi: want[to].Key}, leastAhead), want[from:to])
		}
		require.NoError(t, r.Close())
	})
}
