package pebbledb

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMetricsAreReusedOnlyWhileManyTablesLackStatistics(t *testing.T) {
	for _, c := range []struct {
		tables        int
		stats, reused bool
	}{{manyTables, false, true}, {manyTables, true, false}, {10, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			opts := &pebble.Options{FS: vfs.NewMem(), DisableTableStats: !c.stats, DisableAutomaticCompactions: true, Logger: pebbleLogger{slog.New(slog.DiscardHandler)}}
			opts.TargetFileSizes[0] = 1
			db, err := pebble.Open("data", opts)
			require.NoError(t, err)
			defer db.Close()
			for i := range c.tables {
				require.NoError(t, db.Set(fmt.Append(nil, i), nil, pebble.NoSync))
			}
			require.NoError(t, db.Flush())
			synctest.Wait()
			require.GreaterOrEqual(t, Metrics(db).Total().TablesCount, int64(c.tables))

			defer db.NewSnapshot().Close()
			require.Equal(t, c.reused, Metrics(db).Snapshots.Count == 0)
			time.Sleep(2 * costlyMetricsLast)
			require.Equal(t, 1, Metrics(db).Snapshots.Count)
		})
	}
}
