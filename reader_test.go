package atmirror_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// keyed indexes each record under the key that it names, and adds its number to that key's counter.
var keyed = atmirror.AppConfig{Name: "keyed", App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	for op := range c.Ops {
		if key, ok := op.Old.Bytes("key"); ok {
			n, _ := op.Old.Int("n")
			b.Unindex(key)
			b.Add(key, -n)
		}
		if key, ok := op.Record.Bytes("key"); ok {
			n, _ := op.Record.Int("n")
			b.Index(key, key)
			b.Add(key, n)
		}
	}
	return nil
})}

func keyedPath(key string) string { return fmt.Sprintf("com.example.key/k%x", key) }

func keyedRecord(key string, n int64) apptest.Write {
	return apptest.Write{Path: keyedPath(key), Record: map[string]any{"key": map[string]string{"$bytes": base64.StdEncoding.EncodeToString([]byte(key))}, "n": n}}
}

// allPages follows next to the end.
func allPages[T any](t *testing.T, rg atmirror.Range, read func(atmirror.Range) ([]T, []byte, error)) (all []T) {
	for more := true; more; more = rg.After != nil {
		page, next, err := read(rg)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page), rg.Limit)
		all, rg.After = append(all, page...), next
	}
	return all
}

func TestRangesAgreeWithAModel(t *testing.T) {
	t.Parallel()
	seed := testenv.Seed(t)
	t.Log("seed", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	word := func(most int) (w string) {
		for range rng.IntN(most + 1) {
			w += []string{"\x00", "\x01", "a", "\xff"}[rng.IntN(4)]
		}
		return w
	}
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{keyed}, Shards: 5})
	reader, ctx := m.Reader(keyed.Name), t.Context()

	// Some loads are large enough for a layer of their own, and the commits' rows lie on top.
	sums, shown := map[string]int64{}, []atmirror.Key{}
	dids := []string{"", "", "", apptest.DID("nobody")}
	for i := range 8 {
		held := map[string]int64{}
		for range []int{20, 900}[i%2] {
			held[word(5)] = rng.Int64N(3) - 1
		}
		var load, deletes []apptest.Write
		for _, key := range slices.Sorted(maps.Keys(held)) {
			if load = append(load, keyedRecord(key, held[key])); rng.IntN(5) == 0 {
				deletes = append(deletes, apptest.Write{Path: keyedPath(key)})
				delete(held, key)
			}
		}
		a := m.Load(fmt.Sprint(i), load...)
		a.Commit(deletes...)
		if dids = append(dids, a.DID); i == 3 {
			a.SetStatus("takendown")
		}
		for key, n := range held {
			if sums[key] += n; i != 3 {
				shown = append(shown, atmirror.Key{DID: a.DID, Key: []byte(key)})
			}
		}
	}

	for range 60 {
		rg := atmirror.Range{Prefix: []byte(word(1)), From: []byte(word(2)), To: []byte(word(2)), Reverse: rng.IntN(2) == 0, Limit: 3 + rng.IntN(200)}
		// within returns what follows a prefix in a key, and whether the range has it.
		within := func(key []byte, prefix []byte) ([]byte, bool) {
			rest, ok := bytes.CutPrefix(key, slices.Concat(rg.Prefix, prefix))
			return rest, ok && bytes.Compare(rest, rg.From) >= 0 && (len(rg.To) == 0 || bytes.Compare(rest, rg.To) < 0)
		}
		sign := map[bool]int{false: 1, true: -1}[rg.Reverse]

		var counters []atmirror.Counter
		for key, sum := range sums {
			if _, ok := within([]byte(key), nil); ok && sum != 0 {
				counters = append(counters, atmirror.Counter{Key: []byte(key), Value: sum})
			}
		}
		slices.SortFunc(counters, func(a, b atmirror.Counter) int { return sign * bytes.Compare(a.Key, b.Key) })
		require.Equal(t, counters, allPages(t, rg, func(rg atmirror.Range) ([]atmirror.Counter, []byte, error) { return reader.Counters(ctx, rg) }), "%+v", rg)

		// agree compares the entries as a set, and the order of what follows their prefixes, which have one length.
		agree := func(prefixes []atmirror.Key, got []atmirror.IndexEntry) {
			var want, have []string
			for _, e := range shown {
				for _, p := range prefixes {
					if _, ok := within(e.Key, p.Key); ok && cmp.Or(p.DID, e.DID) == e.DID {
						want = append(want, fmt.Sprintf("%q %s", e.Key, e.DID))
					}
				}
			}
			for _, e := range got {
				require.Equal(t, string(e.Key), string(e.Value))
				have = append(have, fmt.Sprintf("%q %s", e.Key, e.DID))
			}
			require.Equal(t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(have)), "%+v %q", rg, prefixes)
			skip := len(rg.Prefix) + len(prefixes[0].Key)
			require.True(t, slices.IsSortedFunc(got, func(a, b atmirror.IndexEntry) int { return sign * bytes.Compare(a.Key[skip:], b.Key[skip:]) }))
		}
		agree([]atmirror.Key{{}}, allPages(t, rg, func(rg atmirror.Range) ([]atmirror.IndexEntry, []byte, error) { return reader.ScanPage(ctx, rg) }))

		distinct := map[[2]string]bool{}
		for range 1 + rng.IntN(12) {
			distinct[[2]string{dids[rng.IntN(len(dids))], (word(1) + "a")[:1]}] = true
		}
		var prefixes []atmirror.Key
		for p := range distinct {
			prefixes = append(prefixes, atmirror.Key{DID: p[0], Key: []byte(p[1])})
		}
		agree(prefixes, allPages(t, rg, func(rg atmirror.Range) ([]atmirror.IndexEntry, []byte, error) {
			given := append(slices.Clone(prefixes), prefixes[0]) // A repeat and another order change nothing.
			rng.Shuffle(len(given), func(i, j int) { given[i], given[j] = given[j], given[i] })
			return reader.ScanMany(ctx, given, rg)
		}))
	}

	entries, next, err := reader.ScanMany(ctx, nil, atmirror.Range{})
	require.NoError(t, err)
	require.Zero(t, len(entries)+len(next))
	_, _, err = reader.ScanMany(ctx, make([]atmirror.Key, 10_001), atmirror.Range{})
	require.ErrorIs(t, err, atmirror.ErrInvalid)
	_, _, err = reader.Counters(ctx, atmirror.Range{With: [][]byte{{1}}})
	require.ErrorIs(t, err, atmirror.ErrInvalid)
}

