package change

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

type tree map[string]atp.Entry

func randomTree(rng *rand.Rand) tree {
	t := tree{}
	for range rng.IntN(3) * rng.IntN(20) {
		path, record := fmt.Sprint("app.test.a/", rng.IntN(30)), atp.Record{byte(rng.IntN(2))}
		t[path] = atp.Entry{Path: path, Record: record, CID: atp.SumCID(atp.CodecCBOR, record)}
	}
	return t
}

// stored yields the entries, and then end if that is an error.
func (t tree) stored(end error) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		for _, path := range slices.Sorted(maps.Keys(t)) {
			if !yield(t[path], nil) {
				return
			}
		}
		if end != nil {
			yield(atp.Entry{}, end)
		}
	}
}

func (t tree) walk(end error) func(func(atp.Entry) error) error {
	return func(fn func(atp.Entry) error) error {
		for e, err := range t.stored(end) {
			if err == nil {
				err = fn(e)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func naiveDiff(from, to tree) (ops []atp.Op) {
	both := maps.Clone(from)
	maps.Copy(both, to)
	for _, path := range slices.Sorted(maps.Keys(both)) {
		was, is := from[path], to[path]
		op := atp.Op{Action: atp.Update, Path: path, CID: is.CID, Record: is.Record, Prev: was.CID, Old: was.Record}
		if was.CID.IsZero() {
			op.Action = atp.Create
		} else if is.CID.IsZero() {
			op.Action = atp.Delete
		}
		if was.CID != is.CID {
			ops = append(ops, op)
		}
	}
	return ops
}

func TestDiffAgreesWithItsNaiveTwin(t *testing.T) {
	errOther := errors.New("the export or the app failed")
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		from, to := randomTree(rng), randomTree(rng)
		var ops []atp.Op
		keep := func(op atp.Op) error { ops = append(ops, op); return nil }
		require.NoError(t, diff(t.Context(), from.stored(nil), to.walk(nil), keep))
		require.Equal(t, naiveDiff(from, to), ops, "seed %d", seed)

		// A stored copy is known to be wrong only at its end.
		require.ErrorIs(t, diff(t.Context(), from.stored(store.ErrCorrupt), to.walk(nil), keep), store.ErrCorrupt)
		require.ErrorIs(t, diff(t.Context(), from.stored(nil), to.walk(errOther), keep), errOther)
		if len(naiveDiff(from, to)) > 0 {
			require.ErrorIs(t, diff(t.Context(), from.stored(nil), to.walk(nil), func(atp.Op) error { return errOther }), errOther)
		}
	}
}
