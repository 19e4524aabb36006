package lake

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// viewText does what [View] does.
func viewText(t *testing.T, s *session) string {
	type key [3]string
	newest, rows := map[key]int64{}, []parquet.Row{}
	for _, f := range s.state.Load().Files {
		require.NoError(t, scan(s.ctx, s.store, f.Name, func(run []parquet.Row) error {
			for _, row := range run {
				if k := (key{row[0].String(), row[1].String(), row[2].String()}); f.hasTombstones() {
					newest[k] = max(newest[k], row[cancelsColumn].Int64())
				} else if k[1] != "" {
					rows = append(rows, row.Clone())
				}
			}
			return nil
		}))
	}
	var lines []string
	for _, row := range rows {
		if k := (key{row[0].String(), row[1].String(), row[2].String()}); row[versionColumn].Int64() >= max(newest[k], newest[key{k[0], wholeAccount}]) {
			lines = append(lines, strings.Join(k[:], "/")+"="+row[3].String())
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, " ")
}

func TestNoCompactionChangesTheView(t *testing.T) {
	t.Parallel()
	random := testenv.Rand(t)
	m, s := startMirror(t, random), idleSession(t, t.TempDir())
	kinds := map[string]bool{}
	for _, s.sizes = range []sizes{
		{partitionBytes: 1 << 20, smallBytes: 1 << 20, tombstones: 1000},
		{partitionBytes: 20 << 10, smallBytes: 4 << 10, tombstones: 1000},
		{partitionBytes: 1 << 20, smallBytes: 1 << 20, tombstones: 50},
	} {
		s.sizes.deletedFor = time.Hour
		for range 25 {
			plans := s.sizes.plan(s.state.Load().Files, time.Unix(0, 0)) // A batch comes while these run. Nothing is due.
			out := s.newOutput(s.ctx, "")
			for range 1 + random.IntN(2) {
				from := len(m.log)
				for range 1 + random.IntN(8) {
					m.step()
				}
				require.NoError(t, s.add(out, m.log[from:]))
			}
			require.NoError(t, out.close())
			require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Files = append(next.Files, out.files...) }))
			random.Shuffle(len(plans), func(i, j int) { plans[i], plans[j] = plans[j], plans[i] })
			for _, c := range plans[:min(len(plans), 3)] {
				require.NoError(t, s.compact(c))
				kinds[fmt.Sprint(c.divides, c.last)] = true
			}
			require.Equal(t, m.text(), viewText(t, s))
		}
	}
	require.Len(t, kinds, 4)
}
