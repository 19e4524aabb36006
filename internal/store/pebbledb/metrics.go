package pebbledb

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	manyTables        = 1000
	costlyMetricsLast = 500 * time.Millisecond
)

// costlyMetrics has each store's latest, while they last.
var costlyMetrics sync.Map

// Metrics is db.Metrics for those who poll. The result must not be changed.
//
// After a start Pebble reads every table's statistics. Until it has, each call walks all tables several times
// under the store's lock. So for that while a large store's figures may be half a second old.
func Metrics(db *pebble.DB) *pebble.Metrics {
	if m, ok := costlyMetrics.Load(db); ok {
		return m.(*pebble.Metrics)
	}
	m := db.Metrics()
	if !m.Table.InitialStatsCollectionComplete && m.Total().TablesCount >= manyTables {
		costlyMetrics.Store(db, m)
		time.AfterFunc(costlyMetricsLast, func() { costlyMetrics.Delete(db) })
	}
	return m
}

// FlushBacklog is how many full memtables there are beside the oldest, which is being flushed.
func FlushBacklog(m *pebble.Metrics) int64 {
	if m.Flush.NumInProgress == 0 || m.Flush.Count == 0 {
		return 0 // They are only the small memtables that Pebble starts with.
	}
	return max(0, m.MemTable.Count-usualMemTables)
}
