//go:build interop

package lake

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestTheViewReadsFilesOfBothLayouts(t *testing.T) {
	t.Parallel()
	duck := testenv.FindDuckDB(t)
	dir, want := folderOfLayout1(t)
	check := func(dated string) {
		got, err := query(duck, dir, `SELECT did || '/' || collection || '/' || rkey || '=' || cid FROM records WHERE record IS NOT NULL`)
		require.NoError(t, err)
		require.Equal(t, want, got)
		got, err = query(duck, dir, `SELECT epoch_us(first_seen_at) FROM records WHERE first_seen_at IS NOT NULL`)
		require.NoError(t, err)
		require.Equal(t, dated, got)
	}
	check("")
	s := idleSession(t, dir)
	want += addDated(t, s)
	check("1000000000000000")
	require.NoError(t, s.compact(compaction{inputs: s.state.Load().Files, last: true}))
	check("1000000000000000")
}

func TestTheViewOfLayout1ReadsAFolderThatHasBeenTakenOver(t *testing.T) {
	t.Parallel()
	duck := testenv.FindDuckDB(t)
	dir, want := folderOfLayout1(t)
	s := idleSession(t, dir)
	want += addDated(t, s)
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.AsOf, next.Partial = next.At, []string{"parked"} }))
	view, err := os.ReadFile("testdata/layout-1.sql")
	require.NoError(t, err)
	got, err := query(duck, dir, strings.ReplaceAll(string(view), "'lake/", "'"+dir+"/")+`SELECT did || '/' || collection || '/' || rkey || '=' || cid FROM records WHERE partial = ['parked']`)
	require.NoError(t, err)
	require.Equal(t, want, got)
}
