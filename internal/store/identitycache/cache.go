// Package identitycache keeps the keys and hosts of a shard's DIDs in memory.
package identitycache

import (
	"bytes"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

const (
	// cachedIdentityBytes is what an identity costs: its slot, and its share of the index at worst.
	cachedIdentityBytes = 64 + 20
	multikeyBytes       = 49 // on both curves
	slotsPerPage        = 256
	// together is how many identities are looked for side by side.
	together = 32
	// stepRows take a load well under a millisecond.
	stepRows = 16 * together
	// readsBesideLoad is how many single reads a second may compete with a load.
	readsBesideLoad = 32
)

// Cache keeps one shard's identity rows in memory, up to a size. Pebble's
// own cache cannot do this job: random DIDs each need another block, and even a
// cached one takes ten times as long to search.
//
// It holds only what the store holds. The replica passes every batch that it
// commits to Wrote, which drops the rows that the batch touched. A row is read
// outside the lock, so it is kept only if no such batch has come since just
// before the read.
//
// The zero value keeps nothing until it has a size.
type Cache struct {
	mu    sync.RWMutex
	index map[uint32]uint32 // by the start of the digest; a collision only costs a read
	pages [][]identitySlot  // not pointers to arrays, whose nil check is another wait for memory
	asked []atomic.Uint32   // a bit for each slot: since the hand last passed
	used  int               // slots
	limit int
	hand  int // the next slot to consider for reuse

	hosts   []string
	hostIDs map[string]uint16

	writes  uint64
	written [256]uint64 // the value of writes when a DID in this class last changed

	besideLoad atomic.Pointer[rate.Limiter] // nil unless a load is expected
	loadFrom   []byte                       // the DID at which it goes on
}

// identitySlot has no pointers, so that the collector need not look at millions of them.
type identitySlot struct {
	did      didDigest
	host     uint16
	multikey [multikeyBytes]byte
}

// didDigest stands for a DID of any length. Its seeds are secret, so nobody can aim for a collision.
type didDigest [3]uint32

var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func digestDID(did []byte) didDigest {
	a, b := maphash.Bytes(digestSeeds[0], did), maphash.Bytes(digestSeeds[1], did)
	return didDigest{uint32(a), uint32(b), uint32(b >> 32)}
}

// SetSize gives the cache its allowance, and empties it.
func (c *Cache) SetSize(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = int(min(bytes/cachedIdentityBytes, math.MaxInt32))
	c.resetLocked()
}

// Get returns an identity if it is in memory.
func (c *Cache) Get(did string) (id store.Identity, ok bool) {
	c.GetEach([]string{did}, []int{0}, func(_ int, found store.Identity) { id, ok = found, true })
	return id, ok
}

// GetEach passes to fn those of the picked DIDs that are in memory. fn must not block.
func (c *Cache) GetEach(dids []string, picks []int, fn func(pick int, id store.Identity)) {
	for part := range slices.Chunk(picks, together) {
		c.getTogether(dids, part, fn)
	}
}

// Nearly all of a lookup's time is two waits for main memory, the index's and
// the slot's. In short loops with no lock or allocation, the CPU overlaps them.
func (c *Cache) getTogether(dids []string, picks []int, fn func(int, store.Identity)) {
	var digests [together]didDigest
	var places [together]uint32
	var found [together]bool
	var slots [together]identitySlot
	for i, pick := range picks {
		digests[i] = digestDID([]byte(dids[pick]))
	}
	var keys strings.Builder
	keys.Grow(len(picks) * multikeyBytes)
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i := range picks {
		places[i], found[i] = c.index[digests[i][0]]
	}
	for i := range picks {
		if found[i] {
			slots[i] = *c.slot(places[i])
		}
	}
	for i, pick := range picks {
		if !found[i] || slots[i].did != digests[i] {
			continue
		}
		if word, bit := c.askedBit(places[i]); word.Load()&bit == 0 {
			word.Or(bit)
		}
		keys.Write(slots[i].multikey[:])
		fn(pick, store.Identity{Key: keys.String()[keys.Len()-multikeyBytes:], Host: c.hosts[slots[i].host]})
	}
}

// Mark must precede the making of the view that is passed to Read.
func (c *Cache) Mark() uint64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.writes
}

// Read returns an identity from memory, or else from v.
func (c *Cache) Read(v store.View, mark uint64, did string) (id store.Identity, err error) {
	if id, ok := c.Get(did); ok {
		return id, nil
	}
	_, err = v.Get(v.Shard.Key(kv.TagIdentity).Str(did), func(value []byte) error {
		multikey, host, err := store.SplitIdentity(value)
		if err == nil {
			id = store.Identity{Key: string(multikey), Host: string(host)}
			c.keep(mark, identityRow{digestDID([]byte(did)), multikey, host})
		}
		return err
	})
	return id, err
}

// ExpectLoad says that Load will be called soon.
func (c *Cache) ExpectLoad() {
	c.besideLoad.Store(rate.NewLimiter(readsBesideLoad, readsBesideLoad))
}

// Loading reports whether the expected load has yet to end. It also ends when the cache is emptied,
// since a snapshot may then fill the shard unseen.
func (c *Cache) Loading() bool { return c.besideLoad.Load() != nil }

// Admits reports whether n calls of Read may go ahead now. A read from the store costs as much
// as loading a hundred identities, so until the load has ended most had better wait.
func (c *Cache) Admits(n int) bool {
	pace := c.besideLoad.Load()
	return pace == nil || pace.AllowN(time.Now(), min(n, readsBesideLoad))
}

