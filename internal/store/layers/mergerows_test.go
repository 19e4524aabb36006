package layers

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// Names that differ only in zeros at their end, or past the coded columns, have equal codes.
func TestAMergeReadsWhatAScanDoes(t *testing.T) {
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
		want, got := r.merged(r.list.closed, kv.Span{}, mostAhead), newMergeRows(r.mergeInputs(r.list.closed, mergeAhead))
		for want.next() {
			require.True(t, got.next())
			require.Equal(t, want.Key, got.Key)
			require.Equal(t, want.CopyValue(), got.CopyValue())
		}
		require.False(t, got.next())
		require.NoError(t, got.checkCounts())
		require.NoError(t, r.Close())
	})
}

func TestADamagedPageCausesNoPanic(t *testing.T) {
	var w pageWriter
	rows := 0
	for ; len(w.out) < 2*blockBytes; rows++ {
		w.add(&kv.Row{Key: Space{1, uint32(rows % 3)}.index(nil, kv.Key{}.U64(uint64(rows)<<20)), Value: make([]byte, rows%4)}, true)
	}
	var r pageReader
	count := func(page []byte) (n int) {
		for r.reset(page); r.next(); {
			n++
		}
		return n
	}
	require.Equal(t, rows, count(w.out))
	require.NoError(t, r.err())
	require.Less(t, count(w.out[:blockBytes/2]), rows)
	require.ErrorIs(t, r.err(), store.ErrCorrupt)
	for at := range w.out {
		page := slices.Clone(w.out)
		page[at] ^= 0xff
		require.LessOrEqual(t, count(page), len(page))
		r.reset(page)
		r.seek(w.last)
	}
}
