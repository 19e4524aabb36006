package repo

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/larkfeed/atmirror/sim/wire"
)

// Tree is one version of a repo's Merkle Search Tree. Apply uses it up and returns the next, unless it is a
// Snapshot. A snapshot never changes and shares most nodes with later versions, so an export needs no lock.
type Tree struct {
	base  Base
	root  *node
	len   int
	owner uint32 // nodes with this owner are in no snapshot, and may be changed in place; 0 owns none
}

// Snapshot returns a version that stays as it is.
func (t *Tree) Snapshot() Tree {
	t.owner = 0
	return *t
}

type node struct {
	left    *node
	entries []entry
	cid     wire.CID // zero while an edit is still changing the node
	rev     wire.TID // the revision that stored it, never below a child's
	lo, hi  int32    // if they differ, the node is a stub for these positions of the base, with no contents
	layer   int32
	owner   uint32
}

type entry struct {
	key   Key
	rev   wire.TID
	cid   wire.CID
	right *node
}

// stubRecords is the largest subtree that is dropped and rebuilt on demand, at about 1 µs a record.
const stubRecords = 64

// Tree builds the tree of the base, which takes about 1 µs and keeps about 10 bytes a record.
func (b Base) Tree() Tree {
	return Tree{base: b, root: b.builder(0, b.len, nil).root(), len: b.len}
}

// OpenEnds rebuilds the subtrees at the end of each collection, where new records go. A commit would have to otherwise.
func (t Tree) OpenEnds() {
	for c := Like; c < numCollections; c++ {
		for n := t.root; n != nil; {
			*n = *t.base.open(n)
			i, _ := n.search(NewKey(c+1, 0))
			n = *n.child(i)
		}
	}
}

// Root returns the CID of the tree.
func (t Tree) Root() wire.CID { return t.root.cid }

// Len counts the records.
func (t Tree) Len() int { return t.len }

// Pick returns the key of a random record, or false if there is none.
func (t Tree) Pick(r *Rand) (key Key, ok bool) {
	for n := t.root; n != nil; {
		if n.stub() {
			key, _ = t.base.At(int(n.lo) + r.Intn(int(n.hi-n.lo)))
			return key, true
		}
		i := r.Intn(len(n.entries) + 1)
		if len(n.entries) > 0 {
			key, ok = n.entries[max(i-1, 0)].key, true
		}
		n = *n.child(i)
	}
	return key, ok
}

func (n *node) stub() bool { return n.hi > n.lo }

// child returns the link that lies before entry i.
func (n *node) child(i int) **node {
	if i == 0 {
		return &n.left
	}
	return &n.entries[i-1].right
}

// search returns the position of the first entry at or after key, and whether it is key's.
func (n *node) search(key Key) (int, bool) {
	for i := range n.entries {
		if n.entries[i].key >= key {
			return i, n.entries[i].key == key
		}
	}
	return len(n.entries), false
}

func (n *node) link() *wire.CID {
	if n == nil {
		return nil
	}
	return &n.cid
}

func (n *node) encode(b []byte) []byte {
	b = wire.AppendHead(append(b, "\xa2\x61e"...), wire.Array, uint64(len(n.entries)))
	var paths [2][maxPath]byte
	var prev []byte
	for i := range n.entries {
		e := &n.entries[i]
		path := e.key.Append(paths[i&1][:0])
		shared := 0
		if i > 0 && n.entries[i-1].key.Collection() == e.key.Collection() {
			shared = len(path) - 13
		}
		for shared < len(prev) && prev[shared] == path[shared] {
			shared++
		}
		b = wire.AppendBytes(append(b, "\xa4\x61k"...), path[shared:])
		b = wire.AppendHead(append(b, "\x61p"...), wire.Uint, uint64(shared))
		b = wire.AppendLink(append(b, "\x61t"...), e.right.link())
		b = wire.AppendLink(append(b, "\x61v"...), &e.cid)
		prev = path
	}
	return wire.AppendLink(append(b, "\x61l"...), n.left.link())
}

func (k Key) layer() int32 {
	var path [maxPath]byte
	hash := sha256.Sum256(k.Append(path[:0]))
	return int32(bits.LeadingZeros64(binary.BigEndian.Uint64(hash[:])) / 2)
}

// open returns n with its contents, rebuilding them if it is a stub.
func (b Base) open(n *node) *node {
	if !n.stub() {
		return n
	}
	return b.builder(int(n.lo), int(n.hi), nil).build(int(n.lo), int(n.hi), n.layer)
}

// A builder makes the subtree over some positions of a base.
type builder struct {
	base    Base
	from    int
	layers  []uint8    // of each position, starting at from
	blocks  *run       // if not nil, receives every block
	learned []wire.CID // if not nil, receives every record's
	buf     []byte
}

func (b Base) builder(lo, hi int, blocks *run) *builder {
	maker := &builder{base: b, from: lo, blocks: blocks, buf: make([]byte, 0, 1024)}
	if b.known != nil {
		maker.layers = b.known.layers[lo:hi]
		return maker
	}
	maker.layers = make([]uint8, hi-lo)
	for i := range maker.layers {
		key, _ := b.At(lo + i)
		maker.layers[i] = uint8(key.layer())
	}
	return maker
}

func (b *builder) root() *node {
	var top uint8
	for _, layer := range b.layers {
		top = max(top, layer)
	}
	return b.build(0, len(b.layers), int32(top))
}

func (b *builder) build(lo, hi int, layer int32) *node {
	layers := b.layers[lo-b.from : hi-b.from]
	count := 0
	for _, l := range layers {
		if int32(l) == layer {
			count++
		}
	}
	n := &node{layer: layer, entries: make([]entry, 0, count), rev: 1}
	gap := lo
	for i, l := range layers {
		if int32(l) != layer {
			continue
		}
		b.attach(n, gap, lo+i)
		gap = lo + i + 1
		key, rev := b.base.At(lo + i)
		n.entries = append(n.entries, entry{key: key, rev: rev, cid: b.record(lo+i, key, rev)})
		n.rev = max(n.rev, rev)
	}
	b.attach(n, gap, hi)
	b.buf = n.encode(b.buf[:0])
	n.cid = wire.Sum(b.buf)
	b.store(n.rev, false, &n.cid)
	return n
}

// attach hangs the subtree over some positions after n's last entry.
func (b *builder) attach(n *node, lo, hi int) {
	if lo == hi {
		return
	}
	child := b.build(lo, hi, n.layer-1)
	if hi-lo <= stubRecords {
		child.left, child.entries, child.lo, child.hi = nil, nil, int32(lo), int32(hi)
	}
	*n.child(len(n.entries)) = child
	n.rev = max(n.rev, child.rev)
}

func (b *builder) record(pos int, key Key, rev wire.TID) (cid wire.CID) {
	known := b.base.known
	if known == nil || b.blocks != nil {
		b.buf = b.base.Record(b.buf, key, rev).Bytes
	}
	if known != nil {
		cid = known.cids[pos]
	} else {
		cid = wire.Sum(b.buf)
	}
	if b.store(rev, true, &cid); b.learned != nil {
		b.learned[pos] = cid
	}
	return cid
}

func (b *builder) store(rev wire.TID, record bool, cid *wire.CID) {
	if b.blocks != nil {
		b.blocks.add(rev, record, cid, b.buf)
	}
}
