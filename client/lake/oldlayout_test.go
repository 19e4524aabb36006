package lake

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// folderOfLayout1 returns a copy of what the sixth release wrote, and the records in that release's view of it.
func folderOfLayout1(t *testing.T) (dir, records string) {
	dir = t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/layout-1")))
	text, err := os.ReadFile("testdata/layout-1.txt")
	require.NoError(t, err)
	return dir, strings.Join(strings.Fields(string(text)), " ")
}

// addDated commits a record that has a first-seen time, and returns it as viewText does.
func addDated(t *testing.T, s *session) string {
	out := s.newOutput(s.ctx, "")
	out.addRecord("did:web:z", &client.Op{Path: "a.b.c/d", CID: "e", Record: []byte("{}"), FirstSeenUS: 1e15}, s.version.Add(1))
	require.NoError(t, out.close())
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Files = append(next.Files, out.files...) }))
	return " did:web:z/a.b.c/d=e"
}

func TestAFolderOfLayout1KeepsItsRecordsThroughACompaction(t *testing.T) {
	t.Parallel()
	dir, want := folderOfLayout1(t)
	s := idleSession(t, dir)
	want += addDated(t, s)
	require.Equal(t, want, viewText(t, s))
	require.NoError(t, s.compact(compaction{inputs: s.state.Load().Files, last: true}))
	require.Len(t, s.state.Load().Files, 1)
	require.Equal(t, want, viewText(t, s))
}

func TestAWriterShutsOutTheReleaseOfLayout1(t *testing.T) {
	t.Parallel()
	dir, _ := folderOfLayout1(t)
	follower := &sink.Follower{Workers: 1, Logger: slog.New(slog.DiscardHandler)}
	s, err := newWriter(Sink{Consumer: "lake", Every: DefaultEvery, Keep: DefaultKeep}, follower, folder(dir), fullSize).takeOver(t.Context(), "")
	require.NoError(t, err)
	s.end()
	m, err := readNewest(t.Context(), folder(dir))
	require.NoError(t, err)
	require.Greater(t, m.Layout, 1)
}
