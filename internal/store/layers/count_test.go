package layers

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
)

func effortOf(rows int) *Effort { return &Effort{Rows: rows, Step: func() error { return nil }} }

// shown is Scan, which TestTheIndexAgreesWithTheLayersThroughEverything judges. Without is applied here, by other scans.
func shown(x *Reading, r Range) (entries []IndexEntry, owners []string) {
	unwanted := map[string]bool{}
	for _, prefix := range r.Without {
		x.Scanner().Scan(Range{Prefix: prefix}, func(e IndexEntry, _ store.Shard) bool {
			unwanted[string(Range{Prefix: prefix}.Rest(e.Cursor))] = e.DID != ""
			return true
		})
	}
	r.Without = nil
	x.Scanner().Scan(r, func(e IndexEntry, s store.Shard) bool {
		if e.DID != "" && !unwanted[string(r.Rest(e.Cursor))] {
			entries, owners = append(entries, e), append(owners, fmt.Sprint(s, e.DID))
		}
		return true
	})
	return entries, owners
}

func tallyOf(owners []string) Tally {
	return Tally{Entries: int64(len(owners)), Repos: int64(len(slices.Compact(slices.Sorted(slices.Values(owners)))))}
}

func (n *testNode) someLists() Range {
	r := n.someRange()
	for _, lists := range []*[][]byte{&r.With, &r.Without} {
		for range n.Rand.IntN(4) / 2 {
			*lists = append(*lists, n.Text(2, "\x00", "\xff", "a"))
		}
	}
	return r
}

// compareParts cuts a range into parts, of which most go on from one another, and counts them together and one by one.
func (n *testNode) compareParts(x *Reading, r Range) {
	cuts := [][]byte{nil}
	for range n.Rand.IntN(8) {
		cuts = append(cuts, n.Text(3, "\x00", "\xff", "a"))
	}
	if slices.SortFunc(cuts, bytes.Compare); n.Rand.IntN(4) == 0 {
		cuts[n.Rand.IntN(len(cuts))] = n.Text(2, "\x00", "\xff", "a")
	}
	var parts []Range
	for i, to := range append(cuts[1:], nil) {
		part := r
		part.From, part.To, part.After, part.Limit = cuts[i], to, nil, n.Rand.IntN(12)/11
		parts = append(parts, part)
	}
	if r.Reverse {
		slices.Reverse(parts)
	}
	for _, rows := range []int{math.MaxInt, n.Rand.IntN(2000), n.Rand.IntN(100)} {
		counts := x.Tallier(effortOf(rows)).CountEach(parts)
		require.Len(n.T, counts, len(parts))
		for i, have := range counts {
			alone := x.Tallier(effortOf(math.MaxInt))
			if rows == math.MaxInt {
				require.Equal(n.T, alone.Count(parts[i], nil), have)
				continue
			}
			parts[i].Limit = 0
			want := alone.Count(parts[i], have.Next)
			require.Equal(n.T, [2]int64{want.Entries, want.Repos}, [2]int64{have.Entries, have.Repos})
		}
	}
}

// compareCounts reads a range in pieces, which end at every kind of bound. It returns how many entries it has.
func (n *testNode) compareCounts(x *Reading) int {
	r := n.someLists()
	want, owners := shown(x, r)
	counter := x.Tallier(effortOf(math.MaxInt))
	require.Equal(n.T, tallyOf(owners), counter.Count(r, nil))

	spent := x.Tallier(effortOf(0))
	spent.Count(Range{}, nil)
	if unbegun, rest := spent.Count(r, nil), r; unbegun.Next != nil {
		rest.After = unbegun.Next
		require.Zero(n.T, unbegun.Entries)
		require.Zero(n.T, counter.Count(r, unbegun.Next))
		require.Equal(n.T, tallyOf(owners), counter.Count(rest, nil))
	} else {
		require.Empty(n.T, want)
	}

	var have []IndexEntry
	for more := true; more; more = r.After != nil {
		r.Limit = 1 + n.Rand.IntN(300)
		hits, _ := x.Hits(r, 1+n.Rand.IntN(20_000), effortOf(n.Rand.IntN(2000)))
		from := len(have)
		for i, owner := range hits.Owners {
			if did := hits.DIDs[owner]; did != "" {
				key := hits.AppendKey(append([]byte{}, r.Prefix...), i)
				have = append(have, IndexEntry{key, append([]byte{}, hits.Values.At(i)...), did, r.Cursor(hits.Rests.At(i))})
			}
		}
		require.LessOrEqual(n.T, len(have), len(want))

		bounded, upTo := x.Tallier(effortOf(n.Rand.IntN(2000))).Count(r, nil), from
		for upTo < len(want) && (bounded.Next == nil || !(Range{After: bounded.Next, Reverse: r.Reverse}).follows(want[upTo].Cursor)) {
			upTo++
		}
		require.LessOrEqual(n.T, upTo-from, r.Limit)
		bounded.Next, r.Limit = nil, 0
		require.Equal(n.T, tallyOf(owners[from:upTo]), bounded)
		require.Equal(n.T, tallyOf(owners[from:len(have)]), counter.Count(r, hits.Next))
		r.After = hits.Next
	}
	for i := range want {
		want[i].Key = append([]byte{}, want[i].Key...)
	}
	require.Equal(n.T, want, have)
	return len(want)
}

