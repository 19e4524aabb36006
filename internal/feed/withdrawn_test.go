package feed_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/feed"
)

func TestAnExportOutlastsTheErasureOfTheRepoThatItIsReading(t *testing.T) {
	t.Parallel()
	service, want, erase := feed.LargeRepos(t, 2, 5)
	sub, err := service.Open(t.Context(), feed.Options{Name: "c", HistoryOnly: true, Recycle: true, Spec: feed.Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	var sent bytes.Buffer
	gone := ""
	require.NoError(t, export.Send(sub, service.Scope("c", feed.Part{}), true, func(frame []byte) error {
		for did := range want {
			if gone == "" && bytes.Contains(frame, []byte(did)) {
				gone = did
				erase(did)
			}
		}
		sent.Write(frame)
		return nil
	}))
	require.NotEmpty(t, gone)
	delete(want, gone)

	dir, got, whole := t.TempDir(), map[string]int{}, 0
	cursor, err := export.Receive(&sent, dir, func(f *export.Frame) error {
		return f.EachItem(func(item changelog.Item) error {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(t, err)
			if !item.More {
				whole++
			}
			return part.EachOp(func(*atp.Op) { got[part.DID]++ })
		})
	})
	require.NoError(t, err)
	require.NotEmpty(t, cursor)
	require.Equal(t, want, got)
	require.Len(t, want, whole)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
