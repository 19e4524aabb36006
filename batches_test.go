package atmirror_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func errorsOf[T any](t *testing.T, results []atmirror.Result[T], err error, want ...error) {
	t.Helper()
	require.NoError(t, err)
	require.Len(t, results, len(want))
	for i, r := range results {
		require.ErrorIs(t, r.Err, want[i], "item %d", i)
		if r.Err != nil {
			require.Zero(t, r.Value, "item %d", i)
		}
	}
}

func TestEachItemOfABatchHasItsOwnError(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{Collections: []string{"a.b.c"}, Shards: 3})
	reader, ctx := m.Reader(""), t.Context()
	ann, bob, hidden, nobody := m.Account("ann"), m.Account("bob"), m.Account("hidden"), apptest.DID("nobody")
	for _, a := range []*apptest.Account{ann, bob, hidden} {
		a.Commit(apptest.Write{Path: "a.b.c/1", Record: `{"n": 1}`}, apptest.Write{Path: "a.b.c/2", Record: `{"n": 2}`})
		a.SetHandle("Ann.example.com")
	}
	m.PointHandle("ann.example.com", ann.DID)
	hidden.SetStatus("takendown")
	dids := []string{nobody, ann.DID, hidden.DID, bob.DID, "no DID", ann.DID}

	repos, err := reader.Repos(ctx, dids)
	errorsOf(t, repos, err, atmirror.ErrUnknownRepo, nil, nil, nil, atmirror.ErrUnknownRepo, nil)
	require.Equal(t, []string{ann.DID, "takendown", bob.DID}, []string{repos[1].Value.DID, repos[2].Value.Status, repos[3].Value.DID})

	handles, err := m.Handles(ctx, dids)
	errorsOf(t, handles, err, atmirror.ErrUnknownRepo, nil, atmirror.ErrInactive, nil, atmirror.ErrUnknownRepo, nil)
	require.Equal(t, atmirror.Handle{Name: "ann.example.com", Check: atmirror.HandleVerified}, handles[5].Value)
	require.Equal(t, atmirror.Handle{Name: "ann.example.com", Check: atmirror.HandleInvalid}, handles[3].Value)

	records, err := reader.GetRecords(ctx, []atmirror.RecordRef{
		{DID: ann.DID, Path: "x.y.z/1"}, {DID: ann.DID, Path: "a.b.c/2"}, {DID: ann.DID, Path: "a.b.c/3"},
		{DID: hidden.DID, Path: "a.b.c/1"}, {DID: nobody, Path: "a.b.c/1"},
	})
	errorsOf(t, records, err, atmirror.ErrNotKept, nil, nil, atmirror.ErrInactive, atmirror.ErrUnknownRepo)
	require.Equal(t, "a.b.c/2", records[1].Value.Path)
	require.Zero(t, records[2].Value)

	lists, err := reader.RecordLists(ctx, []atmirror.RecordList{
		{DID: ann.DID, Collection: "a.b.c", Limit: 1, Reverse: true}, {DID: bob.DID, Collection: "a.b.c", After: "1", Limit: 1},
		{DID: hidden.DID, Collection: "a.b.c"}, {DID: ann.DID, Collection: "x.y.z"},
	})
	errorsOf(t, lists, err, nil, nil, atmirror.ErrInactive, atmirror.ErrNotKept)
	require.Equal(t, atmirror.RecordPage{Entries: []atmirror.Entry{records[1].Value}, More: true}, lists[0].Value)
	require.Len(t, lists[1].Value.Entries, 1)
	require.False(t, lists[1].Value.More)

	_, err = reader.Repos(ctx, make([]string, 10_001))
	require.ErrorIs(t, err, atmirror.ErrInvalid)
	none, err := m.Handles(ctx, nil)
	errorsOf(t, none, err)
}

