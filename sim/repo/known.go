package repo

import (
	"sync"
	"sync/atomic"

	"github.com/larkfeed/atmirror/sim/wire"
)

// mostKnownRecords comes to 2 GB.
const mostKnownRecords = 60_000_000

// known has what hashing a base's records gave. Every export, check and rebuilt subtree would work it out again.
type known struct {
	cids   []wire.CID // by position
	layers []uint8
}

// Hashes keeps what is known of a world's busy repos. The zero value is ready to use.
type Hashes struct {
	bySeed  sync.Map
	records atomic.Int64
}

// BusyTree is Tree for a repo that will be written to. While there is room, it keeps 33 bytes more for each record.
func (b Base) BusyTree() Tree {
	all := b.world.Hashes
	if all == nil || all.records.Add(int64(b.len)) > mostKnownRecords {
		return b.Tree()
	}
	maker := b.builder(0, b.len, nil)
	maker.learned = make([]wire.CID, b.len)
	root := maker.root()
	all.bySeed.Store(b.seed, &known{maker.learned, maker.layers})
	return Tree{base: b.WithKnown(), root: root, len: b.len}
}

// WithKnown returns the same base, which is quicker if it has had a BusyTree.
func (b Base) WithKnown() Base {
	if b.known == nil && b.world.Hashes != nil {
		k, _ := b.world.Hashes.bySeed.Load(b.seed)
		b.known, _ = k.(*known)
	}
	return b
}

// KnownCID returns that of a record, if it has been kept.
func (b Base) KnownCID(key Key, rev wire.TID) (_ wire.CID, ok bool) {
	c := key.Collection()
	if b.known == nil || c == Profile || b.first(c+1) == b.first(c) {
		return wire.CID{}, false
	}
	pos := b.first(c) + int((key.tid().Micros()-Epoch)/b.step(c))
	if pos < b.first(c) || pos >= b.first(c+1) {
		return wire.CID{}, false
	}
	heldKey, heldRev := b.At(pos)
	return b.known.cids[pos], heldKey == key && heldRev == rev
}
