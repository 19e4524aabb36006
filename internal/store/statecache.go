package store

import (
	"encoding/binary"
	"hash/maphash"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
)

const (
	statePageBytes = 64 << 10
	// stateSlack lets a state grow a little, as its numbers do, and keep its place.
	stateSlack = 16
	// A generation ends at this age, so that memory follows the number of active repos.
	stateGenerationLasts = time.Hour
)

// StateCache keeps the states that a shard's leader has lately written, as they are stored.
// Reading one from the store costs a third of a commit, and with many active repos nearly every commit would.
//
// Its user must give it every state that is written. It has two generations: new rows go to the young
// one, and when that is full the old one is dropped. Neither has pointers for the collector to follow.
type StateCache struct {
	mu         sync.Mutex
	young, old stateGeneration
	mostPages  int
	since      time.Time
}

type stateGeneration struct {
	places map[uint64]statePlace // by a hash of the DID
	pages  [][]byte
}

// statePlace is room in a page. It holds a DID and then its row, each after its length.
type statePlace struct{ page, at, room uint32 }

var stateSeed = maphash.MakeSeed()

// NewStateCache returns an empty cache that takes about so many bytes at most.
func NewStateCache(bytes int64) *StateCache {
	return &StateCache{mostPages: int(max(1, bytes/2/statePageBytes)), since: time.Now()}
}

// Get returns a repo's state if it is in memory.
func (c *StateCache) Get(did string) (s actor.State, ok bool) {
	hash := maphash.String(stateSeed, did)
	c.mu.Lock()
	defer c.mu.Unlock()
	// Even another DID's row hides the old generation, since it may have replaced this DID's.
	for _, g := range [...]*stateGeneration{&c.young, &c.old} {
		if place, found := g.places[hash]; found {
			held := codec{in: g.bytesAt(place)}
			ok = string(held.readBytes()) == did && decodeState(held.readBytes(), &s) == nil
			break
		}
	}
	return s, ok
}

// Put takes the row that PutState has written.
func (c *StateCache) Put(did string, row []byte) {
	hash, size := maphash.String(stateSeed, did), 2*binary.MaxVarintLen32+len(did)+len(row)
	c.mu.Lock()
	defer c.mu.Unlock()
	place := c.young.places[hash]
	if int(place.room) < size {
		place = c.allotLocked(size + stateSlack)
		c.young.places[hash] = place
	}
	held := c.young.bytesAt(place)
	n := binary.PutUvarint(held, uint64(len(did)))
	n += copy(held[n:], did)
	n += binary.PutUvarint(held[n:], uint64(len(row)))
	copy(held[n:], row)
}

// Expire ends the young generation if it is old enough. Call it now and then.
func (c *StateCache) Expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) >= stateGenerationLasts {
		c.ageLocked()
	}
}

func (c *StateCache) ageLocked() { c.old, c.young, c.since = c.young, stateGeneration{}, time.Now() }

func (c *StateCache) allotLocked(room int) statePlace {
	g := &c.young
	if n := len(g.pages); n == 0 || cap(g.pages[n-1])-len(g.pages[n-1]) < room {
		if n >= c.mostPages {
			c.ageLocked()
		}
		if g.places == nil {
			g.places = map[uint64]statePlace{}
		}
		g.pages = append(g.pages, make([]byte, 0, max(statePageBytes, room)))
	}
	last := len(g.pages) - 1
	at := len(g.pages[last])
	g.pages[last] = g.pages[last][:at+room]
	return statePlace{uint32(last), uint32(at), uint32(room)}
}

func (g *stateGeneration) bytesAt(p statePlace) []byte { return g.pages[p.page][p.at:][:p.room] }
