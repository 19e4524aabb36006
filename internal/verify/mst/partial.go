package mst

import (
	"bytes"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Partial edits a tree of which only some nodes are at hand. An edit needs the nodes that lead to its key
// and, if it adds or removes the key, to both neighbours. With those it can show that the tree was legal
// before the edit if it is legal after it. Reset makes it ready, and reuse saves all allocation.
//
// The root keeps its layer while edits go on, even with no entries left, because a later edit
// may need the height again. Only Root trims it.
type Partial struct {
	blocks func(*atp.CID) []byte
	root   child
	layer  int // of root

	// Storage that Reset takes back.
	nodes []*node
	used  int
	keys  []byte
	cids  []atp.CID
	block []byte
}

// Reset starts on the tree under root. blocks returns a block that has been checked against its
// CID, or nil. Blocks and the arguments of later calls must not change until the next Reset.
func (t *Partial) Reset(root atp.CID, blocks func(*atp.CID) []byte) {
	t.blocks, t.root, t.layer = blocks, child{}, anyLayer
	t.used, t.keys, t.cids = 0, t.keys[:0], t.cids[:0]
	if root != EmptyRoot {
		t.root.cid = t.keep(root)
	}
}

// Set makes key hold value, or removes it if value is nil, and returns what it held, or nil.
// After an error the tree means nothing.
func (t *Partial) Set(key []byte, value *atp.CID, odd atp.OddCID) (old *atp.CID, err error) {
	if t.layer == anyLayer && !t.root.absent() {
		if err := t.load(&t.root, anyLayer, span{}); err != nil {
			return nil, err
		}
		t.layer = t.root.node.layer
	}
	layer := Layer(key)
	if layer >= MaxLayers {
		return nil, errTooDeep
	}
	for ; t.layer < layer; t.layer++ {
		if !t.root.absent() {
			above := t.newNode(t.layer + 1)
			above.left = t.root
			t.root = child{node: above}
		}
	}
	return t.set(&t.root, t.layer, span{}, entry{key: key, value: value, odd: odd}, layer)
}

// set applies e, whose key belongs to keyLayer, under c.
func (t *Partial) set(c *child, layer int, s span, e entry, keyLayer int) (old *atp.CID, err error) {
	if c.absent() {
		c.node = t.newNode(layer)
	} else if err := t.load(c, layer, s); err != nil {
		return nil, err
	}
	n := c.node
	i, found := n.search(e.key)
	gap, gapSpan := n.child(i), n.within(s, i)
	switch {
	case keyLayer < layer:
		old, err = t.set(gap, layer-1, gapSpan, e, keyLayer)
	case found && e.value != nil:
		old, n.entries[i].value, n.entries[i].odd = n.entries[i].value, e.value, e.odd
	case found:
		old = n.entries[i].value
		*gap, err = t.join(*gap, n.entries[i].right, layer-1, gapSpan, n.within(s, i+1))
		n.entries = slices.Delete(n.entries, i, i+1)
	case e.value != nil:
		*gap, e.right, err = t.split(*gap, layer-1, gapSpan, e.key)
		n.entries = slices.Insert(n.entries, i, e)
	}
	*c = edited(n)
	return old, err
}

// split divides a subtree into the parts below and above key.
func (t *Partial) split(c child, layer int, s span, key []byte) (below, above child, err error) {
	if c.absent() {
		return c, c, nil
	}
	if err := t.load(&c, layer, s); err != nil {
		return c, c, err
	}
	low, high := c.node, t.newNode(layer)
	i, _ := low.search(key)
	gap := low.child(i)
	*gap, high.left, err = t.split(*gap, layer-1, low.within(s, i), key)
	high.entries = append(high.entries, low.entries[i:]...)
	low.entries = low.entries[:i]
	return edited(low), edited(high), err
}

// join merges two neighbouring subtrees along their seam.
func (t *Partial) join(a, b child, layer int, aSpan, bSpan span) (child, error) {
	if a.absent() {
		return b, t.checkEdge(&b, layer, bSpan, false)
	}
	if b.absent() {
		return a, t.checkEdge(&a, layer, aSpan, true)
	}
	err := t.load(&a, layer, aSpan)
	if err == nil {
		err = t.load(&b, layer, bSpan)
	}
	if err != nil {
		return a, err
	}
	low, high := a.node, b.node
	last := len(low.entries)
	seam := low.child(last)
	*seam, err = t.join(*seam, high.left, layer-1, low.within(aSpan, last), high.within(bSpan, 0))
	low.entries = append(low.entries, high.entries...)
	return edited(low), err
}

// checkEdge loads the edge of a subtree that lay beside a removed key. The new root does not
// depend on it, but nothing else shows that the key was on the right side of the subtree.
func (t *Partial) checkEdge(c *child, layer int, s span, rightEdge bool) error {
	for ; !c.absent(); layer-- {
		if err := t.load(c, layer, s); err != nil {
			return err
		}
		i := 0
		if rightEdge {
			i = len(c.node.entries)
		}
		c, s = c.node.child(i), c.node.within(s, i)
	}
	return nil
}

// Root returns the root after the edits, and ends them.
func (t *Partial) Root() (atp.CID, error) {
	for c, layer := &t.root, t.layer; !c.absent(); c, layer = &c.node.left, layer-1 {
		if layer == anyLayer { // nothing was edited
			return *c.cid, nil
		}
		if err := t.load(c, layer, span{}); err != nil {
			return atp.CID{}, err
		}
		if len(c.node.entries) > 0 {
			t.seal(c)
			return *c.cid, nil
		}
	}
	return EmptyRoot, nil
}

// seal gives an edited subtree its CIDs.
func (t *Partial) seal(c *child) {
	if c.cid != nil || c.node == nil {
		return
	}
	n := c.node
	for i := range len(n.entries) + 1 {
		t.seal(n.child(i))
	}
	t.block = appendNodeHead(t.block[:0], len(n.entries))
	var last []byte
	for _, e := range n.entries {
		t.block = appendLinks(appendKey(t.block, last, e.key), e.right.cid, e.value, e.odd)
		last = e.key
	}
	t.block = appendNodeTail(t.block, n.left.cid)
	c.cid = t.keep(atp.SumCID(atp.CodecCBOR, t.block))
}

func (t *Partial) load(c *child, layer int, s span) (err error) {
	if c.node != nil {
		return nil
	}
	block := t.blocks(c.cid)
	if block == nil {
		return flaw.Incomplete("tree node %s is missing", *c.cid)
	}
	c.node = t.newNode(layer)
	t.keys, err = c.node.decode(block, layer, s, t.keys)
	return err
}

func (t *Partial) newNode(layer int) *node {
	if t.used == len(t.nodes) {
		t.nodes = append(t.nodes, new(node))
	}
	n := t.nodes[t.used]
	t.used++
	*n = node{layer: layer, entries: n.entries[:0]}
	return n
}

func (t *Partial) keep(cid atp.CID) *atp.CID {
	t.cids = append(t.cids, cid)
	return &t.cids[len(t.cids)-1]
}

// edited returns the subtree that n has become, which is none if nothing is left in it.
func edited(n *node) child {
	if len(n.entries) == 0 && n.left.absent() {
		return child{}
	}
	return child{node: n}
}

func (n *node) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(n.entries, key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
}
