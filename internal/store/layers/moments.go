package layers

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// momentLasts bounds how long a snapshot is handed out, since it keeps deleted rows on the disk. No answer depends on it.
	momentLasts = 100 * time.Millisecond
	// mostUnread is how many writes, and counters in them, are noted for a read that may come. Then all is forgotten instead.
	mostUnread = 1 << 17
)

// Moments lets a node's readers share a snapshot of all its shards, and what they have learnt from earlier ones: each
// shard's apps and list of layers, and the totals of counters (totals.go).
//
// It is told of each write before it begins and after it has ended, and never makes one wait. A new moment forgets
// what was touched by any write that may lie between its snapshot and the one before. So a write that is under
// way during a snapshot counts against both that moment and the next.
type Moments struct {
	db     *pebble.DB
	index  *Index
	totals *totals

	taking  sync.Mutex
	current *Moment // the last, which may have been released
	held    bool
	serving []uint64 // by shard, which of all starts was its last, or 0 if it has stopped. It is replaced, never changed.
	starts  uint64

	mu        sync.Mutex
	attentive bool      // someone has read lately, so writes are noted
	running   []*effect // begun and not ended
	ended     []*effect // since the last snapshot
	unread    int
}

// NewMoments returns those of a store and its index, which may be nil. Their totals take about so many bytes at most.
func NewMoments(db *pebble.DB, index *Index, totalsBytes int64) *Moments {
	return &Moments{db: db, index: index, totals: newTotals(totalsBytes), current: new(Moment)}
}

// Moment is a snapshot that readers share. Use it as a View's Reader, and call Release and never Close.
type Moment struct {
	*pebble.Snapshot
	of       *Moments
	edition  *edition
	number   uint64
	users    atomic.Int32
	expiry   *time.Timer
	serving  []uint64   // as Moments had it
	outlines []*outline // by shard
}

// outlineOf is what every read of a shard's app rows begins with. Whoever needs a part first fills it in.
type outline struct {
	list atomic.Pointer[layerList]
	apps atomic.Pointer[[]store.App]
	open atomic.Pointer[bundles]
	// brief is [Recall]'s.
	brief atomic.Value
}

// after returns what is left of the outline after a write.
func (o *outline) after(t *effect) *outline {
	left := new(outline)
	if !t.outline && !t.open {
		left.open.Store(o.open.Load())
	}
	if !t.outline {
		left.list.Store(o.list.Load())
		left.apps.Store(o.apps.Load())
	}
	return left
}

