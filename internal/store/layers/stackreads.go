package layers

import (
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// knownRows lets a leader read a private key for a commit with no seek, or one in the layer that has it.
// Opening the list of layers and finding the newest bundle cost more than the commit's signature.
type knownRows struct {
	mu      sync.Mutex
	head    layerHead
	private map[string][]byte // the open layer's; nil for a deletion
	closed  []Layer           // as the store has shown them with head, or else nil; merges may have replaced some since
}

func (n *knownRows) put(r kv.Row) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.private[string(r.Key)] = r.CopyValue()
}

func (n *knownRows) setHead(head layerHead) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if head.open != n.head.open {
		n.private = map[string][]byte{}
	}
	n.head, n.closed = head, nil
}

// Learn lets Private use the list that r has read, if that has all the layers so far. It may be called at any time.
func (s *Stack) Learn(r *AppRows) {
	n := &s.known
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.list.layerHead == n.head {
		n.closed = append([]Layer{}, r.list.closed...)
		for i := range n.closed {
			n.closed[i].loaded = nil // Their cache bounds the summaries' memory.
		}
	}
}

// Private returns the value of a row's key as of the stack's last write. It reports false
// if it is no private key, or the store must be asked. It may be called at any time.
func (s *Stack) Private(v store.View, k []byte) (value []byte, known bool) {
	n := &s.known
	n.mu.Lock()
	value, found := n.private[string(k)]
	closed := n.closed
	n.mu.Unlock()
	if found || closed == nil || appKind(k) != kindPrivate {
		return slices.Clone(value), found
	}
	r, one := AppRows{view: v}, make([]Layer, 1)
	for i := len(closed) - 1; i >= 0 && !found && r.err == nil; i-- {
		one[0] = closed[i]
		if l := &one[0]; r.mayHold(l, repoOf(k)) && (!l.inBlocks() || r.summary(l).mayHave(k)) {
			if value, found = r.newest(one, k); !found && !r.isStillStored(l) {
				r.fail(errInputsGone)
			}
		}
	}
	return value, r.Close() == nil
}

// isStillStored follows a search of the layer. A merge deletes all of one at once.
func (r *AppRows) isStillStored(l *Layer) bool {
	return r.it != nil && r.it.Valid() || r.bounded(l.prefix(nil, r.view.Shard)).First()
}
