// Package mst checks, edits and builds the Merkle Search Tree that maps a repo's paths to records.
//
// A key's hash fixes its layer, so a set of entries has exactly one legal tree, and equal roots
// mean equal repos. That holds only if every node we read is in the legal form, which decode
// enforces for all three uses:
//
//   - Walker visits a whole tree in key order.
//   - Partial edits the slice of a tree that a commit carries.
//   - Builder makes a tree from sorted entries, keeping one open node per layer.
//
// Keys are plain bytes here. Whether one is a valid path is the caller's business.
package mst

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Limits on shape. Authors can choose keys for their hashes; by chance alone a repo of ten
// million records has about 12 layers and no node of more than 60 entries.
const (
	MaxLayers      = 32
	MaxNodeEntries = 4096
	MaxKeyBytes    = 1024
)

// anyLayer stands for the layer of a root, which is known only from its keys.
const anyLayer = -1

// EmptyBlock is the only node of a tree without entries.
const EmptyBlock = "\xa2\x61e\x80\x61l\xf6"

// EmptyRoot is the CID of EmptyBlock.
var EmptyRoot = atp.SumCID(atp.CodecCBOR, []byte(EmptyBlock))

// Layer returns the layer that key belongs to. Any layer from MaxLayers up is given as MaxLayers.
func Layer(key []byte) int {
	sum := sha256.Sum256(key)
	return bits.LeadingZeros64(binary.BigEndian.Uint64(sum[:])) / 2
}

// node holds keys of one layer. It has one more child than entries: left, then each entry's right.
type node struct {
	layer   int
	left    child
	entries []entry
}

type entry struct {
	key   []byte
	value *atp.CID
	odd   atp.OddCID
	right child
}

// child is a subtree. Both fields are nil if there is none; cid is nil after an edit, and node
// is nil until it is loaded.
type child struct {
	cid  *atp.CID
	node *node
}

func (c child) absent() bool { return c.cid == nil && c.node == nil }

// child returns the subtree before entry i.
func (n *node) child(i int) *child {
	if i == 0 {
		return &n.left
	}
	return &n.entries[i-1].right
}

// span is the open range that a subtree's keys must lie in. A nil end is unbounded.
type span struct{ lo, hi []byte }

// within returns the span of n.child(i), given n's own.
func (n *node) within(s span, i int) span {
	if i > 0 {
		s.lo = n.entries[i-1].key
	}
	if i < len(n.entries) {
		s.hi = n.entries[i].key
	}
	return s
}

// decode fills n from block, reusing n.entries, and checks every rule that involves no other
// block. Links point into block. Keys are appended to keys, which it returns.
func (n *node) decode(block []byte, layer int, s span, keys []byte) ([]byte, error) {
	in := dagcbor.NewReader(block)
	in.Expect("\xa2\x61e")
	count := in.Len(dagcbor.Array)
	if count > MaxNodeEntries {
		return keys, flaw.Limit("tree node has %d entries, more than %d", count, MaxNodeEntries)
	}
	n.entries = n.entries[:0]
	var last []byte
	children := false
	for range count {
		in.Expect("\xa4\x61k")
		suffix := in.Bytes()
		in.Expect("\x61p")
		shared := in.Int()
		in.Expect("\x61t")
		right := readChild(&in)
		in.Expect("\x61v")
		value, odd := readValue(&in)
		if in.Err() != nil {
			break
		}
		// One comparison shows both that the key rises and that the prefix is the longest.
		if shared < 0 || shared > int64(len(last)) || len(suffix) == 0 || int(shared) < len(last) && suffix[0] <= last[shared] {
			return keys, flaw.Malformed("tree node has keys out of order or a wrong prefix length")
		}
		if int(shared)+len(suffix) > MaxKeyBytes {
			return keys, flaw.Limit("tree key is longer than %d bytes", MaxKeyBytes)
		}
		start := len(keys)
		keys = append(append(keys, last[:shared]...), suffix...)
		last = keys[start:len(keys):len(keys)]
		if got := Layer(last); got >= MaxLayers {
			return keys, errTooDeep
		} else if layer == anyLayer {
			layer = got
		} else if got != layer {
			return keys, flaw.Malformed("tree key %.80q of layer %d is in layer %d", last, got, layer)
		}
		children = children || right.cid != nil
		n.entries = append(n.entries, entry{last, value, odd, right})
	}
	in.Expect("\x61l")
	n.layer, n.left = layer, readChild(&in)
	switch {
	case in.End() != nil:
		return keys, flaw.Malformed("tree node is broken, or has a field or a kind of CID that is not supported: %w", in.Err())
	case count == 0 && (layer == anyLayer || n.left.absent()):
		return keys, flaw.Malformed("tree has an empty node as its root or a leaf")
	case layer == 0 && (children || !n.left.absent()):
		return keys, flaw.Malformed("tree has a node below layer 0")
	case count > 0 && (bytes.Compare(n.entries[0].key, s.lo) <= 0 || s.hi != nil && bytes.Compare(last, s.hi) >= 0):
		return keys, flaw.Malformed("tree node with key %.80q lies outside its parent's range", last)
	}
	return keys, nil
}

var errTooDeep = flaw.Limit("tree has more than %d layers", MaxLayers)

func readValue(in *dagcbor.Reader) (*atp.CID, atp.OddCID) {
	other := *in
	if cid := (*atp.CID)(in.Link()); cid != nil && cid.WellFormed() {
		return cid, ""
	}
	*in = other
	alias, odd := atp.CIDOf(atp.ReadAnyLink(in))
	return &alias, odd
}

func readChild(in *dagcbor.Reader) child {
	cid := (*atp.CID)(in.LinkOrNull())
	if cid != nil && (!cid.Valid() || cid.Codec() != atp.CodecCBOR) {
		in.Fail(dagcbor.ErrType)
	}
	return child{cid: cid}
}

// A node is encoded as appendNodeHead, then appendKey and appendLinks for each entry, then appendNodeTail.

func appendNodeHead(dst []byte, entries int) []byte {
	return dagcbor.AppendHead(append(dst, "\xa2\x61e"...), dagcbor.Array, uint64(entries))
}

func appendKey(dst, last, key []byte) []byte {
	shared := atp.SharedPrefix(last, key)
	dst = dagcbor.AppendHead(append(dst, "\xa4\x61k"...), dagcbor.Bytes, uint64(len(key)-shared))
	dst = append(append(dst, key[shared:]...), "\x61p"...)
	return dagcbor.AppendHead(dst, dagcbor.Uint, uint64(shared))
}

func appendLinks(dst []byte, right, value *atp.CID, odd atp.OddCID) []byte {
	dst = dagcbor.AppendLink(append(dst, "\x61t"...), (*[36]byte)(right))
	return odd.AppendLinkOr(append(dst, "\x61v"...), value)
}

func appendNodeTail(dst []byte, left *atp.CID) []byte {
	return dagcbor.AppendLink(append(dst, "\x61l"...), (*[36]byte)(left))
}
