package layers

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// ownerID is an entry's shard, and below it its repo.
type ownerID uint64

func ownerOf(wide []byte) ownerID {
	return ownerID(shardOf(wide))<<32 | ownerID(binary.BigEndian.Uint32(wide[len(wide)-6:]))
}

// nearOwners is how many rows are sooner stepped over than sought past.
const nearOwners = 12

// eachServed shows fn those of some distinct owners that are served. It sorts them, so that one iterator finds all of a shard's.
// The DID is valid during the call.
func (x *Reading) eachServed(ids []ownerID, e *Effort, fn func(id ownerID, did []byte)) {
	slices.Sort(ids)
	for len(ids) > 0 {
		s := store.Shard(ids[0] >> 32)
		r, k := &x.shards[x.places[s]-1], s.Key(kv.TagOwner)
		it, prefix := r.bounded(k), len(k)
		for last := ownerID(0); len(ids) > 0 && store.Shard(ids[0]>>32) == s; last, ids = ids[0], ids[1:] {
			if e.spend(ownerRows); e.Err != nil {
				return
			} else if k = k[:prefix].U32(uint32(ids[0])); last == 0 || ids[0]-last > nearOwners {
				it.SeekGE(k)
			}
			for it.Valid() && bytes.Compare(it.Key(), k) < 0 {
				it.Next()
			}
			if !it.Valid() {
				r.fail(it.Error())
			} else if bytes.Equal(it.Key(), k) {
				if did, served := store.ParseOwner(r.value()); served {
					fn(ids[0], did)
				}
			}
		}
	}
}

// ownerMarks has three bits for each owner. Repos are numbered from 1 in each shard, so they take 15 MB for 40 million.
type ownerMarks struct {
	pages [][]*marksPage // by shard
	round int
}

const pageOwners = 2048

type marksPage struct {
	known, served, seen ownerBits
	round               int // of seen
}

type ownerBits [pageOwners / 64]uint64

func (b *ownerBits) has(id ownerID) bool { return b[id%pageOwners/64]>>(id%64)&1 != 0 }

// set reports whether the bit is new.
func (b *ownerBits) set(id ownerID) bool {
	had := b.has(id)
	b[id%pageOwners/64] |= 1 << (id % 64)
	return !had
}

func (m *ownerMarks) of(id ownerID) *marksPage {
	pages, at := &m.pages[id>>32], int(uint32(id)/pageOwners)
	if at >= len(*pages) {
		*pages = append(*pages, make([]*marksPage, at+1-len(*pages))...)
	}
	if (*pages)[at] == nil {
		(*pages)[at] = new(marksPage)
	}
	return (*pages)[at]
}

// see reports whether this is the owner's first time in the round.
func (m *ownerMarks) see(id ownerID) bool {
	page := m.of(id)
	if page.round != m.round {
		page.seen, page.round = ownerBits{}, m.round
	}
	return page.seen.set(id)
}
