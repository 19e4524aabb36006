package bulk

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// handles keeps the files that were last read open.
type handles struct {
	mu  sync.Mutex
	lru *simplelru.LRU[File, *handle]
}

type handle struct {
	vfs.File
	users int // with the cache
}

func newHandles(most int) *handles {
	lru, _ := simplelru.NewLRU(most, func(_ File, h *handle) { h.releaseLocked() }) // It refuses only a size below 1.
	return &handles{lru: lru}
}

func (h *handle) releaseLocked() {
	if h.users--; h.users == 0 {
		_ = h.Close() // It was only read.
	}
}

// get returns nil unless the file is open. Release any other result.
func (c *handles) get(id File) *handle {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, ok := c.lru.Get(id)
	if ok {
		h.users++
	}
	return h
}

// add takes a file over. Release the result.
func (c *handles) add(id File, f vfs.File) *handle {
	h := &handle{f, 2}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lru.Remove(id)
	c.lru.Add(id, h)
	return h
}

func (c *handles) release(h *handle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h.releaseLocked()
}

func (c *handles) close(id File) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lru.Remove(id)
}

func (c *handles) closeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lru.Purge()
}
