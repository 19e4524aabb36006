package store

import (
	"slices"

	"github.com/larkfeed/atmirror/internal/actor"
)

// StateCache keeps the states that a shard's leader has lately written or is about to need, as they are stored.
// Reading one from the store costs a third of a commit, and with many active repos nearly every commit would.
//
// Its user must put every row that PutState writes, under its DID.
type StateCache struct{ *RowCache }

// NewStateCache returns an empty cache that takes about so many bytes at most.
func NewStateCache(bytes int64) *StateCache { return &StateCache{NewRowCache(bytes)} }

// Get returns a repo's state if it is in memory.
func (c *StateCache) Get(did string) (s actor.State, ok bool) {
	c.Find(did, func(row []byte) { ok = DecodeState(row, &s) == nil })
	return s, ok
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
