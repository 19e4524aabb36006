package pagefile

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Cache bounds the nodes that files keep in memory. A hit takes no lock. Pages are left to the system's page cache.
type Cache struct {
	mu    sync.Mutex
	room  int64
	queue []cached // A node that has been used since its last turn gets another.
}

type cached struct {
	file *File
	slot *atomic.Pointer[node]
	*node
}

// NewCache returns one of about so many bytes.
func NewCache(bytes int64) *Cache { return &Cache{room: bytes} }

func (c cached) size() int64 { return int64(128 + cap(c.labels) + 8*len(c.children)) }

func (c *Cache) add(n cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue, c.room = append(c.queue, n), c.room-n.size()
	for chances := len(c.queue); c.room < 0; chances-- {
		first := c.queue[0]
		if c.queue[0], c.queue = (cached{}), c.queue[1:]; first.used.Swap(false) && chances > 0 {
			c.queue = append(c.queue, first)
		} else {
			first.slot.Store(nil)
			c.room += first.size()
		}
	}
}

func (c *Cache) forget(f *File) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = slices.DeleteFunc(c.queue, func(n cached) bool {
		if n.file == f {
			c.room += n.size()
		}
		return n.file == f
	})
}
