package store

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

const (
	statePageBytes = 64 << 10
	// stateSlack lets a state grow a little, as its numbers do, and keep its place.
	stateSlack = 16
	// A generation ends at this age, so that memory follows the number of active repos.
	stateGenerationLasts = time.Hour
)

// StateCache keeps the states that a shard's leader has lately written or is about to need, as they are stored.
// Reading one from the store costs a third of a commit, and with many active repos nearly every commit would.
//
// Its user must give it every state that is written. It has two generations: new rows go to the young
// one, and when that is full the old one is dropped. Neither has pointers for the collector to follow.
type StateCache struct {
	mu         sync.Mutex
	young, old stateGeneration
	mostPages  int
	since      time.Time
	ended      uint64 // generations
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
			held := codec.Codec{In: g.bytesAt(place)}
			ok = string(held.ReadBytes()) == did && DecodeState(held.ReadBytes(), &s) == nil
			break
		}
	}
	return s, ok
}

// Put takes the row that PutState has written.
func (c *StateCache) Put(did string, row []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.putLocked(did, row)
}

func (c *StateCache) putLocked(did string, row []byte) {
	hash, size := maphash.String(stateSeed, did), 2*binary.MaxVarintLen32+len(did)+len(row)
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

// Fill reads the states that the cache lacks from v, which must read the database itself. It goes in key order with
// one iterator, where each single read would open a table in every level. It passes over a DID unless current
// says that the store shows all its writes so far.
func (c *StateCache) Fill(v View, dids []string, current func(did string) bool) error {
	c.mu.Lock()
	ended := c.ended
	dids = slices.DeleteFunc(slices.Clone(dids), c.hasLocked)
	c.mu.Unlock()
	dids = slices.DeleteFunc(dids, func(did string) bool { return !current(did) })
	slices.Sort(dids)
	copies := v.Copies()
	for _, did := range dids {
		if row, ok := copies.stateRow(did); ok {
			c.mu.Lock()
			if c.ended-ended < 2 && !c.hasLocked(did) { // Any later write would still be here.
				c.putLocked(did, row)
			}
			c.mu.Unlock()
		}
	}
	return copies.Close()
}

// hasLocked also reports another DID's row in the same place.
func (c *StateCache) hasLocked(did string) bool {
	hash := maphash.String(stateSeed, did)
	return c.young.places[hash].room > 0 || c.old.places[hash].room > 0
}

// Expire ends the young generation if it is old enough. Call it now and then.
func (c *StateCache) Expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) >= stateGenerationLasts {
		c.ageLocked()
	}
}

func (c *StateCache) ageLocked() {
	c.old, c.young, c.since, c.ended = c.young, stateGeneration{}, time.Now(), c.ended+1
}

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
