//go:build interop

package lake

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// fill commits some likes, 500 to a repo, and then deletes as many as a leaf may have.
func fill(b testing.TB, s *session, records int) {
	out, random := s.newOutput(s.ctx, ""), rand.New(rand.NewPCG(1, 2))
	var deletes []client.Change
	for repo := range records / 500 {
		c := client.Change{Kind: "snapshot", DID: fmt.Sprintf("did:plc:%024x", random.Uint64()), Status: "active"}
		for i := range 500 {
			cid := fmt.Sprintf("bafyrei%016x%016x%020x", random.Uint64(), random.Uint64(), random.Uint64())
			c.Ops = append(c.Ops, client.Op{Action: "create", Path: fmt.Sprintf("app.bsky.feed.like/%013x", i<<40+random.IntN(1<<40)), CID: cid,
				Record: fmt.Appendf(nil, `{"$type":"app.bsky.feed.like","createdAt":"2026-01-01T00:00:00.000Z","subject":{"cid":"%s","uri":"at://did:plc:%024x/app.bsky.feed.post/%013x"}}`, cid, random.Uint64(), random.IntN(1<<50))})
			if (repo*500+i)%rowsPerTombstone == 0 {
				deletes = append(deletes, client.Change{Kind: "commit", DID: c.DID, Since: "1", Ops: []client.Op{{Action: "delete", Path: c.Ops[i].Path}}})
			}
		}
		require.NoError(b, s.add(out, []client.Change{c}))
	}
	require.NoError(b, s.add(out, deletes))
	require.NoError(b, out.close())
	require.NoError(b, s.commit(s.ctx, func(next *manifest) { next.Files = out.files }))
}

func BenchmarkCompaction(b *testing.B) {
	for _, records := range []int{200_000, 3_000_000} {
		for _, divides := range []bool{false, true} {
			b.Run(fmt.Sprint(records, " records/divides=", divides), func(b *testing.B) {
				s := idleSession(b, b.TempDir())
				fill(b, s, records)
				full := s.state.Load().Files
				for b.Loop() {
					require.NoError(b, s.compact(compaction{inputs: full, divides: divides, last: true}))
					require.NoError(b, s.commit(s.ctx, func(next *manifest) { next.Files, next.Retired = full, nil }))
					require.NoError(b, s.sweep(0))
				}
				b.ReportMetric(float64(records*b.N)/b.Elapsed().Seconds(), "records/s")
			})
		}
	}
}

// BenchmarkView gives the view's cost beside that of the bare files.
func BenchmarkView(b *testing.B) {
	duck := testenv.FindDuckDB(b)
	for _, records := range []int{200_000, 3_000_000} {
		dir := b.TempDir()
		fill(b, idleSession(b, dir), records)
		for _, from := range [][2]string{{"view", "records"}, {"files", "'" + dir + "/records/*.parquet'"}} {
			b.Run(fmt.Sprint(records, " records/", from[0]), func(b *testing.B) {
				for b.Loop() {
					_, err := query(duck, dir, `SELECT count(DISTINCT did), max(record->>'createdAt') FROM `+from[1])
					require.NoError(b, err)
				}
			})
		}
	}
}

// BenchmarkManyFiles times what grows with their number. 27 billion records take about 35,000.
func BenchmarkManyFiles(b *testing.B) {
	duck := testenv.FindDuckDB(b)
	for _, count := range []int{4000, 40_000} {
		dir := b.TempDir()
		s := idleSession(b, dir)
		fill(b, s, 500)
		files := slices.Clone(s.state.Load().Files)
		for i := range count {
			f := files[i%2]
			f.Name, f.Partition = fileName(allDirs[i%2], 1, int64(1_000_000+i)), fmt.Sprintf("%03x", i/2%4096)
			require.NoError(b, os.Link(folder(dir).path(files[i%2].Name), folder(dir).path(f.Name)))
			files = append(files, f)
		}
		b.Run(fmt.Sprint(count, " files/commit"), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, s.commit(s.ctx, func(next *manifest) { next.Files = files }))
				fullSize.plan(files, time.Now())
			}
		})
		b.Run(fmt.Sprint(count, " files/query's plan"), func(b *testing.B) {
			for b.Loop() {
				_, err := query(duck, dir, `EXPLAIN (FORMAT json) SELECT count(*) FROM records`)
				require.NoError(b, err)
			}
		})
	}
}