// Writing must precede each write to a shard that is serving, and done must follow it. A nil batch
// stands for writes that rearrange layers and change no counter.
func (ms *Moments) Writing(shard uint16, batch []byte) (done func()) {
	ms.mu.Lock()
	attentive := ms.attentive
	ms.mu.Unlock()
	t := &effect{shard: store.Shard(shard), outline: !attentive || batch == nil, everything: !attentive}
	if attentive && batch != nil {
		t.read(batch)
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	ms.running = append(ms.running, t)
	return func() {
		ms.mu.Lock()
		defer ms.mu.Unlock()
		ms.running = slices.DeleteFunc(ms.running, func(other *effect) bool { return other == t })
		if ms.unread += 1 + len(t.counters); ms.attentive && ms.unread < mostUnread {
			ms.ended = append(ms.ended, t)
		} else {
			ms.attentive, ms.ended = false, nil
		}
	}
}

// Serving says whether a shard's keys are whole from now on. While they are not, they may change untold.
func (ms *Moments) Serving(shard uint16, serving bool) {
	ms.taking.Lock()
	defer ms.taking.Unlock()
	if was := int(shard) < len(ms.serving) && ms.serving[shard] != 0; was == serving {
		return
	}
	all := make([]uint64, max(len(ms.serving), int(shard)+1))
	copy(all, ms.serving)
	if all[shard] = 0; serving {
		ms.starts++
		all[shard] = ms.starts
	}
	ms.serving = all
	ms.letGoLocked()
}

func (ms *Moments) letGoLocked() {
	if ms.held {
		ms.current.expiry.Stop()
		ms.current.Release()
	}
	ms.held = false
}

// Take returns a moment that shows every write that had ended before the call, or nil if no shard is serving.
func (ms *Moments) Take() *Moment {
	ms.taking.Lock()
	defer ms.taking.Unlock()
	if !slices.ContainsFunc(ms.serving, func(start uint64) bool { return start != 0 }) {
		return nil // The store may have been closed.
	}
	ms.mu.Lock()
	ended, attentive := ms.ended, ms.attentive
	ms.ended, ms.unread, ms.attentive = nil, 0, true
	ms.mu.Unlock()
	if !ms.held || !attentive || len(ended) > 0 {
		ms.renewLocked(ended, !attentive)
	}
	ms.current.users.Add(1)
	return ms.current
}

func (ms *Moments) renewLocked(effects []*effect, afresh bool) {
	last := ms.current
	m := &Moment{of: ms, number: last.number + 1, serving: ms.serving, outlines: make([]*outline, len(ms.serving))}
	m.Snapshot, m.edition = ms.index.snapshot(ms.db)
	ms.mu.Lock()
	effects, afresh = append(append(effects, ms.ended...), ms.running...), afresh || !ms.attentive
	ms.mu.Unlock()

	for s, since := range m.serving {
		if !afresh && s < len(last.serving) && last.serving[s] == since {
			m.outlines[s] = last.outlines[s]
		} else if since != 0 {
			m.outlines[s], effects = new(outline), append(effects, &effect{shard: store.Shard(s), everything: true})
		}
	}
	for _, t := range effects {
		if m.Shows(t.shard) {
			m.outlines[t.shard] = m.outlines[t.shard].after(t)
		}
	}
	ms.totals.advance(m.number, effects, afresh)

	ms.letGoLocked()
	m.users.Store(1)
	ms.current, ms.held = m, true
	m.expiry = time.AfterFunc(momentLasts, func() {
		ms.taking.Lock()
		defer ms.taking.Unlock()
		if ms.current == m {
			ms.letGoLocked()
		}
	})
}

// Release ends the caller's use. It accepts nil.
func (m *Moment) Release() {
	if m != nil && m.users.Add(-1) == 0 {
		must(m.Close())
		m.edition.release()
	}
}

// Shows reports whether the shard's keys are whole in the moment, which may be nil.
func (m *Moment) Shows(s store.Shard) bool {
	return m != nil && int(s) < len(m.outlines) && m.outlines[s] != nil
}

// outlineOf returns one that is shared if v reads a Moment, and else nil.
func outlineOf(v store.View) *outline {
	if m, _ := v.Reader.(*Moment); m.Shows(v.Shard) {
		return m.outlines[v.Shard]
	}
	return nil
}

// editionOf returns the index's if v reads a Moment, and else nil.
func editionOf(v store.View) *edition {
	if m, _ := v.Reader.(*Moment); m != nil {
		return m.edition
	}
	return nil
}

// SharedApps is Apps for a caller that changes nothing in them.
func SharedApps(v store.View) ([]store.App, error) {
	o := outlineOf(v)
	if o == nil {
		return v.Apps()
	} else if apps := o.apps.Load(); apps != nil {
		return *apps, nil
	}
	apps, err := v.Apps()
	if err == nil {
		o.apps.Store(&apps)
	}
	return apps, err
}

// Recall is read, unless another reader of a Moment has done that since the shard was last written. It has room for one kind of read.
func Recall[T any](v store.View, read func(store.View) (T, error)) (T, error) {
	o := outlineOf(v)
	if o == nil {
		return read(v)
	} else if known, ok := o.brief.Load().(T); ok {
		return known, nil
	}
	found, err := read(v)
	if err == nil {
		o.brief.Store(found)
	}
	return found, err
}

// recallList is readList, unless another reader has done that since the list last changed.
func (r *AppRows) recallList() error {
	o := outlineOf(r.view)
	if o == nil {
		return r.readList()
	}
	list := o.list.Load()
	if list == nil {
		if err := r.readList(); err != nil {
			return err
		}
		loadSummaries(r.view, r.list.closed[editionOf(r.view).covered(r.view.Shard, r.list.cover):])
		list = new(r.list)
		o.list.Store(list)
	}
	r.list = *list
	return nil
}

// loadSummaries stops when their cache is full, or at a failure, which is for the read that needs that layer to meet.
func loadSummaries(v store.View, layers []Layer) {
	r := &AppRows{view: v}
	defer r.Close()
	for i := range layers {
		if l := &layers[i]; l.inBlocks() && r.err == nil && summaries.hasRoom() {
			if loaded := r.loadSummary(l); r.err == nil {
				l.loaded = loaded
			}
		}
	}
}

// recallOpen is readBundles for the open layer, unless another reader has done that since it last grew.
func (r *AppRows) recallOpen(l layerID) (bundles, bool) {
	o := outlineOf(r.view)
	if o == nil {
		return r.readBundles(l)
	} else if known := o.open.Load(); known != nil {
		return *known, true
	}
	found, ok := r.readBundles(l)
	if ok && r.err == nil {
		o.open.Store(&found)
	}
	return found, ok
}

func (c *summaryCache) hasRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.room > 4<<20
}
