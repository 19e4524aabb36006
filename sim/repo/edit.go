package repo

import (
	"slices"
	"sync/atomic"

	"github.com/larkfeed/atmirror/sim/wire"
)

// Op changes one record. Rev and Prev are the revisions that wrote its new and old contents:
// Rev is zero for a delete, and Prev for a create.
type Op struct {
	Key       Key
	Rev, Prev wire.TID
}

// Delta is what a commit carries and leaves behind. Its memory is reused by the next Apply that gets it.
type Delta struct {
	Records []byte // the new records, as CAR blocks
	Nodes   []byte // the new nodes, and those that lead to each key and its neighbours, as CAR blocks

	replaced, written []wire.CID
	buf               []byte
}

// AppendSuperseded appends the blocks that the old tree had and the new one lacks.
func (d *Delta) AppendSuperseded(cids []wire.CID) []wire.CID {
	kept := make(map[wire.CID]bool, len(d.written))
	for _, cid := range d.written {
		kept[cid] = true
	}
	for _, cid := range d.replaced {
		if !kept[cid] {
			cids = append(cids, cid)
		}
	}
	return cids
}

// Apply returns the tree after ops, which are sorted by key and delete only records that exist.
// It fills in each op's Prev, and the delta.
func (t Tree) Apply(rev wire.TID, ops []Op, d *Delta) Tree {
	t = t.Edit(rev, ops, d)
	e := editor{base: t.base, delta: d, manyOps: len(ops) > 1}
	e.prove(t.root, ops)
	return t
}

// Seal hashes the nodes that Edit has changed.
func (t Tree) Seal() { seal(t.root, make([]byte, 0, 1024)) }

func seal(n *node, buf []byte) {
	if n != nil && n.cid.IsZero() {
		for i := range len(n.entries) + 1 {
			seal(*n.child(i), buf)
		}
		n.cid = wire.Sum(n.encode(buf))
	}
}

// Edit is Apply without the nodes' hashes, which are most of its work. Until Seal, the
// tree is good only for Pick and Edit.
func (t Tree) Edit(rev wire.TID, ops []Op, d *Delta) Tree {
	d.Records, d.Nodes, d.replaced, d.written = d.Records[:0], d.Nodes[:0], d.replaced[:0], d.written[:0]
	if t.owner == 0 {
		t.owner = owners.Add(1)
	}
	e := editor{base: t.base, rev: rev, owner: t.owner, delta: d}
	for i := range ops {
		op := &ops[i]
		if op.Rev == 0 {
			t.root = e.remove(t.root, op)
			t.len--
			for t.root != nil && len(t.root.entries) == 0 {
				if t.root = t.root.left; t.root != nil {
					t.root = e.own(t.root, 0)
				}
			}
			if t.root == nil {
				t.root = e.own(nil, 0)
			}
			continue
		}
		d.buf = t.base.Record(d.buf, op.Key, op.Rev).Bytes
		added := entry{key: op.Key, rev: op.Rev, cid: wire.Sum(d.buf)}
		d.Records = wire.AppendCARBlock(d.Records, &added.cid, d.buf)
		layer := op.Key.layer()
		if t.len == 0 {
			t.root = e.own(t.root, 0)
			t.root.layer = layer
		}
		for t.root.layer < layer {
			t.root = &node{left: t.root, layer: t.root.layer + 1, rev: rev, owner: t.owner}
		}
		if t.root = e.put(t.root, t.root.layer, added, layer, op); op.Prev == 0 {
			t.len++
		}
	}
	return t
}

var owners atomic.Uint32

type editor struct {
	owner   uint32
	base    Base
	rev     wire.TID
	delta   *Delta
	manyOps bool
}

// own returns a version of n that this edit may change. For a nil n that is an empty node of the layer.
func (e *editor) own(n *node, layer int32) *node {
	switch {
	case n == nil:
		return &node{layer: layer, rev: e.rev, owner: e.owner}
	case n.cid.IsZero():
		n.rev = e.rev
		return n
	}
	e.delta.replaced = append(e.delta.replaced, n.cid)
	if n.owner == e.owner {
		n.cid, n.rev = wire.CID{}, e.rev
		return n
	}
	n = e.base.open(n)
	return &node{left: n.left, entries: slices.Clone(n.entries), layer: n.layer, rev: e.rev, owner: e.owner}
}

func (e *editor) put(n *node, layer int32, added entry, addedLayer int32, op *Op) *node {
	n = e.own(n, layer)
	switch i, found := n.search(added.key); {
	case found:
		e.retire(&n.entries[i], op)
		added.right = n.entries[i].right
		n.entries[i] = added
	case layer == addedLayer:
		*n.child(i), added.right = e.split(*n.child(i), added.key)
		n.entries = slices.Concat(n.entries[:i], []entry{added}, n.entries[i:])
	default:
		*n.child(i) = e.put(*n.child(i), layer-1, added, addedLayer, op)
	}
	return n
}

func (e *editor) retire(old *entry, op *Op) {
	op.Prev = old.rev
	e.delta.replaced = append(e.delta.replaced, old.cid)
}

func (e *editor) split(n *node, key Key) (below, above *node) {
	if n == nil {
		return nil, nil
	}
	below = e.own(n, 0)
	i, _ := below.search(key)
	above = &node{entries: slices.Clone(below.entries[i:]), layer: n.layer, rev: e.rev, owner: e.owner}
	below.entries = slices.Delete(below.entries, i, len(below.entries))
	*below.child(i), above.left = e.split(*below.child(i), key)
	return below.orNil(), above.orNil()
}

func (n *node) orNil() *node {
	if len(n.entries) == 0 && n.left == nil {
		return nil
	}
	return n
}

func (e *editor) remove(n *node, op *Op) *node {
	n = e.own(n, 0)
	if i, found := n.search(op.Key); found {
		e.retire(&n.entries[i], op)
		*n.child(i) = e.join(*n.child(i), n.entries[i].right)
		n.entries = slices.Delete(n.entries, i, i+1)
	} else {
		*n.child(i) = e.remove(*n.child(i), op)
	}
	return n.orNil()
}

func (e *editor) join(below, above *node) *node {
	switch {
	case below == nil:
		return above
	case above == nil:
		return below
	}
	below, above = e.own(below, 0), e.own(above, 0)
	seam := below.child(len(below.entries))
	*seam = e.join(*seam, above.left)
	below.entries = slices.Concat(below.entries, above.entries)
	return below
}

// prove hashes the changed nodes, and writes them and those that touch an op's key to the delta.
// A key that is in a node counts as touching the subtrees on both sides of it.
func (e *editor) prove(n *node, ops []Op) {
	n = e.base.open(n)
	for i := range len(n.entries) + 1 {
		for i > 0 && len(ops) > 0 && ops[0].Key < n.entries[i-1].key {
			ops = ops[1:]
		}
		near := 0
		for near < len(ops) && (i == len(n.entries) || ops[near].Key <= n.entries[i].key) {
			near++
		}
		// One op changes only nodes that touch its key. Not looking at the others saves a cache miss each.
		if child := *n.child(i); child != nil && (near > 0 || e.manyOps && child.cid.IsZero()) {
			e.prove(child, ops[:near])
		}
	}
	d := e.delta
	d.buf = n.encode(d.buf[:0])
	if n.cid.IsZero() {
		n.cid = wire.Sum(d.buf)
	}
	d.written = append(d.written, n.cid)
	d.Nodes = wire.AppendCARBlock(d.Nodes, &n.cid, d.buf)
}
