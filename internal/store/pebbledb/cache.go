package pebbledb

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The sizes on a node with memory to spare. The system's page cache, which needs no setting, does the rest.
// The block cache is for the tables' indexes and filters above all, so by default it grows with the data.
// Small rows have far more of those than records and merged layers do, and are read at random.
const (
	leastCacheBytes    = 128 << 20
	mostCacheBytes     = 8 << 30
	dataPerCacheByte   = 100
	rowsPerCacheByte   = 10
	usualMemTableBytes = 128 << 20
)

const (
	usualMemTables = 2
	keepEvery      = 50 * time.Millisecond
	measureEvery   = 5 * time.Second
)

// Cache is a store's block cache.
//
// Pebble counts memtables against it, also those that wait for a flush or that an iterator holds. Two more than
// usual would leave no cache, and every read would load each table's index and filter just when the node is busiest.
type Cache struct {
	blocks        *pebble.Cache
	memTableBytes int64
	least, most   int64 // for blocks
	divide        int64

	added    int64 // for the data's size, and for memtables beyond the usual
	takeBack func()
	rowBytes int64
	measure  rate.Sometimes // of rowBytes

	files *blobCheckingFS // of its store
	dir   string
}

// NewCache returns a cache for one Open, which takes it over. Zero picks the default size.
func NewCache(bytes int64) *Cache {
	return newCache(cmp.Or(bytes, memory.Share(leastCacheBytes, 10)), cmp.Or(bytes, memory.Share(mostCacheBytes, 10)), memory.Share(usualMemTableBytes, 20), 1)
}

// NewScaledCache is for a scale model of a node with 32 GiB. It divides the sizes of the cache, the memtables and the levels.
func NewScaledCache(divide int64) *Cache {
	return newCache(leastCacheBytes/divide, 32<<30/10/divide, usualMemTableBytes/divide, divide)
}

func newCache(least, most, memTable, divide int64) *Cache {
	return &Cache{
		blocks: pebble.NewCache(least + usualMemTables*memTable), memTableBytes: memTable, least: least, most: most, divide: divide,
		takeBack: func() {}, measure: rate.Sometimes{Interval: measureEvery},
	}
}

// Empty evicts every block, so that what is read next comes from the files.
func (c *Cache) Empty() { c.blocks.Reserve(math.MaxInt >> 1)() }

// Keep follows db's size, and makes up for its extra memtables, until ctx ends.
func (c *Cache) Keep(ctx context.Context, db *pebble.DB) {
	for syncx.Sleep(ctx, keepEvery) {
		c.makeUp(db)
	}
}

func (c *Cache) makeUp(db *pebble.DB) {
	all := Metrics(db)
	m := all.MemTable
	extra := max(0, (int64(m.Size+m.ZombieSize)+c.memTableBytes/2)/c.memTableBytes-usualMemTables) * c.memTableBytes
	c.measure.Do(func() { c.rowBytes = rowBytes(db) })
	wanted := max(int64(diskBytes(all))/dataPerCacheByte, c.rowBytes/rowsPerCacheByte)
	extra += min(wanted/c.least*c.least, c.most-c.least)
	if extra == c.added {
		return
	}
	// A negative reservation is the one way to enlarge a cache. It comes first, so that nothing is evicted in between.
	takeBack := c.blocks.Reserve(int(-extra))
	c.takeBack()
	c.added, c.takeBack = extra, takeBack
}

// rowBytes is the size of the tables that hold the shards' small rows. It reads no file.
func rowBytes(db *pebble.DB) (bytes int64) {
	levels, _ := db.SSTables(pebble.WithKeyRangeFilter([]byte{0}, []byte{kv.StageSpan >> 8})) // Only its other options can fail.
	for _, level := range levels {
		for i := range level {
			bytes += int64(level[i].Size)
		}
	}
	return bytes
}