func TestLargeRecordsSpoilOnlyTheirOwnItems(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{})
	reader, large := m.Reader(""), map[string]string{"text": strings.Repeat("x", 900<<10)}
	ann := m.Load("ann", apptest.Write{Path: "a.b.c/1", Record: `{}`})
	hog := m.Load("hog", apptest.Write{Path: "a.b.c/1", Record: large}, apptest.Write{Path: "a.b.c/2", Record: large})
	for hogs, wantErr := range map[int]error{20: nil, 40: atmirror.ErrTooLarge} { // 32 MB hold 36.
		var refs []atmirror.RecordRef
		var lists []atmirror.RecordList
		var want []error
		for i := range 200 {
			did := ann.DID
			if want = append(want, nil); i < hogs {
				did, want[i] = hog.DID, wantErr
			}
			refs, lists = append(refs, atmirror.RecordRef{DID: did, Path: "a.b.c/1"}), append(lists, atmirror.RecordList{DID: did, Collection: "a.b.c"})
		}
		records, err := reader.GetRecords(t.Context(), refs)
		errorsOf(t, records, err, want...)
		pages, err := reader.RecordLists(t.Context(), lists)
		errorsOf(t, pages, err, want...)
		if wantErr == nil {
			require.True(t, len(pages[0].Value.Entries) == 1 && pages[0].Value.More && len(records[0].Value.Record) > 900<<10)
		}
	}
}

func TestABatchShowsEachRepoAtOneRevision(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{})
	ann, refs := m.Account("ann"), make([]atmirror.RecordRef, 5000) // so that the large record is over its first share
	write := func(n int) {
		ann.Commit(apptest.Write{Path: "a.b.c/small", Record: map[string]any{"n": n}},
			apptest.Write{Path: "a.b.c/large", Record: map[string]any{"n": n, "text": strings.Repeat("x", 20_000)}})
	}
	for i := range refs {
		refs[i] = atmirror.RecordRef{DID: ann.DID, Path: "a.b.c/small"}
	}
	refs[1].Path = "a.b.c/large"
	write(0)
	var reads sync.WaitGroup
	var done atomic.Bool
	reads.Go(func() {
		defer done.Store(true)
		for range 30 {
			got, err := m.Reader("").GetRecords(t.Context(), refs)
			if !assert.NoError(t, err) || !assert.NoError(t, errors.Join(got[0].Err, got[1].Err)) {
				return
			}
			small, _ := got[0].Value.Record.Int("n")
			large, _ := got[1].Value.Record.Int("n")
			assert.Equal(t, small, large)
		}
	})
	for n := 1; !done.Load(); n++ {
		write(n)
	}
	reads.Wait()
}

func TestABatchThatFitsHasNoItemTooLarge(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{})
	ann := m.Load("ann", apptest.Write{Path: "a.b.c/1", Record: map[string]string{"text": strings.Repeat("x", 4000)}})
	refs := slices.Repeat([]atmirror.RecordRef{{DID: ann.DID, Path: "a.b.c/1"}, {DID: ann.DID, Path: "a.b.c/1"}, {DID: ann.DID, Path: "a.b.c/2"}}, 3333)
	records, err := m.Reader("").GetRecords(t.Context(), refs)
	errorsOf(t, records, err, make([]error, len(refs))...)
}

func TestScanEachIsScanManyForEachPrefix(t *testing.T) {
	t.Parallel()
	seed := testenv.Seed(t)
	t.Log("seed", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{keyed}, Shards: 5})
	reader, dids := m.Reader(keyed.Name), []string{"", "", "", apptest.DID("nobody")}
	for i := range 6 {
		var load []apptest.Write
		for _, n := range rng.Perm(400)[:100] {
			load = append(load, keyedRecord(fmt.Sprintf("k%03d", n), 1))
		}
		a := m.Load(fmt.Sprint(i), load...)
		a.Delete(load[0].Path)
		if dids = append(dids, a.DID); i == 3 {
			a.SetStatus("takendown")
		}
	}
	for range 30 {
		rg := atmirror.Range{Prefix: []byte("k"), From: fmt.Append(nil, rng.IntN(5)), Reverse: rng.IntN(2) == 0, Limit: 1 + rng.IntN(40)}
		prefixes := make([]atmirror.Key, rng.IntN(12))
		for i := range prefixes {
			prefixes[i] = atmirror.Key{DID: dids[rng.IntN(len(dids))], Key: fmt.Append(nil, rng.IntN(5))}
		}
		pages, err := reader.ScanEach(t.Context(), prefixes, rg)
		require.NoError(t, err)
		require.Len(t, pages, len(prefixes))
		for i, page := range pages {
			entries, next, err := reader.ScanMany(t.Context(), prefixes[i:i+1], rg)
			require.NoError(t, err)
			require.Equal(t, atmirror.IndexPage{Entries: entries, Next: next}, page, "%+v %q", rg, prefixes[i])
		}
	}
	_, err := reader.ScanEach(t.Context(), make([]atmirror.Key, 1001), atmirror.Range{})
	require.ErrorIs(t, err, atmirror.ErrInvalid)
}
