package feed

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// pollWait bounds one wait for an idle shard, so that a replica that has been
	// cut off is not waited on for ever.
	pollWait = time.Second
	// tailBytes is the most that a tail keeps: at 15,000 commits a second, about three seconds.
	tailBytes = 512 << 10
	// entryOverhead is what a decoded entry takes beside its row.
	entryOverhead = 300
)

// tail is the end of a shard's log: all its entries from one position to log.Head. It never changes.
type tail struct {
	after uint64
	// forked is where its timeline begins. Earlier entries may be lost, which only a consumer must not be sent.
	forked  uint64
	entries []changelog.Entry
	size    int // of their memory
	log     store.ChangeLog
}

// from returns the entries after a position, which must not be before the tail's.
func (t *tail) from(position uint64) []changelog.Entry {
	return t.entries[sort.Search(len(t.entries), func(i int) bool { return t.entries[i].At > position }):]
}

// watchedTail is a shard's tail, and the shard feeds that wait for it to grow.
type watchedTail struct {
	now       atomic.Pointer[tail]
	extending sync.Mutex
	started   sync.Once
	streamed  atomic.Pointer[streamed]
	// downloads counts the first loads that the tail has had, and changedLoad is the highest load number of its other entries.
	downloads, changedLoad atomic.Uint32

	mu sync.Mutex
	// watchers has each shard feed under each of its DIDs, or else under anyRepo.
	watchers map[string][]watcher
	// places has each shard feed's index under each of its DIDs, so that one can leave without a
	// search. All readers of the shard wait for mu, and anyone may bring thousands of DIDs.
	places map[*shardFeed][]int
	woken  []*shardFeed // only to save allocations
	// joiners wait for the next barrier. It is nil unless a goroutine makes those.
	joiners map[*shardFeed]struct{}

	// held is the pages that wait for their readers, and erasures the shard's count. followed is set once that is kept up.
	held     map[*heldPage]struct{}
	erasures uint32
	loss     uint64 // the last one that the count has been through
	followed atomic.Bool
}

const (
	anyRepo = "*"
	// noRepo is the DID of an entry that is word for a consumer. Every shard feed's list of DIDs has it.
	noRepo = ""
)

// watcher keeps what is needed to pass an entry over side by side in memory.
type watcher struct {
	filter   changelog.Filter
	consumer uint32
	nth      uint32 // of its shard feed's DIDs
	feed     *shardFeed
}

func (l *shardFeed) watchedRepos() []string {
	if len(l.req.Filter.DIDs) == 0 {
		return []string{anyRepo}
	}
	return l.req.Filter.DIDs
}

// watch adds a shard feed that is open and not away, unless that has been done.
func (w *watchedTail) watch(l *shardFeed) {
	if l.watching {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.watching = true; w.watchers == nil {
		w.watchers, w.places = map[string][]watcher{}, map[*shardFeed][]int{}
	}
	places := make([]int, len(l.watchedRepos()))
	w.places[l] = places
	for nth, did := range l.watchedRepos() {
		places[nth] = len(w.watchers[did])
		w.watchers[did] = append(w.watchers[did], watcher{l.req.Filter, l.req.Consumer.ID, uint32(nth), l})
	}
	if t := w.now.Load(); t != nil {
		l.concerned.Store(t.log.Head)
	}
}

func (w *watchedTail) forget(l *shardFeed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	dids := l.watchedRepos()
	for nth, place := range w.places[l] {
		all := w.watchers[dids[nth]]
		last := len(all) - 1
		all[place] = all[last]
		w.places[all[place].feed][all[place].nth] = place
		if all[last] = (watcher{}); last > 0 {
			w.watchers[dids[nth]] = all[:last]
		} else {
			delete(w.watchers, dids[nth])
		}
	}
	delete(w.places, l)
	delete(w.joiners, l)
}

// publish wakes the shard feeds that some of the new entries concern, or all after a gap.
func (w *watchedTail) publish(t tail, added int, gap bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ask := func(did string, entries []changelog.Entry) {
		for i, all := 0, w.watchers[did]; i < len(all); i++ {
			if watcher := &all[i]; gap || watcher.filter.Concerns(watcher.consumer, entries) {
				watcher.feed.concerned.Store(t.log.Head) // Whoever sees the tail must see this too.
				w.woken = append(w.woken, watcher.feed)
			}
		}
	}
	entries := t.entries[len(t.entries)-added:]
	if ask(anyRepo, entries); gap {
		ask(noRepo, nil)
	}
	for i := range entries {
		ask(entries[i].DID(), entries[i:i+1])
	}
	w.now.Store(&t)
	w.recall()
	for _, l := range w.woken {
		l.makeDue()
	}
	clear(w.woken)
	w.woken = w.woken[:0]
}

// follow keeps a shard's tail up to date until that fails.
func (sh *shared) follow(shard int) error {
	for w := &sh.tails[shard]; ; {
		w.awaitUnstreamed()
		more, err := sh.node.TailChanges(sh.ctx, shard, w.head(), pollWait)
		if err != nil {
			return err
		}
		sh.answers.Add(1)
		sh.take(shard, more)
	}
}

func (sh *shared) take(shard int, more changelog.Tail) {
	sh.tails[shard].noteErasures(changelog.LastLoss(&more.Log), more.Erasures)
	if err := sh.tails[shard].extend(more); err != nil {
		sh.stop(fmt.Errorf("shard %d: %w", shard, err))
	}
}

// extend adds what is new of some rows. A stream and a call may both bring them.
func (w *watchedTail) extend(more changelog.Tail) error {
	w.extending.Lock()
	defer w.extending.Unlock()
	var t tail
	if now := w.now.Load(); now != nil {
		t = *now
	}
	if more.Log.Head <= t.log.Head {
		return nil
	}
	gap := more.After > t.log.Head || more.Log.Timeline != t.log.Timeline // Its last entries may be lost.
	if gap && more.After == t.log.Head && changelog.LastLoss(&more.Log) == changelog.LastLoss(&t.log) {
		t.forked = more.After // Each new lead begins a timeline.
	} else if gap {
		t = tail{after: more.After}
	} else if t.size > tailBytes {
		older := (len(t.entries) + 1) / 2
		t.after, t.entries, t.size = t.entries[older-1].At, slices.Clone(t.entries[older:]), 0
		for i := range t.entries {
			t.size += t.entries[i].Size() + entryOverhead
		}
	}
	had := len(t.entries)
	for _, row := range more.Rows {
		if row.At <= t.log.Head {
			continue
		}
		e, err := changelog.DecodeEntry(row.At, row.Data)
		if err != nil {
			return err
		}
		e.Summarize()
		if load, downloaded := e.Load(); downloaded {
			w.downloads.Add(1)
		} else if load > w.changedLoad.Load() {
			w.changedLoad.Store(load)
		}
		t.entries, t.size = append(t.entries, e), t.size+e.Size()+entryOverhead
	}
	t.log = more.Log
	w.publish(t, len(t.entries)-had, gap)
	return nil
}
