package mst

import "github.com/larkfeed/atmirror/internal/atp"

// Visitor supplies a walk's nodes and takes its entries. The root has depth 0.
type Visitor interface {
	// Enter returns a node's block, already checked against cid, to stay valid until Leave at
	// the same depth. A nil block skips the subtree.
	Enter(cid *atp.CID, depth int) ([]byte, error)
	// Entry takes the next entry in key order. The arguments are valid during the call.
	Entry(key []byte, value *atp.CID, odd atp.OddCID) error
	// Leave says that everything under the node last entered at depth has been visited.
	Leave(depth int)
}

// Walker walks whole trees, holding one node per layer. The zero value is ready, and reuse
// saves allocation.
//
// Keys must rise strictly and every subtree holds one, so a tree that links a subtree twice
// is refused at the second link: the work cannot exceed the size of the input.
type Walker struct {
	levels [MaxLayers]struct {
		node
		keys []byte
	}
}

// Walk visits the tree under root.
func (w *Walker) Walk(root atp.CID, v Visitor) error {
	if root == EmptyRoot {
		return nil
	}
	return w.walk(&root, v, 0, anyLayer, span{})
}

func (w *Walker) walk(cid *atp.CID, v Visitor, depth, layer int, s span) error {
	block, err := v.Enter(cid, depth)
	if block == nil || err != nil {
		return err
	}
	n := &w.levels[depth]
	if n.keys, err = n.decode(block, layer, s, n.keys[:0]); err != nil {
		return err
	}
	for i := 0; ; i++ {
		if below := n.child(i).cid; below != nil {
			if err := w.walk(below, v, depth+1, n.layer-1, n.within(s, i)); err != nil {
				return err
			}
		}
		if i == len(n.entries) {
			v.Leave(depth)
			return nil
		}
		if err := v.Entry(n.entries[i].key, n.entries[i].value, n.entries[i].odd); err != nil {
			return err
		}
	}
}
