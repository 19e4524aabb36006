package spool

import (
	"sync"
	"time"
)

// slot is one index entry: 29 bits of the CID's hash, a mark, and the block's address plus one.
// Zero is a free slot. The CID itself is kept only beside the block, which is what makes the
// index small; a match on the hash must be confirmed there.
type slot uint64

const (
	addressBits      = 34
	markBit     slot = 1 << addressBits
	hashMask         = ^slot(0) &^ (2*markBit - 1)
)

func (s slot) address() int64 { return int64(s&(markBit-1)) - 1 }

const pageBits = 11

type page [1 << pageBits]slot

var pages = sync.Pool{New: func() any { return new(page) }}

// index is a hash table with linear probing. A slot's home is the top bits of its hash, so
// doubling reads the old table and writes the new one in the same order, and hands each page
// from one to the other. One flat array would need half as much again while it is copied.
type index struct {
	pages []*page // nil pages are empty
	bits  int     // the table has 1<<bits slots
	count int

	charged int64 // to the budget that all indexes share
	// When count last reached a multiple of briskBlocks, and the one before.
	stepCount          int
	stepAt, stepBefore time.Time
}

func (x *index) home(s slot) uint64 { return uint64(s) >> (64 - x.bits) }

// at returns slot i, wrapping round at the end.
func (x *index) at(i uint64) *slot {
	p := &x.pages[int(i>>pageBits)&(len(x.pages)-1)]
	if *p == nil {
		*p = pages.Get().(*page)
		clear((*p)[:])
	}
	return &(*p)[i&(1<<pageBits-1)]
}

// reserve makes room for one more slot. It moves the others.
func (x *index) reserve() error {
	if err := x.keepUp(); err != nil || 5*(x.count+1) <= 4<<x.bits {
		return err
	} else if err := x.charge(16 << x.bits); err != nil {
		return err
	}
	old := x.pages
	x.bits = max(x.bits+1, pageBits)
	x.pages = make([]*page, 1<<(x.bits-pageBits))
	for n, p := range old {
		if p == nil {
			continue
		}
		for _, s := range p {
			if s == 0 {
				continue
			}
			i := x.home(s)
			for *x.at(i) != 0 {
				i++
			}
			*x.at(i) = s
		}
		old[n] = nil
		pages.Put(p)
	}
	return nil
}

func (x *index) release() {
	indexes.Add(-x.charged)
	for _, p := range x.pages {
		if p != nil {
			pages.Put(p)
		}
	}
	*x = index{}
}
