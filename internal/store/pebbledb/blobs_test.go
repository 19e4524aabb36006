package pebbledb

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestALostOrShortBlobFileFailsTheReadAndNotTheProcess(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(path string) error{
		"lost":  os.Remove,
		"empty": func(path string) error { return os.Truncate(path, 0) },
		"short": func(path string) error { return os.Truncate(path, 2000) },
	} {
		t.Run(name, func(t *testing.T) {
			var reported atomic.Bool
			dir := t.TempDir()
			db, err := Open(Options{Dir: dir, Logger: slog.New(slog.DiscardHandler), OnCorruption: func(info pebble.DataCorruptionInfo) {
				reported.Store(info.Bounds.Start == nil) // Then every shard is examined.
			}})
			require.NoError(t, err)
			defer db.Close()
			k, value := kv.AppendPrefix(nil, 0, kv.TagPack), make([]byte, 4000)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			require.NoError(t, db.Set(k, value, pebble.NoSync))
			require.NoError(t, db.Flush())
			files, err := filepath.Glob(filepath.Join(dir, "*.blob"))
			require.NoError(t, err)
			require.Len(t, files, 1)
			require.NoError(t, harm(files[0]))

			err = scanAll(db)
			require.True(t, IsBadFile(err), "%v", err)
			require.True(t, reported.Load())
		})
	}
}
