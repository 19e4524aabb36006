package tap

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
)

// Even one late event for each repo can fill a window. Then whole repos are deferred: all their events are shed, and only
// a hash of the DID stays. Half a window of late events goes on being sent. Once the app has acked half of those, or else
// after an hour, the shard is read again, and the deferred repos' events come from its saved position on.

const (
	deferFor = time.Hour
	// hashBits bounds a shard's set at about 2 bytes a repo. With 10,000 in it, one other repo in 27,000 is deferred by mistake.
	hashBits = 28
)

// deferredRepos is such a set. The nil one is empty.
type deferredRepos struct {
	seed   maphash.Seed // differs each time, and so do the mistakes
	hashes roaring.Bitmap
	since  time.Time
}

func (d *deferredRepos) hash(did string) uint32 {
	return uint32(maphash.String(d.seed, did) >> (64 - hashBits))
}

func (d *deferredRepos) has(did string) bool { return d != nil && d.hashes.Contains(d.hash(did)) }

// deferLocked defers the newest of some repos, until the window is half empty.
func (q *queue) deferLocked(w *window, late map[string]*run) {
	sizes := map[string]int{}
	for _, r := range w.runs {
		if late[r.did] != nil && r.state != done && r.state != undecided {
			sizes[r.did] += r.size
		}
	}
	chosen, left := map[string]bool{}, w.held
	for _, r := range slices.Backward(w.runs) {
		if left > q.windowBytes/2 && r == late[r.did] && len(chosen) < len(late)-1 {
			chosen[r.did], left = true, left-sizes[r.did]
		}
	}
	for _, r := range w.runs {
		if chosen[r.did] && r.state != done && r.state != undecided {
			q.dropLocked(r)
		}
	}
	for did := range chosen {
		if w.deferred == nil {
			w.deferred = &deferredRepos{seed: maphash.MakeSeed(), since: q.now()}
		}
		w.deferred.hashes.Add(w.deferred.hash(did))
		delete(q.repoQueues, did)
	}
	w.lateAtDeferral = w.lateBytes()
}

func (w *window) lateBytes() (n int) {
	for _, r := range w.runs {
		if r.late && r.state != done {
			n += r.size
		}
	}
	return n
}

// deferredDueLocked reports whether a window's deferred repos are to be tried again.
func (q *queue) deferredDueLocked(w *window) bool {
	if w.deferred == nil {
		return false
	} else if w.repeating { // The other repos must have their turn between two tries.
		w.deferred.since = q.now()
	}
	return w.lateBytes() <= w.lateAtDeferral/2 || q.now().Sub(w.deferred.since) >= deferFor
}
