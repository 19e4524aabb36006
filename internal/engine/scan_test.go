package engine

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// paths indexes every record by its path, so that all repos' entries mingle.
func paths(_ context.Context, c *app.Change, b *app.Batch) error {
	for op := range c.Ops {
		b.Index([]byte(op.Path), []byte(strings.Repeat("v", 300)))
	}
	return nil
}

func TestLargePagesAndHiddenEntries(t *testing.T) {
	const likes, bigRecords = "app.bsky.feed.like", 4 * query.MaxHidden
	network := small(51, 8)
	network.Repos.BigRecords = bigRecords
	w := newWorld(t, network, func(c *Config) { c.Apps = []app.Config{{Name: "paths", App: app.Func(paths)}} })
	w.converge()
	reader, big := w.node.Reader("paths"), w.net.Repo(0)
	// A client's reads are asked again with more room, and the program's own are not.
	pool := memory.NewPool(256 << 20)
	client := func() context.Context { return memory.WithClaim(t.Context(), pool.Open()) }

	all, err := reader.Scan(t.Context(), query.Range{Limit: math.MaxInt})
	require.NoError(t, err)
	progress, err := w.node.Progress(t.Context())
	require.NoError(t, err)
	require.Len(t, all, int(progress.Records))
	page, err := reader.Scan(client(), query.Range{Limit: 5000})
	require.NoError(t, err)
	require.Equal(t, all[:5000], page)

	var refs []query.RecordRef
	for _, e := range all {
		if e.DID == big.DID() && strings.HasPrefix(string(e.Key), likes) {
			refs = append(refs, query.RecordRef{DID: e.DID, Path: string(e.Key)})
		}
	}
	require.Greater(t, len(refs), 2000)
	listed, err := reader.ListRecords(client(), big.DID(), likes, "", bigRecords, false)
	require.NoError(t, err)
	var each []atp.Entry
	for e, err := range reader.EachRecord(client(), refs) {
		require.NoError(t, err)
		each = append(each, e)
	}
	require.Len(t, listed, len(refs))
	require.Equal(t, listed, each)

	_, err = reader.Scan(memory.WithClaim(t.Context(), memory.NewPool(4<<20).Open()), query.Range{Limit: 5000})
	require.ErrorIs(t, err, memory.ErrTooLarge)

	require.NoError(t, w.net.Inject(sim.Fault{Kind: "takedown", Repo: "big"}))
	w.converge(big)
	shown := slices.DeleteFunc(all, func(e query.IndexEntry) bool { return e.DID == big.DID() })
	for _, reverse := range []bool{false, true} {
		page, err = reader.Scan(client(), query.Range{Limit: 5000, Reverse: reverse})
		require.NoError(t, err)
		require.Equal(t, shown, page)
		for _, limit := range []int{70, 5000} {
			var got []query.IndexEntry
			pages := 0
			for rg := (query.Range{Limit: limit, Reverse: reverse}); pages == 0 || rg.After != nil; pages++ {
				page, rg.After, err = reader.ScanPage(t.Context(), rg)
				require.NoError(t, err)
				got = append(got, page...)
			}
			require.Equal(t, shown, got, fmt.Sprint(limit, reverse))
			require.GreaterOrEqual(t, pages, bigRecords/query.MaxHidden)
		}
		slices.Reverse(shown)
	}
}

func TestAClientsBudgetHoldsForShardsOnOtherNodes(t *testing.T) {
	network := small(52, 12)
	network.Repos.PostBytes = 50_000
	w := newWorld(t, network, joinable(t), func(c *Config) { c.Replicas = 1 })
	w.converge()
	var refs []query.RecordRef
	for _, repo := range w.repos() {
		for path := range truth(t, repo, atp.Rev(repo.State().Rev)) {
			refs = append(refs, query.RecordRef{DID: repo.DID(), Path: path})
		}
	}
	want, err := w.node.Records(t.Context(), refs)
	require.NoError(t, err)
	second, err := Start(t.Context(), w.newcomer()) // It never has more than half of the shards.
	require.NoError(t, err)
	defer second.Close()

	pool := memory.NewPool(32 << 20)
	claim := pool.Open()
	ctx := memory.WithClaim(t.Context(), claim)
	_, err = second.Records(ctx, refs)
	require.ErrorIs(t, err, memory.ErrTooLarge)
	claim.Close()

	ctx = memory.WithClaim(t.Context(), pool.Open())
	var got []atp.Entry
	for e, err := range second.Reader("ledger").EachRecord(ctx, refs) {
		require.NoError(t, err)
		got = append(got, e)
	}
	require.True(t, slices.EqualFunc(want, got, func(a, b atp.Entry) bool { return a.CID == b.CID && bytes.Equal(a.Record, b.Record) }))
}
