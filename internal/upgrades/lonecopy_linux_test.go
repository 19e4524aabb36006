package upgrades_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// TestOpensReleasedData has the same files as if they had been written where they are.
func TestACopyOfAnEarlierReleasesDirectoryStopsConsumersWithoutACursor(t *testing.T) {
	t.Parallel()
	const fixture = "testdata/formats/5"
	dir := copyNode(t, fixture)
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	require.NoError(t, os.Chtimes(filepath.Join(dir, "cluster.json"), time.Time{}, time.Now().Add(-time.Hour)))
	engine := startOffline(t.Context(), t, contentsOf(t, fixture).config(dir))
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
