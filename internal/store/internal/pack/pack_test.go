package pack

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
)

func packAll(rows []kv.Row, v int) (packs [][]byte) {
	w := testWriters.Get().(*Writer)
	defer testWriters.Put(w)
	if w.Reset(); v < version.PacksInColumns && len(rows) > 0 {
		return [][]byte{w.inRows(rows)}
	}
	for i, r := range rows {
		if w.Add(r.Key, r.Value) || i == len(rows)-1 {
			_, pack := w.Finish()
			if v < version.Sixth {
				pack = WithoutSum(pack)
			}
			packs = append(packs, bytes.Clone(pack))
		}
	}
	return packs
}

var testWriters = sync.Pool{New: func() any { return NewWriter() }}

// requireBack reads the rows all at once, and each by itself.
func requireBack(t testing.TB, rows []kv.Row) {
	slices.SortStableFunc(rows, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) })
	rows = slices.CompactFunc(rows, func(a, b kv.Row) bool { return bytes.Equal(a.Key, b.Key) })
	same := func(a, b kv.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	for v := version.First; v <= version.Newest; v++ {
		var all []kv.Row
		for _, pack := range packAll(rows, v) {
			got, err := Decode(pack)
			require.NoError(t, err)
			all = append(all, got...)
			for i, r := range got {
				if alone, err := Seek(pack, r.Key); err != nil || !slices.EqualFunc(got[i:i+1], alone, same) {
					t.Fatalf("version %d: %q reads as %v by itself: %v", v, r.Key, alone, err)
				}
			}
		}
		if !slices.EqualFunc(rows, all, same) {
			require.Equal(t, rows, all, "version %d", v)
		}
	}
}

// recordPieces are what packs treat specially, at and past its limits.
var recordPieces = []string{
	"bafyreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku", "bafyrei" + strings.Repeat("a", 52), "bafyrei", "did:plc:", "a", "/", "\x00",
	"did:plc:abcdefghijklmnopqrstuvwx", "did:plc:bafyreiaaaaaaaaaaaaaaaaa", "did:plc:abcdefghijklmnopqrstuvwx/app.bsky.feed.post/3l3qo2vutsw2b",
	"/a/2222222222222", "/a/2222222222223", "/a/jzzzzzzzzzzzz", "/a/kzzzzzzzzzzzz", strings.Repeat("a", 40),
	"x\x182024-02-29T23:59:59.999Z", "x\x180000-01-01T00:00:00.000Z", "x\x189999-12-31T23:59:60.000Z", "x\x181969-12-31T20:50:50.001Z", "x\x182100-02-29T00:00:00.000Z",
}

// randomRows makes most records from an earlier one by changing a byte, so that a known shape is often nearly right.
func randomRows(rng *rand.Rand) (rows []kv.Row) {
	for range 1 + rng.IntN(30) {
		var value []byte
		if len(rows) > 0 && rng.IntN(4) > 0 {
			value = bytes.Clone(rows[rng.IntN(len(rows))].Value)
			value[rng.IntN(len(value))] = "0123469abhijkz:/\xff"[rng.IntN(17)]
		} else {
			for range 1 + rng.IntN(8) {
				value = append(value, recordPieces[rng.IntN(len(recordPieces))]...)
			}
		}
		key := []string{"self", "2222222222222", atp.Rev(rng.Uint64()).String(), atp.Rev(1<<60 + rng.Uint64N(1<<20)<<9).String()}[min(rng.IntN(8), 3)]
		rows = append(rows, kv.Row{Key: []byte([]string{"", "a.b/", "a.c/"}[rng.IntN(3)] + key), Value: value})
	}
	return rows
}

func TestPackedRecordsComeBackByteForByte(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		requireBack(t, randomRows(rng))
	}
	var many []kv.Row
	for range 100 {
		many = append(many, randomRows(rng)...)
	}
	requireBack(t, append(many, kv.Row{Key: []byte("a.b/large"), Value: []byte(strings.Repeat(strings.Join(recordPieces, ""), 2000))}))
}

func FuzzPackedRecordsComeBack(f *testing.F) {
	for _, piece := range recordPieces {
		f.Add([]byte("a/3l3qo2vutsw2b|" + piece + piece + "|a/3l3qo2vutsw2c|" + piece + piece + "|b|" + piece))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var rows []kv.Row
		for pair := range slices.Chunk(bytes.Split(text, []byte("|")), 2) {
			rows = append(rows, kv.Row{Key: pair[0], Value: append([]byte{atp.CodecCBOR}, pair[len(pair)-1]...)})
		}
		requireBack(t, rows)
	})
}

func FuzzADamagedPackCausesNoPanic(f *testing.F) {
	rng := rand.New(rand.NewPCG(3, 4))
	for i := range 200 {
		pack := packAll(randomRows(rng), min(version.First+i%2, version.Newest))[0]
		pack[rng.IntN(len(pack))] ^= 1 << rng.IntN(8)
		f.Add(pack[:len(pack)-rng.IntN(2)*rng.IntN(len(pack))])
	}
	f.Fuzz(func(_ *testing.T, pack []byte) {
		_, _ = Decode(pack)
		_, _ = Seek(pack, []byte("a.c/"))
	})
}