func TestPagesAreBoundedAmongZerosAndHiddenEntries(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{keyed}, Shards: 1})
	var up, down []apptest.Write
	for i := range 2500 {
		up, down = append(up, keyedRecord(fmt.Sprint("a", i), 1)), append(down, keyedRecord(fmt.Sprint("a", i), -1))
	}
	m.Load("up", up...).SetStatus("takendown")
	m.Load("down", down...).SetStatus("takendown")
	m.Load("last", keyedRecord("az", 7))
	reader, pages := m.Reader(keyed.Name), 0
	require.Equal(t, []atmirror.Counter{{Key: []byte("az"), Value: 7}}, allPages(t, atmirror.Range{Limit: 10}, func(rg atmirror.Range) ([]atmirror.Counter, []byte, error) {
		pages++
		return reader.Counters(t.Context(), rg)
	}))
	require.LessOrEqual(t, pages, 2) // It is one if a merge has dropped the zeros.
	pages = 0
	require.Len(t, allPages(t, atmirror.Range{Limit: 10}, func(rg atmirror.Range) ([]atmirror.IndexEntry, []byte, error) {
		pages++
		return reader.ScanMany(t.Context(), []atmirror.Key{{Key: []byte("a")}, {Key: []byte("b")}}, rg)
	}), 1)
	require.Greater(t, pages, 3)
}
