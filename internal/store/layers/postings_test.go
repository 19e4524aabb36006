package layers

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

var blockMarks = []byte{0, packedMark, wideMark}

// oddRows returns sorted rows of all kinds, whose names, owners and values reach the limits of their fields.
func oddRows(rng *rand.Rand, count int, wide bool) (rows []kv.Row) {
	text := func(most int) (b []byte) {
		for range rng.IntN(most + 1) {
			b = append(b, []byte{0, 0, 1, 0x80, 0xff, byte(rng.Uint32())}[rng.IntN(6)])
		}
		return b
	}
	spread, stem := 1+rng.IntN(32), text([]int{0, 40, 2 * longestName}[rng.IntN(3)])
	for range count {
		s, name := Space{App: []uint32{1, 200}[rng.IntN(2)], Repo: rng.Uint32() >> (32 - spread)}, text(1+spread/2)
		if rng.IntN(8) == 0 {
			name = append(slices.Clip(stem), name...)
		}
		r := kv.Row{Key: [](func(kv.Key, []byte) kv.Key){s.index, s.counter, s.private}[rng.IntN(3)](nil, name), Value: append([]byte{}, text(spread/8)...)}
		if wide {
			r.Key = widen(nil, r.Key, appTag{}, store.Shard(rng.IntN(min(1<<spread, math.MaxUint16+1))))
		}
		if rng.IntN(10) == 0 {
			r.Value, r.Deleted = []byte{}, true
		} else if rng.IntN(4000) == 0 {
			r.Value = make([]byte, longestValue+rng.IntN(2))
		}
		rows = append(rows, r)
	}
	slices.SortFunc(rows, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(rows, func(a, b kv.Row) bool { return bytes.Equal(a.Key, b.Key) })
}

func pagesOf(rows []kv.Row, mark byte) (pages [][]byte) {
	w := pageWriter{mark: mark}
	for i := range rows {
		if w.add(&rows[i], appKind(rows[i].Key) == kindIndex); len(w.out) >= pageBytes || i == len(rows)-1 {
			w.finish()
			pages = append(pages, slices.Clip(bytes.Clone(w.out)))
			w.reset()
		}
	}
	return pages
}

func TestPagesGiveBackTheirRows(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 0))
	for round := range 120 {
		mark := blockMarks[round%len(blockMarks)]
		rows := oddRows(rng, 1+rng.IntN(1500), mark == wideMark)
		var r, seeker pageReader
		for _, page := range pagesOf(rows, mark) {
			for r.reset(page); r.next(); rows = rows[1:] {
				if want := rows[0]; !bytes.Equal(want.Key, r.Key) || !bytes.Equal(want.Value, r.Value) || want.Deleted != r.Deleted || appKind(want.Key) != r.kind {
					t.Fatalf("round %d: %x = %x is read as %x = %x", round, want.Key, want.Value, r.Key, r.Value)
				}
				if seeker.reset(page); rng.IntN(20) == 0 {
					seeker.seek(r.Key)
					require.Equal(t, r.Key, seeker.Key)
				}
			}
			require.NoError(t, r.err())
		}
		require.Empty(t, rows)
	}
}

func TestAPackedListTakesLittleMoreThanWhatIsRandomInIt(t *testing.T) {
	const gapBits, repoBits, shardBits = 30, 20, 6
	rng, at := rand.New(rand.NewPCG(1, 0)), uint64(1)<<60
	rows := make([]kv.Row, 10_000)
	for i := range rows {
		at += rng.Uint64N(1 << gapBits)
		rows[i].Key = widen(nil, Space{1, rng.Uint32N(1 << repoBits)}.index(nil, kv.Key("word").U64(at)), appTag{}, store.Shard(rng.IntN(1<<shardBits)))
	}
	require.Less(t, 8*len(slices.Concat(pagesOf(rows, wideMark)...))/len(rows), gapBits+repoBits+shardBits+8)
}

func TestADamagedPageCausesNoPanic(t *testing.T) {
	t.Parallel()
	for _, mark := range blockMarks {
		rows := make([]kv.Row, 500)
		for i := range rows {
			rows[i] = kv.Row{Key: Space{1, uint32(i % 3)}.index(nil, kv.Key{}.U64(uint64(i)<<20)), Value: make([]byte, i%4)}
			if mark == wideMark {
				rows[i].Key = widen(nil, rows[i].Key, appTag{}, store.Shard(i%5))
			}
		}
		var r pageReader
		count := func(page []byte) (n int) {
			for r.reset(page); r.next(); {
				n++
			}
			return n
		}
		whole := pagesOf(rows, mark)[0]
		require.Equal(t, len(rows), count(whole))
		require.NoError(t, r.err())
		require.Less(t, count(whole[:blockBytes/2]), len(rows))
		require.ErrorIs(t, r.err(), store.ErrCorrupt)
		for at := range whole {
			page := slices.Clone(whole)
			page[at] ^= []byte{0xff, 0x01, 0x20}[at%3]
			require.LessOrEqual(t, count(page), len(page))
			r.reset(page)
			r.seek(rows[len(rows)-1].Key)
		}
	}
}

func TestADamagedNumberedPageCausesNoPanic(t *testing.T) {
	t.Parallel()
	const rows, tail = 300, 0x0101010101010101
	w := pageWriter{mark: packedMark, tails: &tailTable{repo: 1, numbers: map[uint64]uint32{tail: 0, tail + 1: 0, tail + 2: 0}}}
	for i := range uint64(rows) {
		w.add(&kv.Row{Key: Space{1, 1}.index(nil, kv.Key{}.U64(i).U64(tail+i%3)), Value: make([]byte, i%4)}, true)
	}
	w.finish()
	var r pageReader
	count := func(page, tails []byte) (n int) {
		r.tails = tails
		for r.reset(page); r.next(); {
			n++
		}
		return n
	}
	require.Equal(t, rows, count(w.out, w.tails.list))
	require.NoError(t, r.err())
	require.Less(t, count(w.out, w.tails.list[:len(w.tails.list)-1]), rows)
	require.ErrorIs(t, r.err(), store.ErrCorrupt)
	for at := range 8 * len(w.out) {
		page := slices.Clip(slices.Clone(w.out))
		page[at/8] ^= 1 << (at % 8)
		require.LessOrEqual(t, count(page, w.tails.list), len(page))
	}
}
