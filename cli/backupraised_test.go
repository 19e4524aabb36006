package cli

import (
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestABackupToAFileBeginsAgainIfTheVersionIsRaised(t *testing.T) {
	t.Parallel()
	_, whole := mirrortest.Start(t, mirrortest.Small(3, 0), atmirror.Config{Shards: 1}).Get("/v1/backup")
	const indexAndSum = 5 + 8 + 5 + 32
	why := []byte(backup.ErrVersionRaised.Error())
	replies := make(chan []byte, 2)
	replies <- slices.Concat(whole[:len(whole)-indexAndSum], binary.BigEndian.AppendUint32([]byte{'f'}, uint32(len(why))), why)
	replies <- whole
	close(replies)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(<-replies) }))
	defer node.Close()
	dir := t.TempDir()
	must(t, "backup", "--node", node.URL, filepath.Join(dir, "backup"))
	require.Equal(t, whole, read(t, filepath.Join(dir, "backup")))
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, files, 1)
}
