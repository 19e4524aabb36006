package export

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

// The node cuts off a client that reads nothing for a minute.
func TestReadingGoesOnWhileALargeRepoIsPassedOn(t *testing.T) {
	shard, records := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{}), changelogtest.Records{}
	for i := range 20 {
		records[fmt.Sprint("a.b.c/", i)] = changelogtest.Text(strings.Repeat("x", 70_000))
	}
	for i := range 3 {
		shard.Change(app.Commit, fmt.Sprintf("did:web:%d.test", i), records)
	}
	page, err := shard.Read(changelog.Request{Filter: changelog.Filter{Detail: changelog.New}, From: changelog.Position{Log: 1}, MaxBytes: 1 << 30})
	require.NoError(t, err)
	require.Greater(t, len(page.Items), 30)
	var stream bytes.Buffer
	var sent, taken []string
	for _, item := range page.Items {
		frame, err := itemsFrame([]changelog.Item{item}, true)
		require.NoError(t, err)
		stream.Write(frame.sealed())
		sent = append(sent, string(item.Data))
	}
	stream.Write(newFrame(kindCursor, "end").sealed())

	dir, takenAt := t.TempDir(), map[int]int{}
	cursor, err := Receive(&stream, dir, func(f *Frame) error {
		takenAt[stream.Len()]++
		require.True(t, stream.Len() == 0 || takenAt[stream.Len()] <= 3, "the node is kept waiting")
		return f.EachItem(func(item changelog.Item) error { taken = append(taken, string(item.Data)); return nil })
	})
	require.NoError(t, err)
	require.Equal(t, "end", cursor)
	require.ElementsMatch(t, sent, taken)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
