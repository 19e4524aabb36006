package repo

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/sim/wire"
)

// Block is one block of an export.
type Block struct {
	CAR    []byte // as it stands in a CAR file; valid until the iteration moves on
	Record bool
}

// CID returns the block's CID.
func (b Block) CID() wire.CID {
	_, n := binary.Uvarint(b.CAR)
	return wire.CID(b.CAR[n+4:])
}

// textOrder returns a number that sorts as the CID's text does, in which digits come before letters.
func (b Block) textOrder() uint64 {
	cid := b.CID()
	hash := binary.BigEndian.Uint64(cid[:])
	order := hash >> 61 // the first character holds three bits of the hash, and is always a letter
	for shift := 56; shift > 0; shift -= 5 {
		order = order<<5 | (hash>>shift+6)&31
	}
	return order
}

// Export lists a repo's blocks in the order of the reference PDS: by the revision that stored them,
// newest first, then by CID text descending.
//
// No node is older than its children, so a walk that always takes the newest block in sight gives that
// order with no sorting of the whole, and holds only a few hundred small subtrees of even a huge repo.
type Export struct {
	base  Base
	root  wire.CID
	queue queue
}

// Export starts an export of a snapshot of the tree.
func (t *Tree) Export() *Export {
	t.Snapshot()
	return &Export{base: t.base, root: t.Root(), queue: queue{{rev: t.root.rev, node: t.root}}}
}

// Export starts an export of the base. It takes half the time of Tree and its Export, but holds the whole file.
func (b Base) Export() *Export {
	blocks := newRun(b.len)
	root := b.builder(0, b.len, blocks).root()
	return &Export{base: b, root: root.cid, queue: queue{blocks.sorted()}}
}

// Root returns the CID of the tree.
func (e *Export) Root() wire.CID { return e.root }

// Blocks iterates, once, over the commit and the blocks that were stored after since.
func (e *Export) Blocks(commit []byte, rev, since wire.TID) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		blocks, cid := newRun(0), wire.Sum(commit)
		blocks.add(rev, false, &cid, commit)
		heap.Push(&e.queue, blocks.sorted())
		var w walk
		for len(e.queue) > 0 && e.queue[0].rev > since {
			for rev := e.queue[0].rev; len(e.queue) > 0 && e.queue[0].rev == rev; {
				e.take(&w)
			}
			if len(w.group) > 1 {
				slices.SortFunc(w.group, func(a, b Block) int { return cmp.Compare(b.textOrder(), a.textOrder()) })
			}
			for _, block := range w.group {
				if !yield(block) {
					return
				}
			}
			for _, r := range w.spent {
				r.car, r.blocks = r.car[:0], r.blocks[:0]
				runs[r.class].Put(r)
			}
			w.group, w.spent, w.car = w.group[:0], w.spent[:0], w.car[:0]
		}
	}
}

// walk holds the blocks of one revision.
type walk struct {
	group    []Block
	spent    []*run // can be reused once the group is sent
	car, buf []byte
}

func (w *walk) add(cid *wire.CID, record bool) {
	from := len(w.car)
	w.car = wire.AppendCARBlock(w.car, cid, w.buf)
	w.group = append(w.group, Block{CAR: w.car[from:], Record: record})
}

// take moves the newest item of the queue on by a step.
func (e *Export) take(w *walk) {
	switch top := e.queue[0]; {
	case top.run != nil:
		r := top.run
		last := r.blocks[len(r.blocks)-1]
		w.group = append(w.group, Block{CAR: r.car[last.from:last.to], Record: last.record})
		if r.blocks = r.blocks[:len(r.blocks)-1]; len(r.blocks) == 0 {
			w.spent = append(w.spent, r)
			heap.Pop(&e.queue)
			return
		}
		top.rev = r.blocks[len(r.blocks)-1].rev
		heap.Fix(&e.queue, 0)
	case top.entry != nil:
		heap.Pop(&e.queue)
		w.buf = e.base.Record(w.buf, top.entry.key, top.entry.rev).Bytes
		w.add(&top.entry.cid, true)
	case top.node.stub():
		lo, hi := int(top.node.lo), int(top.node.hi)
		blocks := newRun(hi - lo)
		e.base.builder(lo, hi, blocks).build(lo, hi, top.node.layer)
		e.queue[0] = blocks.sorted()
	default:
		heap.Pop(&e.queue)
		n := top.node
		w.buf = n.encode(w.buf[:0])
		w.add(&n.cid, false)
		for i := range len(n.entries) + 1 {
			if child := *n.child(i); child != nil {
				heap.Push(&e.queue, &item{rev: child.rev, node: child})
			}
			if i > 0 {
				heap.Push(&e.queue, &item{rev: n.entries[i-1].rev, entry: &n.entries[i-1]})
			}
		}
	}
}

// A run is the encoded blocks of a subtree.
type run struct {
	car    []byte
	blocks []span
	class  int // its pool
}

type span struct {
	rev      wire.TID
	from, to uint32
	record   bool
}

// runs has a pool for each doubling of size. In a single one, every small export would come to hold a huge buffer.
var runs [32]sync.Pool

// usualBytes is a little more than a record and its share of the tree take in an export.
const usualBytes = 420

func newRun(records int) *run {
	class := bits.Len(uint(records))
	if r, ok := runs[class].Get().(*run); ok {
		return r
	}
	return &run{class: class, car: make([]byte, 0, usualBytes<<class)}
}

func (r *run) add(rev wire.TID, record bool, cid *wire.CID, block []byte) {
	from := len(r.car)
	r.car = wire.AppendCARBlock(r.car, cid, block)
	r.blocks = append(r.blocks, span{rev: rev, from: uint32(from), to: uint32(len(r.car)), record: record})
}

// sorted puts the newest block last, and returns the run as an item.
func (r *run) sorted() *item {
	slices.SortFunc(r.blocks, func(a, b span) int { return cmp.Compare(a.rev, b.rev) })
	return &item{rev: r.blocks[len(r.blocks)-1].rev, run: r}
}

// An item is a node, a record or a run, whose newest block has the revision rev.
type item struct {
	rev   wire.TID
	node  *node
	entry *entry
	run   *run
}

type queue []*item

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].rev > q[j].rev }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(x any)        { *q = append(*q, x.(*item)) }

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
