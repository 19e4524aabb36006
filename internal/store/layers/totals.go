package layers

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

const (
	// A total that is older than the last keptBulk large writes is read anew, which costs no more than to look at them all.
	keptBulk = 1024
	// mostBulkFilter is the largest filter of a stage that is kept for that.
	mostBulkFilter = 32 << 10
	// totalBytes is what a total takes beside its name and lists.
	totalBytes = 200
	// slotBytes is the part of that which a map keeps when the total leaves it. listBytes is the same for a list of apps.
	slotBytes, listBytes = 40, 96
)

// totals keeps, by name, the shards' shares of the counters that have lately been read. A counter lies in the shards of
// those who add to it, so without this each read looks in every layer of every shard. A write only marks the one share
// that it changes, and the next reader reads that again. So the totals are exact, and cost a commit no read.
//
// Totals go into the young generation as they are used. When that is full, the old one is dropped.
type totals struct {
	most int64

	mu         sync.Mutex
	number     uint64 // of the latest moment
	young, old *generation
	bulk       []*bulkWrite // oldest first; only appended to and cut
	bulkFrom   uint64       // all that came after this moment are there
}

// generation is charged for all that its totals keep in memory.
type generation struct {
	totals map[uint64]*total
	bytes  int64
	// Most totals have one of a few lists of apps, so each is kept once.
	lists map[string][]uint32
	last  []uint32
}

func newGeneration() *generation {
	return &generation{totals: map[uint64]*total{}, lists: map[string][]uint32{}}
}

func (g *generation) share(apps []uint32) []uint32 {
	if len(apps) == 0 {
		return nil
	} else if !slices.Equal(apps, g.last) {
		key := unsafe.Slice((*byte)(unsafe.Pointer(&apps[0])), 4*len(apps))
		if g.last = g.lists[string(key)]; g.last == nil {
			g.last = slices.Clone(apps)
			g.lists[unsafe.String((*byte)(unsafe.Pointer(&g.last[0])), len(key))] = g.last
			g.bytes += listBytes + 4*int64(cap(g.last))
		}
	}
	return g.last
}

type total struct {
	name    string
	in      *generation // nil once another has taken its place
	charged int64
	tallied
}

// charge follows each change of a total.
func (t *total) charge() {
	if t.in != nil {
		size := int64(totalBytes + len(t.name) + 16*(cap(t.shares)+cap(t.changes)))
		t.in.bytes, t.charged = t.in.bytes+size-t.charged, size
	}
}

func (t *total) leave(hash uint64) {
	delete(t.in.totals, hash)
	t.in.bytes -= t.charged - slotBytes
	t.in, t.charged = nil, 0
}

// tallied is what one moment showed of a counter. Its slices are replaced, never changed.
type tallied struct {
	at      uint64
	apps    []uint32 // by shard, the app whose counter was read there, or 0
	shares  []share  // as a rule, those that are not zero
	changes []change // since then; the last of each shard
}

type share struct {
	shard store.Shard
	value int64
}

// change says that a shard's share may differ between a moment and the one before.
type change struct {
	shard store.Shard
	at    uint64
}

// bulkWrite is a change of too many counters to list.
type bulkWrite struct {
	change
	stage  Layer
	filter atomic.Pointer[summary]
}

func newTotals(most int64) *totals {
	return &totals{most: most, young: newGeneration(), old: newGeneration()}
}

var anyCounter = new(summary)

func (ts *totals) advance(number uint64, effects []*effect, afresh bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.number = number; afresh {
		ts.young, ts.old, ts.bulk, ts.bulkFrom = newGeneration(), newGeneration(), nil, number
		return
	}
	for _, t := range effects {
		c := change{t.shard, number}
		for _, hash := range t.counters {
			if found := ts.findLocked(hash); found != nil && !slices.Contains(found.changes, c) {
				found.changes = append(slices.DeleteFunc(slices.Clone(found.changes), func(old change) bool { return old.shard == c.shard }), c)
				found.charge()
			}
		}
		for _, stage := range t.stages {
			ts.bulk = append(ts.bulk, &bulkWrite{change: c, stage: stage})
		}
		if t.everything {
			ts.bulk = append(ts.bulk, &bulkWrite{change: c})
			ts.bulk[len(ts.bulk)-1].filter.Store(anyCounter)
		}
	}
	if extra := len(ts.bulk) - keptBulk; extra > 0 {
		ts.bulkFrom, ts.bulk = ts.bulk[extra-1].at, ts.bulk[extra:]
	}
	ts.trimLocked()
}

func (ts *totals) trimLocked() {
	if ts.young.bytes > ts.most/2 {
		ts.old, ts.young = ts.young, newGeneration()
	}
	if ts.young.bytes+ts.old.bytes > ts.most {
		ts.old = newGeneration()
	}
}

func (ts *totals) findLocked(hash uint64) *total {
	if found := ts.young.totals[hash]; found != nil {
		return found
	}
	return ts.old.totals[hash]
}

// useLocked returns a counter's total. One that is new knows no share, and hears of changes from now on.
func (ts *totals) useLocked(name []byte) *total {
	hash := counterHash(name)
	t := ts.findLocked(hash)
	usable := t != nil && t.name == string(name) && t.at >= ts.bulkFrom
	if usable && t.in == ts.young {
		return t
	} else if t != nil {
		t.leave(hash)
	}
	if !usable {
		t = &total{name: string(name), tallied: tallied{at: ts.number}}
	}
	ts.young.totals[hash], t.in, t.apps = t, ts.young, ts.young.share(t.apps)
	t.charge()
	ts.trimLocked()
	return t
}

