package engine

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/version"
)

// byRKey lists each record under its key, with a long value, and counts the keys' last two letters.
var byRKey = app.Config{Name: "rkeys", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
	for op := range c.Ops {
		b.Index([]byte(op.RKey()+" "+op.Collection()), []byte(strings.Repeat("v", 600)))
		b.Add([]byte(op.Path[len(op.Path)-2:]), 1)
	}
	return nil
})}

func lastLetters(dst []byte, e query.IndexEntry) []byte {
	rkey, _, _ := strings.Cut(string(e.Key), " ")
	return append(dst, rkey[len(rkey)-2:]...)
}

func TestCountAndBestAreExactWhereNoNodeHasAllShards(t *testing.T) {
	w := newWorld(t, small(27, 40), quiet, versions(byRKey), func(c *Config) { c.Replicas, c.Shards = 1, 6 })
	nodes := w.grow(3)
	w.converge()
	var all []query.Scored
	for after := []byte(nil); ; {
		page, err := w.node.Reader(byRKey.Name).Scan(t.Context(), query.Range{After: after, Limit: 1000})
		if require.NoError(t, err); len(page) == 0 {
			break
		}
		for _, e := range page {
			all, after = append(all, query.Scored{IndexEntry: e}), e.Cursor
		}
	}
	require.Greater(t, len(all), 2500, "too few for a second batch, or to need more room")
	scores := map[string]int64{}
	for _, e := range all {
		scores[string(lastLetters(nil, e.IndexEntry))]++
	}
	for i, e := range all {
		all[i].Score = scores[string(lastLetters(nil, e.IndexEntry))]
	}
	claim := memory.Clients.Open()
	defer claim.Close()
	ctx := memory.WithClaim(t.Context(), claim)

	for i, limit := range []int{0, 150, 1100} {
		reader, rg := nodes[i].node.Reader(byRKey.Name), query.Range{Limit: limit, Reverse: i == 1}
		inOrder := slices.Clone(all)
		if rg.Reverse {
			slices.Reverse(inOrder)
		}
		// inPieces gives read each place to go on from, and a function that returns the entries up to where it stopped.
		inPieces := func(read func(rg query.Range, upTo func(next []byte) []query.Scored)) {
			left, rg := inOrder, rg
			for more := true; more; more = rg.After != nil {
				read(rg, func(next []byte) (piece []query.Scored) {
					n := len(left)
					if rg.After = next; next != nil {
						n = 1 + slices.IndexFunc(left, func(e query.Scored) bool { return string(e.Cursor) == string(next) })
						require.Positive(t, n)
					}
					piece, left = slices.Clone(left[:n]), left[n:]
					return piece
				})
			}
		}
		inPieces(func(rg query.Range, upTo func([]byte) []query.Scored) {
			counts, err := reader.Count(ctx, []query.Range{rg, {}})
			require.NoError(t, err)
			piece, repos := upTo(counts[0].Next), map[string]bool{}
			for _, e := range piece {
				repos[e.DID] = true
			}
			require.Equal(t, []int{len(piece), len(repos), len(all)}, []int{int(counts[0].Entries), int(counts[0].Repos), int(counts[1].Entries)})
			require.True(t, counts[0].Next == nil || len(piece) >= limit)
		})
		inPieces(func(rg query.Range, upTo func([]byte) []query.Scored) {
			best, next, err := reader.Best(ctx, rg, 100, lastLetters)
			require.NoError(t, err)
			piece := upTo(next)
			require.LessOrEqual(t, len(piece), cmp.Or(limit, len(all)))
			slices.SortStableFunc(piece, func(a, b query.Scored) int { return cmp.Compare(b.Score, a.Score) })
			require.Equal(t, piece[:min(100, len(piece))], best)
		})
	}
}

func TestReadsThatAnOlderNodeWouldMisreadWaitForTheClustersVersion(t *testing.T) {
	upTo := func(newest int) func(*Config) {
		return func(c *Config) { c.Versions = version.Range{Oldest: version.Oldest, Newest: newest} }
	}
	w := newWorld(t, small(27, 4), quiet, versions(byRKey), upTo(version.Seventh))
	w.converge()
	reader, without := w.node.Reader(byRKey.Name), query.Range{Without: [][]byte{{1}}}
	_, err := reader.Count(t.Context(), []query.Range{{}})
	require.ErrorIs(t, err, query.ErrNotUpgraded)
	_, _, err = reader.Best(t.Context(), query.Range{}, 1, lastLetters)
	require.ErrorIs(t, err, query.ErrNotUpgraded)
	_, _, err = reader.ScanPage(t.Context(), without)
	require.ErrorIs(t, err, query.ErrNotUpgraded)
	_, _, err = reader.ScanMany(t.Context(), []query.Key{{}}, without)
	require.ErrorIs(t, err, query.ErrNotUpgraded)
}
