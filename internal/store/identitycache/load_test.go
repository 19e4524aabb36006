package identitycache

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

func TestFewReadsCompeteWithTheLoadOfIdentities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer db.Close()
		var c Cache
		c.ExpectLoad()
		require.True(t, c.Admits(1000))
		require.False(t, c.Admits(1))
		time.Sleep(time.Second / 10)
		require.False(t, c.Admits(1000))
		require.True(t, c.Admits(1), "a small request goes before the large ones that wait")
		time.Sleep(time.Second)
		require.True(t, c.Admits(1000), "a slow load stops nobody")

		require.NoError(t, c.Load(store.View{Reader: db}, func() bool { return false }))
		require.True(t, c.Admits(1000) && c.Admits(999))
	})
}