// Load fills the cache from v, which must read the database itself. Once stopped, it goes on at the next call.
func (c *Cache) Load(v store.View, stopped func() bool) (err error) {
	if c.loadFrom == nil {
		var header store.Header
		header, err = v.Header()
		c.reserve(int(header.LastRepo))
	}
	// Each write makes a scan's rows worthless for one class of DIDs, so another scan takes over.
	for mark := c.Mark(); err == nil && c.Loading(); mark = c.Mark() {
		paused := false
		c.loadFrom, err = c.scan(v, mark, func() bool {
			paused = stopped()
			return paused || c.Mark() != mark
		})
		if c.loadFrom == nil {
			break
		} else if paused && err == nil {
			return nil
		}
	}
	c.loadFrom = nil
	c.besideLoad.Store(nil)
	return err
}

// scan keeps rows from loadFrom on. If it is stopped before their end, and the cache has room, it returns the last DID.
func (c *Cache) scan(v store.View, mark uint64, stopped func() bool) (last []byte, err error) {
	var rows []identityRow
	var values []byte
	keepRows := func() (full bool) {
		full = c.keep(mark, rows...)
		rows, values = rows[:0], values[:0]
		return full
	}
	defer keepRows()
	read := 0
	err = v.ScanValues(v.Shard.Key(kv.TagIdentity), c.loadFrom, func(did, value []byte) error {
		values = append(values, value...)
		multikey, host, err := store.SplitIdentity(values[len(values)-len(value):])
		if err != nil {
			return err
		}
		rows = append(rows, identityRow{digestDID(did), multikey, host})
		if read++; read%together != 0 {
			return nil
		}
		full := keepRows()
		if !full && read%stepRows == 0 && stopped() {
			last = bytes.Clone(did)
		}
		return store.StopUnless(!full && last == nil)
	})
	return last, err
}

// reserve makes room in the index, whose growing by steps would be a third of a load.
func (c *Cache) reserve(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := make(map[uint32]uint32, min(n, c.limit))
	maps.Copy(index, c.index)
	if c.index = index; c.hostIDs == nil {
		c.hostIDs = map[string]uint16{}
	}
}

// Wrote takes a batch that has been committed to shard s.
func (c *Cache) Wrote(s store.Shard, repr []byte) {
	prefix := s.Key(kv.TagIdentity)
	for r := batchrepr.Read(repr); len(r) > 0; {
		kind, k, end, _, err := r.Next()
		if err != nil {
			panic(err) // Pebble has just read it.
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			if bytes.Compare(k, prefix.End()) < 0 && bytes.Compare(end, prefix) > 0 {
				c.mu.Lock()
				c.resetLocked()
				c.mu.Unlock()
			}
		} else if did, ok := bytes.CutPrefix(k, prefix); ok {
			c.drop(digestDID(did))
		}
	}
}

func (c *Cache) slot(i uint32) *identitySlot { return &c.pages[i/slotsPerPage][i%slotsPerPage] }

func (c *Cache) askedBit(i uint32) (word *atomic.Uint32, bit uint32) {
	return &c.asked[i/32], 1 << (i % 32)
}

func (c *Cache) drop(did didDigest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writes++
	c.written[byte(did[0])] = c.writes
	delete(c.index, did[0])
}

func (c *Cache) resetLocked() {
	c.index, c.pages, c.asked, c.used, c.hand, c.hosts, c.hostIDs = nil, nil, nil, 0, 0, nil, nil
	c.besideLoad.Store(nil)
	c.writes++
	for i := range c.written {
		c.written[i] = c.writes
	}
}

type identityRow struct {
	did            didDigest
	multikey, host []byte
}

// keep takes rows that were read after mark, and reports whether every slot has been used.
func (c *Cache) keep(mark uint64, rows ...identityRow) (full bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.hosts) > min(c.limit, math.MaxUint16-together) {
		c.resetLocked() // The names of hosts are never freed one by one.
	}
	if c.index == nil {
		c.index, c.hostIDs = map[uint32]uint32{}, map[string]uint16{}
	}
	for _, row := range rows {
		_ = c.index[row.did[0]] // These waits for memory overlap, and spare those below.
	}
	for _, row := range rows {
		if c.limit == 0 || c.written[byte(row.did[0])] > mark || len(row.multikey) != multikeyBytes {
			continue
		}
		i, ok := c.index[row.did[0]]
		if !ok {
			i = c.freeSlotLocked()
			c.index[row.did[0]] = i
		}
		*c.slot(i) = identitySlot{did: row.did, host: c.hostIDLocked(row.host), multikey: [multikeyBytes]byte(row.multikey)}
	}
	return c.used == c.limit
}

func (c *Cache) hostIDLocked(name []byte) uint16 {
	id, ok := c.hostIDs[string(name)]
	if !ok {
		id = uint16(len(c.hosts))
		c.hosts = append(c.hosts, string(name))
		c.hostIDs[c.hosts[id]] = id
	}
	return id
}

// freeSlotLocked returns a new slot, or else the next whose DID nobody has asked for lately.
func (c *Cache) freeSlotLocked() uint32 {
	if c.used < c.limit {
		if c.used%slotsPerPage == 0 {
			c.pages = append(c.pages, make([]identitySlot, slotsPerPage))
			c.asked = append(c.asked, make([]atomic.Uint32, slotsPerPage/32)...)
		}
		c.used++
		return uint32(c.used - 1)
	}
	for {
		i := uint32(c.hand)
		c.hand = (c.hand + 1) % c.used
		slot := c.slot(i)
		word, bit := c.askedBit(i)
		asked := word.And(^bit)&bit != 0
		if at, ok := c.index[slot.did[0]]; !ok || at != i {
			return i // It was dropped.
		} else if !asked {
			delete(c.index, slot.did[0])
			return i
		}
	}
}
