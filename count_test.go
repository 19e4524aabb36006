package atmirror_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func ownKey(dst []byte, e atmirror.IndexEntry) []byte { return append(dst, e.Key...) }

func TestCountAndBestLeaveOutOtherListsAndHiddenAccounts(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{keyed}})
	reader, ctx := m.Reader(keyed.Name), t.Context()
	ann := m.Load("ann", keyedRecord("a1", 1), keyedRecord("a2", 5), keyedRecord("a3", 9), keyedRecord("a4", -1), keyedRecord("b3", 0))
	bob := m.Load("bob", keyedRecord("a1", 4), keyedRecord("b2", 0))
	m.Load("eve", keyedRecord("a5", 100)).SetStatus("takendown")

	all, notB := atmirror.Range{Prefix: []byte("a")}, atmirror.Range{Prefix: []byte("a"), Without: [][]byte{[]byte("b")}, Reverse: true}
	counts, err := reader.Count(ctx, all, notB, atmirror.Range{Prefix: []byte("a"), From: []byte("2")}, atmirror.Range{Prefix: []byte("c")})
	require.NoError(t, err)
	require.Equal(t, []atmirror.Count{{Entries: 5, Repos: 2}, {Entries: 4, Repos: 2}, {Entries: 3, Repos: 1}, {}}, counts)

	names := map[string]string{ann.DID: "ann", bob.DID: "bob"}
	best := func(rg atmirror.Range, size int) (lines []string, reached string) {
		found, next, err := reader.Best(ctx, rg, size, ownKey)
		require.NoError(t, err)
		for _, s := range found {
			require.Equal(t, s.Key, s.Value)
			require.Equal(t, s.Key, atmirror.CursorKey(s.Cursor))
			lines = append(lines, fmt.Sprintf("%s %s %d", s.Key, names[s.DID], s.Score))
		}
		return lines, string(atmirror.CursorKey(next))
	}
	lines, reached := best(notB, 10)
	require.Equal(t, "a2 ann 5", lines[0])
	require.ElementsMatch(t, []string{"a1 ann 5", "a1 bob 5"}, lines[1:3])
	require.Equal(t, []string{"a4 ann -1"}, lines[3:])
	require.Empty(t, reached)
	lines, _ = best(all, 1)
	require.Equal(t, []string{"a3 ann 9"}, lines)

	all.Limit = 3
	lines, reached = best(all, 10)
	require.Len(t, lines, 3)
	require.Equal(t, "a2", reached)
	counts, err = reader.Count(ctx, all)
	require.NoError(t, err)
	require.EqualValues(t, 3, counts[0].Entries)
	require.Equal(t, "a2", string(atmirror.CursorKey(counts[0].Next)))
}

func TestCountAndBestRefuseWhatIsBeyondTheirLimits(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{keyed}})
	reader, ctx := m.Reader(keyed.Name), t.Context()
	m.Load("ann", keyedRecord("a", 1))
	for _, ranges := range [][]atmirror.Range{
		make([]atmirror.Range, 1001),
		{{Without: make([][]byte, 64)}},
		slices.Repeat([]atmirror.Range{{With: make([][]byte, 8)}}, 1000),
		{{From: make([]byte, 2<<20)}},
	} {
		_, err := reader.Count(ctx, ranges...)
		require.ErrorIs(t, err, atmirror.ErrInvalid)
	}
	counts, err := reader.Count(ctx)
	require.NoError(t, err)
	require.Empty(t, counts)
	for _, size := range []int{0, 1001} {
		_, _, err := reader.Best(ctx, atmirror.Range{}, size, ownKey)
		require.ErrorIs(t, err, atmirror.ErrInvalid)
	}
	_, _, err = reader.Best(ctx, atmirror.Range{}, 1, nil)
	require.ErrorIs(t, err, atmirror.ErrInvalid)
	_, _, err = reader.Counters(ctx, atmirror.Range{Without: [][]byte{{1}}})
	require.ErrorIs(t, err, atmirror.ErrInvalid)

	best, _, err := reader.Best(ctx, atmirror.Range{}, 1, func([]byte, atmirror.IndexEntry) []byte { return bytes.Repeat([]byte("a"), 1<<20) })
	require.NoError(t, err)
	require.Zero(t, best[0].Score)
	require.PanicsWithValue(t, "the app's", func() {
		_, _, _ = reader.Best(ctx, atmirror.Range{}, 1, func([]byte, atmirror.IndexEntry) []byte { panic("the app's") })
	})
}

// Each commit moves an entry and its points from one end of a range to the other.
func TestCountAndBestShowNoHalfOfACommit(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{keyed}, Shards: 1})
	var middle []apptest.Write
	for i := range 3000 {
		middle = append(middle, keyedRecord(fmt.Sprint("m", i), 1))
	}
	ann := m.Load("ann", append(middle, keyedRecord("a", 1000))...)
	var reading sync.WaitGroup
	defer reading.Wait()
	var done atomic.Bool
	var moves atomic.Int64
	reading.Go(func() {
		defer done.Store(true)
		for moves.Load() < 60 {
			best, _, err := m.Reader(keyed.Name).Best(t.Context(), atmirror.Range{}, 2, ownKey)
			if !assert.NoError(t, err) || !assert.Equal(t, []int64{1000, 1}, []int64{best[0].Score, best[1].Score}) {
				return
			}
			counts, err := m.Reader(keyed.Name).Count(t.Context(), atmirror.Range{To: []byte("n")}, atmirror.Range{From: []byte("n")})
			if !assert.NoError(t, err) || !assert.EqualValues(t, 3001, counts[0].Entries+counts[1].Entries) {
				return
			}
		}
	})
	for from, to := "a", "z"; !done.Load(); from, to = to, from {
		ann.Commit(apptest.Write{Path: keyedPath(from)}, keyedRecord(to, 1000))
		moves.Add(1)
	}
}
