package upgrades_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// TestOpensReleasedData has the same files as if they had been written where they are.
func TestACopyOfAnEarlierReleasesDirectoryStopsConsumersWithoutACursor(t *testing.T) {
	t.Parallel()
	t.Run("with the files' times", func(t *testing.T) { requireTakenForACopy(t, time.Now().Add(-time.Hour)) })
	t.Run("without", func(t *testing.T) { requireTakenForACopy(t, time.Time{}) })
}

func requireTakenForACopy(t *testing.T, written time.Time) {
	const fixture = "testdata/formats/5"
	dir := copyNode(t, fixture)
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	require.NoError(t, os.Chtimes(filepath.Join(dir, "cluster.json"), time.Time{}, written))
	engine := startOffline(machine.With(t.Context(), machine.Machine{FS: vfs.Default}), t, contentsOf(t, fixture).config(dir))
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		conn, resp, err := websocket.DefaultDialer.DialContext(t.Context(), "ws://"+engine.Addr()+"/v1/feed/kept", nil)
		require.NoError(c, err)
		defer resp.Body.Close()
		defer conn.Close()
		var all []byte
		for range 3 {
			_, message, _ := conn.ReadMessage()
			all = append(all, message...)
		}
		require.Contains(c, string(all), "old disk")
	})
}