// mayChange needs a stage's filter, and does without if the stage has been merged by the time that a reader looks.
func (b *bulkWrite) mayChange(m *Moment, k []byte) bool {
	filter := b.filter.Load()
	if filter == nil {
		r := &AppRows{view: store.View{Shard: b.shard, Reader: m}}
		if filter = r.loadSummary(&b.stage); r.Close() != nil || len(filter.filter) > mostBulkFilter {
			filter = anyCounter
		}
		b.filter.Store(filter)
	}
	return filter.mayHave(k)
}

// Count adds up some counters over some shards, as of one moment.
type Count struct {
	moment   *Moment
	names    [][]byte
	apps     []uint32
	counters []counted
	unknown  [][]int32  // by shard, the counters to read, in order of name
	found    [][]addend // by shard
}

type counted struct {
	name  []byte
	total *total
	known tallied // without the shares that may have changed
	stale bool    // the total is worth replacing
}

type addend struct {
	counter int32
	value   int64
}

// Count begins one. apps gives the app's ID by shard, or 0 to leave a shard out.
// Give Read each of the others once, at the same time or not, and if all succeed, call Sums.
func (m *Moment) Count(apps []uint32, names [][]byte) *Count {
	c, ts := &Count{moment: m, names: names, counters: make([]counted, len(names)), unknown: make([][]int32, len(apps)), found: make([][]addend, len(apps))}, m.of.totals
	ts.mu.Lock()
	c.apps = ts.young.share(apps)
	for i, name := range names {
		t := ts.useLocked(name)
		c.counters[i] = counted{name: name, total: t, known: t.tallied}
	}
	bulk := ts.bulk
	ts.mu.Unlock()

	order := inOrderOfNames(names)
	for n, i := range order {
		counter := &c.counters[i]
		counter.forgetChanged(m, bulk)
		for s, app := range apps {
			if app != 0 && !counter.known.knows(store.Shard(s), app) {
				if c.unknown[s] == nil {
					c.unknown[s] = make([]int32, 0, len(order)-n)
				}
				c.unknown[s], counter.stale = append(c.unknown[s], i), true
			}
		}
	}
	return c
}

func (c *counted) forgetChanged(m *Moment, bulk []*bulkWrite) {
	known, cloned := &c.known, false
	if known.at > m.number {
		*known = tallied{}
		return
	}
	knows := func(s store.Shard) bool { return int(s) < len(known.apps) && known.apps[s] != 0 }
	forget := func(s store.Shard) {
		if !cloned {
			known.apps, cloned = slices.Clone(known.apps), true
		}
		known.apps[s] = 0
	}
	for _, change := range known.changes {
		if knows(change.shard) {
			forget(change.shard)
		}
	}
	var k kv.Key
	for _, b := range bulk[sort.Search(len(bulk), func(i int) bool { return bulk[i].at > known.at }):] {
		if b.at > m.number {
			break
		} else if c.stale = true; !knows(b.shard) {
			continue
		}
		if k = (Space{App: known.apps[b.shard]}).counter(k[:0], c.name); b.mayChange(m, k) {
			forget(b.shard)
		}
	}
}

// Read finds the shares that are not known, of some shards that have the app under one ID.
func (c *Count) Read(views []store.View) error {
	views = slices.DeleteFunc(slices.Clone(views), func(v store.View) bool { return len(c.unknown[v.Shard]) == 0 })
	if len(views) == 0 {
		return nil
	}
	x := Read(views, c.apps[views[0].Shard])
	x.shares(c.names, func(s store.Shard) []int32 { return c.unknown[s] }, func(counter int32, s store.Shard, value int64) {
		if !c.counters[counter].known.knows(s, c.apps[s]) {
			c.found[s] = append(c.found[s], addend{counter, value})
		}
	})
	return x.Close()
}

func (t *tallied) knows(s store.Shard, app uint32) bool {
	return int(s) < len(t.apps) && t.apps[s] == app
}

// Sums returns the counters, and keeps their shares for the next reader.
func (c *Count) Sums() []int64 {
	for i := range c.counters {
		if known := &c.counters[i].known; c.counters[i].stale {
			merged := c.withOthers(known.apps)
			known.shares = slices.DeleteFunc(slices.Clone(known.shares), func(s share) bool {
				return known.apps[s.shard] == 0 || known.apps[s.shard] != merged[s.shard]
			})
			known.apps = merged
		}
	}
	for s, found := range c.found {
		for _, a := range found {
			known := &c.counters[a.counter].known
			if last := len(known.shares) - 1; last >= 0 && known.shares[last].shard == store.Shard(s) {
				known.shares[last].value += a.value
			} else {
				known.shares = append(known.shares, share{store.Shard(s), a.value})
			}
		}
	}
	sums := make([]int64, len(c.counters))
	for i := range c.counters {
		for _, s := range c.counters[i].known.shares {
			if c.apps[s.shard] != 0 {
				sums[i] += s.value
			}
		}
	}
	c.keep()
	return sums
}

// withOthers returns c.apps, with known's in the shards that it leaves out.
func (c *Count) withOthers(known []uint32) []uint32 {
	merged, cloned := c.apps, false
	for s, app := range known {
		if app != 0 && merged[s] == 0 {
			if !cloned {
				merged, cloned = slices.Clone(merged), true
			}
			merged[s] = app
		}
	}
	return merged
}

func (c *Count) keep() {
	ts, now := c.moment.of.totals, c.moment.number
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i := range c.counters {
		if counter, t := &c.counters[i], c.counters[i].total; counter.stale && t.at <= now && t.in != nil {
			later := slices.DeleteFunc(slices.Clone(t.changes), func(c change) bool { return c.at <= now })
			t.tallied = tallied{now, t.in.share(counter.known.apps), counter.known.shares, later}
			t.charge()
		}
	}
	ts.trimLocked()
}
