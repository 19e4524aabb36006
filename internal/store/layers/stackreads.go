package layers

import (
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/larkfeed/atmirror/internal/memory"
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
	// recent has the present values of keys that were lately written or sought, and recentRepos at least their repos.
	recent      *store.RowCache
	recentRepos roaring.Bitmap
}

// recentBytes is one shard's, and holds 30,000 small keys or more. It keeps no value over recentValueBytes.
const recentBytes, recentValueBytes = 4 << 20, 256

// keptSummaryBytes of a shard's newest summaries are kept at hand. The others come from their cache, which all cores share.
const keptSummaryBytes = 1 << 20

// What starts a row in recent.
const recentUnknown, recentAbsent, recentPresent = 0, 1, 2

func (n *knownRows) put(r kv.Row) {
	n.mu.Lock()
	defer n.mu.Unlock()
	k, value := string(r.Key), r.CopyValue()
	n.private[k] = value
	n.rememberLocked(k, repoOf(r.Key), value)
}

func (n *knownRows) rememberLocked(k string, repo uint32, value []byte) {
	row := make([]byte, 0, 1+recentValueBytes)
	switch {
	case value == nil:
		row = append(row, recentAbsent)
	case len(value) <= recentValueBytes:
		row = append(append(row, recentPresent), value...)
	default:
		row = append(row, recentUnknown)
	}
	if n.recent == nil {
		n.recent = store.NewRowCache(memory.Share(recentBytes, 2048))
	}
	n.recent.Put(k, row)
	n.recentRepos.Add(repo)
}

func (n *knownRows) recallLocked(k string) (value []byte, known bool) {
	if value, known = n.private[k]; known || n.recent == nil {
		return slices.Clone(value), known
	}
	n.recent.Find(k, func(row []byte) {
		if known = row[0] != recentUnknown; row[0] == recentPresent {
			value = slices.Clone(row[1:])
		}
	})
	return value, known
}

// staged follows the publication of a repo's stage, whose keys the stack does not see. As a rule that is a first load.
func (n *knownRows) staged(repo uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if repo == 0 || n.recentRepos.Contains(repo) {
		n.recent = nil
		n.recentRepos.Clear()
	}
}

func (n *knownRows) setHead(head layerHead) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if head.open != n.head.open {
		n.private = map[string][]byte{}
	}
	if n.head, n.closed = head, nil; n.recent != nil {
		n.recent.Expire()
	}
}

// Learn lets Private use the list that r has read, if that has all the layers so far. It may be called at any time.
func (s *Stack) Learn(r *AppRows) {
	n := &s.known
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.list.layerHead == n.head {
		n.closed = append([]Layer{}, r.list.closed...)
		room := int64(keptSummaryBytes)
		for i := range slices.Backward(n.closed) {
			l := &n.closed[i]
			if l.loaded, _ = summaries.get(l.summary); l.loaded == nil {
				continue
			} else if room -= l.loaded.size(); room < 0 {
				l.loaded = nil
			}
		}
	}
}

// Private returns the value of a row's key as of the stack's last write. It reports false
// if it is no private key, or the store must be asked. It may be called at any time.
func (s *Stack) Private(v store.View, k []byte) (value []byte, known bool) {
	n, name := &s.known, string(k)
	n.mu.Lock()
	value, found := n.recallLocked(name)
	closed, head := n.closed, n.head
	n.mu.Unlock()
	if found || closed == nil || appKind(k) != kindPrivate {
		return value, found
	}
	r, one, repo, sought := AppRows{view: v}, make([]Layer, 1), repoOf(k), false
	for i := len(closed) - 1; i >= 0 && !found && r.err == nil; i-- {
		one[0] = closed[i]
		if l := &one[0]; (l.repo == 0 || l.repo == repo) && (!l.inBlocks() || r.summary(l).mayHave(k)) && r.mayHold(l, repo) {
			sought = true
			if value, found = r.newest(one, k); !found && !r.isStillStored(l) {
				r.fail(errInputsGone)
			}
		}
	}
	if known = r.Close() == nil; known && sought {
		n.mu.Lock()
		defer n.mu.Unlock()
		if _, written := n.private[name]; !written && n.head == head {
			n.rememberLocked(name, repo, value)
		}
	}
	return value, known
}

// isStillStored follows a search of the layer. A merge deletes all of one at once.
func (r *AppRows) isStillStored(l *Layer) bool {
	return r.it != nil && r.it.Valid() || r.bounded(l.prefix(nil, r.view.Shard)).First()
}
