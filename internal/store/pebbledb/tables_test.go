package pebbledb

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestACheckFindsDamageToFilesThatAreOpen(t *testing.T) {
	t.Parallel()
	spoilFooter := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[len(data)-20] ^= 4
		return os.WriteFile(path, data, 0o600)
	}
	for _, kind := range []string{"*.sst", "*.blob"} {
		for _, damage := range []func(path string) error{spoilFooter, os.Remove} {
			o := Options{Dir: t.TempDir(), Cache: NewCache(1 << 20), Logger: slog.New(slog.DiscardHandler)}
			db, err := Open(o)
			require.NoError(t, err)
			for s := range uint16(2) {
				require.NoError(t, db.Set(kv.AppendPrefix(nil, s, kv.TagPack).U64(1), make([]byte, 2000), pebble.NoSync))
				require.NoError(t, db.Flush())
				err := scanAll(db)
				require.NoError(t, err)
			}
			require.NoError(t, o.Cache.CheckFiles(t.Context(), db, 0))
			paths, err := filepath.Glob(filepath.Join(o.Dir, kind))
			require.NoError(t, err)
			require.NoError(t, damage(paths[0]))
			require.True(t, IsBadFile(o.Cache.CheckFiles(t.Context(), db, 0)), kind)
			require.NoError(t, o.Cache.CheckFiles(t.Context(), db, 1), "the other shard has no part in that file")
			require.NoError(t, db.Close())
		}
	}
}
