package mst

import (
	"fmt"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Builder computes a tree from its entries in key order, in memory that does not grow with
// their number. The zero value is ready.
type Builder struct {
	// OnNode, if set, gets each node, children first. The block is valid during the call.
	OnNode func(cid atp.CID, block []byte)

	open  []openNode // by layer
	top   int        // layers in use
	key   []byte     // the last key added
	block []byte
}

// openNode is the rightmost node of a layer. Its last entry still lacks its links, because the
// subtree to its right comes first in the encoding and is not finished.
type openNode struct {
	count   int
	entries []byte
	lastKey []byte
	value   atp.CID // of the last entry
	odd     atp.OddCID
	left    atp.CID
}

// Add is AddEntry for a CID that is no alias.
func (b *Builder) Add(key string, value atp.CID) error {
	return b.AddEntry(atp.Entry{Path: key, CID: value})
}

// AddEntry takes the next entry. After an error the builder's root means nothing.
func (b *Builder) AddEntry(e atp.Entry) error {
	key := e.Path
	if key <= string(b.key) || len(key) > MaxKeyBytes {
		return fmt.Errorf("tree key %.80q is too long or does not follow %.80q", key, b.key)
	}
	b.key = append(b.key[:0], key...)
	layer := Layer(b.key)
	if layer >= MaxLayers {
		return errTooDeep
	}
	b.top = max(b.top, layer+1)
	for len(b.open) < b.top {
		b.open = append(b.open, openNode{})
	}
	n := &b.open[layer]
	if n.count == MaxNodeEntries {
		return flaw.Limit("tree node has more than %d entries", MaxNodeEntries)
	}
	n.attach(b.closeBelow(layer))
	n.entries = appendKey(n.entries, n.lastKey, b.key)
	n.lastKey = append(n.lastKey[:0], key...)
	n.value, n.odd = e.CID, e.Odd
	n.count++
	return nil
}

// Root finishes the tree and leaves the builder ready for another.
func (b *Builder) Root() atp.CID {
	root := b.closeBelow(b.top)
	if b.top == 0 {
		root = b.finish(append(b.block[:0], EmptyBlock...))
	}
	b.top, b.key = 0, b.key[:0]
	return root
}

// closeBelow finishes the open nodes under layer and returns the subtree that they form, if any.
func (b *Builder) closeBelow(layer int) (subtree atp.CID) {
	for i := range layer {
		n := &b.open[i]
		if n.count == 0 && subtree.IsZero() {
			continue
		}
		n.attach(subtree)
		block := append(appendNodeHead(b.block[:0], n.count), n.entries...)
		subtree = b.finish(appendNodeTail(block, linkTo(&n.left)))
		n.count, n.entries, n.lastKey = 0, n.entries[:0], n.lastKey[:0]
	}
	return subtree
}

func (b *Builder) finish(block []byte) atp.CID {
	b.block = block
	cid := atp.SumCID(atp.CodecCBOR, block)
	if b.OnNode != nil {
		b.OnNode(cid, block)
	}
	return cid
}

// attach hangs a subtree, possibly none, after the node's last entry.
func (n *openNode) attach(subtree atp.CID) {
	if n.count == 0 {
		n.left = subtree
	} else {
		n.entries = appendLinks(n.entries, linkTo(&subtree), &n.value, n.odd)
	}
}

func linkTo(cid *atp.CID) *atp.CID {
	if cid.IsZero() {
		return nil
	}
	return cid
}
