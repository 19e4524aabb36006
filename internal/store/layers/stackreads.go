package layers

import (
	"maps"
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
	closed  []Layer           // as the store has shown them, or else nil; merges may have replaced some since
	// Every layer after the first listed is one repo's stage, which no other repo reads. lacks has each such repo's last.
	listed uint64
	lacks  map[uint32]uint64
	// bundled has those of closed that earlier leads left unsorted, once they have been read.
	bundled map[layerID]bundles
	// recent has the present values of keys that were lately written or sought, and recentRepos at least their repos.
	recent      *store.RowCache
	recentRepos roaring.Bitmap
}

// recentBytes is one shard's, and holds 30,000 small keys or more. It keeps no value over recentValueBytes.
const recentBytes, recentValueBytes = 4 << 20, 256

// keptSummaryBytes of a shard's newest summaries are kept at hand. The others come from their cache, which all cores share.
const keptSummaryBytes = 1 << 20

// mostLacking stages may follow the list before it is given up.
const mostLacking = 1024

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

// setHead follows each change of the list. repo is 0 unless that only adds a stage of the repo.
func (n *knownRows) setHead(head layerHead, repo uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if head.open != n.head.open {
		n.private = map[string][]byte{}
	}
	if repo != 0 && len(n.lacks) < mostLacking {
		n.lacks[repo] = head.published
	} else {
		n.closed, n.listed, n.lacks, n.bundled = nil, head.published, map[uint32]uint64{}, map[layerID]bundles{}
	}
	if n.head = head; n.recent != nil {
		n.recent.Expire()
	}
}

// Learn lets Private use the list that r has read, if that has all the shared layers so far. It may be called at any time.
func (s *Stack) Learn(r *AppRows) {
	n := &s.known
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.list.open == n.head.open && r.list.published >= n.listed {
		n.closed, n.listed = append([]Layer{}, r.list.closed...), r.list.published
		maps.DeleteFunc(n.lacks, func(_ uint32, last uint64) bool { return last <= n.listed })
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
	if appKind(k) != kindPrivate {
		return nil, false
	}
	n, name, repo := &s.known, string(k), repoOf(k)
	n.mu.Lock()
	value, found := n.recallLocked(name)
	closed, head, lacks := n.closed, n.head, n.lacks[repo] != 0
	n.mu.Unlock()
	if found || closed == nil || lacks {
		return value, found
	}
	r, one, sought := AppRows{view: v}, make([]Layer, 1), false
	for i := len(closed) - 1; i >= 0 && !found && r.err == nil; i-- {
		if closed[i].repo != 0 && closed[i].repo != repo {
			continue
		}
		one[0] = closed[i]
		l := &one[0]
		if b := n.bundlesOf(&r, l.layerID); b.index != nil {
			b.find([][]byte{k}, func(_ int, row kv.Row) { value, found = row.CopyValue(), true })
		} else if (!l.inBlocks() || r.summary(l).mayHave(k)) && r.mayHold(l, repo) {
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

// bundlesOf has no index unless the closed layer is in bundles, and was found. Such a layer has no filter, and
// each move of a lead leaves one. Until it was merged, every read of a new key would seek its newest bundle.
func (n *knownRows) bundlesOf(r *AppRows, l layerID) bundles {
	if l.tag != kv.TagOpened {
		return bundles{}
	}
	n.mu.Lock()
	b, known := n.bundled[l]
	n.mu.Unlock()
	if !known {
		b, _ = r.readBundles(l)
		n.mu.Lock()
		n.bundled[l] = b
		n.mu.Unlock()
	}
	return b
}

// isStillStored follows a search of the layer. A merge deletes all of one at once.
func (r *AppRows) isStillStored(l *Layer) bool {
	return r.it != nil && r.it.Valid() || r.bounded(l.prefix(nil, r.view.Shard)).First()
}