func (n *testNode) compareSortedSums(x *Reading) {
	var names [][]byte
	for range 1 << n.Rand.IntN(11) {
		names = append(names, n.someName())
	}
	slices.SortFunc(names, bytes.Compare)
	names = slices.CompactFunc(names, bytes.Equal)
	sums := make([]int64, len(names))
	x.SortedSums(names, sums, effortOf(math.MaxInt))
	require.Equal(n.T, x.Sums(names), sums)
}

func TestCountsHitsAndSortedSumsAgreeWithScansAndSums(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*indexSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n, entries := newNode(t, seed), 0
			for step := range 60 {
				m := n.shards[n.Rand.IntN(len(n.shards))]
				switch repo, die := uint32(1+n.Rand.IntN(5)), n.Rand.IntN(12); {
				case die == 0 && step > 10: // so that some reads come before the index
					n.takeAll()
				case die == 1 && repo < 3:
					purge(m, repo)
				case die == 2 && n.runs() > 1:
					require.NoError(t, n.runMergeOf(0, n.runs()).run(t.Context()))
				default:
					n.change(m, repo, []int{8, 200, 1500}[n.Rand.IntN(3)], n.Rand.IntN(2))
				}
				moment := n.moments.Take()
				var views []store.View
				for _, i := range n.Rand.Perm(len(testShards))[n.Rand.IntN(2):] {
					views = append(views, store.View{Shard: testShards[i], Reader: moment})
				}
				x := Read(views, testApps[0])
				for range 4 {
					entries += n.compareCounts(x)
				}
				if step%4 == 0 {
					n.compareParts(x, n.someLists())
				}
				n.compareSortedSums(x)
				require.NoError(t, x.Close())
				moment.Release()
			}
			require.Greater(t, entries, 500)
		})
	}
}

func TestAWalkStopsWhenItsTimeIsUpOrItsCallerHasLeft(t *testing.T) {
	t.Parallel()
	n := newNode(t, 1)
	n.change(n.shards[0], 1, 1500, 0)
	moment := n.moments.Take()
	defer moment.Release()
	x := Read([]store.View{{Shard: testShards[0], Reader: moment}}, testApps[0])
	defer x.Close()

	late := effortOf(math.MaxInt)
	late.Until = time.Now().Add(-time.Second)
	count := x.Tallier(late).Count(Range{}, nil)
	require.NotNil(t, count.Next)
	require.LessOrEqual(t, count.Entries, int64(1))

	left := &Effort{Rows: math.MaxInt, Step: func() error { return errors.New("gone") }}
	require.Zero(t, x.Tallier(left).Count(Range{}, nil))
	require.Error(t, left.Err)
}

// Hashed names differ in any bit, and SortedSums passes over rows by their endings. Some are too long for that, and some start others.
func hashedCounters(n *testNode, count, every int) (names [][]byte, want []int64) {
	sums := map[string]int64{}
	for range count {
		name := binary.BigEndian.AppendUint64([]byte("L"), n.Rand.Uint64())[:4+n.Rand.IntN(6)]
		for sums[string(name)] = 0; n.Rand.IntN(8) == 0 && len(name) < 200; sums[string(name)] = 0 {
			name = append(name, bytes.Repeat([]byte{byte(n.Rand.IntN(3))}, []int{1, 3, 15, 17, 60}[n.Rand.IntN(5)])...)
		}
	}
	all := slices.Sorted(maps.Keys(sums))
	for _, m := range n.shards {
		c := m.Begin(1)
		for _, name := range all {
			if share := n.Rand.Int64N(5) - 1; share < 2 {
				share <<= 9 * n.Rand.IntN(3) // Values differ in length.
				c.Add(Space{App: testApps[0]}, []byte(name), share)
				sums[name] += share
			}
		}
		c.Publish()
		m.Settle()
	}
	n.takeAll()
	for _, name := range all {
		if n.Rand.IntN(every) == 0 {
			names, want = append(names, []byte(name)), append(want, sums[name])
		}
	}
	return names, want
}

func TestSortedSumsFindAnyShareOfHashedCounters(t *testing.T) {
	t.Parallel()
	for _, every := range []int{1, 10, 300, 5000} {
		n := newNode(t, uint64(every))
		names, want := hashedCounters(n, 30_000, every)
		moment := n.moments.Take()
		var views []store.View
		for _, s := range testShards {
			views = append(views, store.View{Shard: s, Reader: moment})
		}
		x, sums := Read(views, testApps[0]), make([]int64, len(names))
		require.NotEmpty(t, x.runs)
		x.SortedSums(names, sums, effortOf(math.MaxInt))
		require.NoError(t, x.Close())
		require.Equal(t, want, sums)
		moment.Release()
	}
}
