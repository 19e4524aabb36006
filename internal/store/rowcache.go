package store

import (
	"encoding/binary"
	"hash/maphash"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

const (
	rowPageBytes = 64 << 10
	// rowSlack lets a row grow a little, as its numbers do, and keep its place.
	rowSlack = 16
	// A generation ends at this age, so that memory follows the number of active repos.
	rowGenerationLasts = time.Hour
)

// RowCache keeps the rows that were put lately. It has two generations: new rows go to the young
// one, and when that is full the old one is dropped. Neither has pointers for the collector to follow.
type RowCache struct {
	mu         sync.Mutex
	young, old rowGeneration
	mostPages  int
	since      time.Time
	ended      uint64 // generations
}

type rowGeneration struct {
	places map[uint64]rowPlace // by a hash of the key
	pages  [][]byte
}

// rowPlace is room in a page. It holds a key and then its row, each after its length.
type rowPlace struct{ page, at, room uint32 }

var rowSeed = maphash.MakeSeed()

// NewRowCache returns an empty cache that takes about so many bytes at most.
func NewRowCache(bytes int64) *RowCache {
	return &RowCache{mostPages: int(max(1, bytes/2/rowPageBytes)), since: time.Now()}
}

// Find passes fn the last row that was put under a key, if that is in memory. It is valid during the call.
func (c *RowCache) Find(key string, fn func(row []byte)) {
	hash := maphash.String(rowSeed, key)
	c.mu.Lock()
	defer c.mu.Unlock()
	// Even another key's row hides the old generation, since it may have replaced this key's.
	for _, g := range [...]*rowGeneration{&c.young, &c.old} {
		if place, found := g.places[hash]; found {
			held := codec.Codec{In: g.bytesAt(place)}
			if string(held.ReadBytes()) == key {
				fn(held.ReadBytes())
			}
			return
		}
	}
}

// Put copies a row.
func (c *RowCache) Put(key string, row []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.putLocked(key, row)
}

func (c *RowCache) putLocked(key string, row []byte) {
	hash, size := maphash.String(rowSeed, key), 2*binary.MaxVarintLen32+len(key)+len(row)
	place := c.young.places[hash]
	if int(place.room) < size {
		place = c.allotLocked(size + rowSlack)
		c.young.places[hash] = place
	}
	held := c.young.bytesAt(place)
	n := binary.PutUvarint(held, uint64(len(key)))
	n += copy(held[n:], key)
	n += binary.PutUvarint(held[n:], uint64(len(row)))
	copy(held[n:], row)
}

// hasLocked also reports another key's row in the same place.
func (c *RowCache) hasLocked(key string) bool {
	hash := maphash.String(rowSeed, key)
	return c.young.places[hash].room > 0 || c.old.places[hash].room > 0
}

// Expire ends the young generation if it is old enough. Call it now and then.
func (c *RowCache) Expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) >= rowGenerationLasts {
		c.ageLocked()
	}
}

func (c *RowCache) ageLocked() {
	c.old, c.young, c.since, c.ended = c.young, rowGeneration{}, time.Now(), c.ended+1
}

func (c *RowCache) allotLocked(room int) rowPlace {
	g := &c.young
	if n := len(g.pages); n == 0 || cap(g.pages[n-1])-len(g.pages[n-1]) < room {
		if n >= c.mostPages {
			c.ageLocked()
		}
		if g.places == nil {
			g.places = map[uint64]rowPlace{}
		}
		g.pages = append(g.pages, make([]byte, 0, max(rowPageBytes, room)))
	}
	last := len(g.pages) - 1
	at := len(g.pages[last])
	g.pages[last] = g.pages[last][:at+room]
	return rowPlace{uint32(last), uint32(at), uint32(room)}
}

func (g *rowGeneration) bytesAt(p rowPlace) []byte { return g.pages[p.page][p.at:][:p.room] }
