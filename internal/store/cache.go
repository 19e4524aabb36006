package store

import (
	"cmp"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The sizes on a node with memory to spare. The system's page cache, which needs
// no setting, does the rest.
const (
	usualCacheBytes    = 128 << 20
	usualMemTableBytes = 64 << 20
)

const (
	usualMemTables = 2
	keepEvery      = 50 * time.Millisecond
)

// Cache is a store's block cache.
//
// Pebble counts memtables against it, also those that wait for a flush or that an iterator holds. Two more than
// usual would leave no cache, and every read would load each table's index and filter just when the node is busiest.
type Cache struct {
	blocks        *pebble.Cache
	memTableBytes int64

	added    int64 // for memtables beyond the usual
	takeBack func()
}

// NewCache returns a cache for one Open, which takes it over. Zero picks the default size.
func NewCache(bytes int64) *Cache { return newCache(bytes, 1) }

func newCache(bytes, divide int64) *Cache {
	c := &Cache{memTableBytes: memory.Share(usualMemTableBytes, 20) / divide, takeBack: func() {}}
	c.blocks = pebble.NewCache(cmp.Or(bytes, memory.Share(usualCacheBytes, 10)/divide) + usualMemTables*c.memTableBytes)
	return c
}

// Keep makes up for db's extra memtables until ctx ends.
func (c *Cache) Keep(ctx context.Context, db *pebble.DB) {
	for syncx.Sleep(ctx, keepEvery) {
		c.makeUp(db)
	}
}

func (c *Cache) makeUp(db *pebble.DB) {
	m := db.Metrics().MemTable
	extra := max(0, (int64(m.Size+m.ZombieSize)+c.memTableBytes/2)/c.memTableBytes-usualMemTables) * c.memTableBytes
	if extra == c.added {
		return
	}
	// A negative reservation is the one way to enlarge a cache. It comes first, so that nothing is evicted in between.
	takeBack := c.blocks.Reserve(int(-extra))
	c.takeBack()
	c.added, c.takeBack = extra, takeBack
}
