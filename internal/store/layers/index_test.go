package layers

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var indexSeeds = flag.Int("index-seeds", 6, "how many seeds the model test of the index tries")

// Their numbers take one byte in a block, or two.
var testShards = []store.Shard{0, 1, 70}

// testNode is a store with an index. Its answers are judged by the shards' own layers, which other tests judge by maps.
type testNode struct {
	*storetest.Disk
	*Merger
	moments *Moments
	shards  []*AppModel
	wipes   [71]atomic.Int32
	guarded [71]syncx.LongMutex
	damaged atomic.Int32
	onSync  atomic.Pointer[func()]
}

func openNode(t *testing.T, rng *rand.Rand, disk *memdisk.Disk) *testNode {
	n := new(testNode)
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fn := n.onSync.Load(); fn != nil && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpRemove) {
			(*fn)()
		}
		return nil
	}))
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: fs, Cache: pebbledb.NewCache(8 << 20), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	index, err := OpenIndex(db, fs, "index", 16<<10, func(error) { n.damaged.Add(1) })
	require.NoError(t, err)
	require.NoError(t, fs.MkdirAll("merges", 0o700))
	n.Disk, n.moments = &storetest.Disk{View: store.View{Reader: db}, T: t, DB: db, FS: disk, Rand: rng}, NewMoments(db, index, 64<<10)
	n.Merger = &Merger{
		DB: db, FS: fs, Dir: "merges", Index: index, Indexing: func() bool { return true }, Packing: func() bool { return true }, Date: time.Now, Hold: n.hold,
		OnFailure: func(_ store.Shard, err error) { t.Error(err) }, OnIndexFailure: func(err error) { t.Error(err) }, leastPart: 10 << 10,
	}
	n.Merger.shards = make([]*candidate, len(n.wipes))
	for _, s := range testShards {
		n.moments.Serving(uint16(s), true)
	}
	t.Cleanup(func() {
		n.onSync.Store(nil)
		for _, s := range testShards {
			n.moments.Serving(uint16(s), false)
		}
		index.Close()
		require.NoError(t, db.Close())
	})
	return n
}

func newNode(t *testing.T, seed uint64) *testNode {
	n := openNode(t, rand.New(rand.NewPCG(seed, 0)), memdisk.New())
	for _, s := range testShards {
		n.shards = append(n.shards, watchedShard(*n.Disk, s, n.moments, func() {}))
	}
	return n
}

var errReplaced = fmt.Errorf("the replica has been replaced")

func (n *testNode) hold(s store.Shard) (Guard, error) {
	if !slices.Contains(testShards, s) {
		return nil, errReplaced
	}
	held := n.wipes[s].Load()
	return func(fn func() error) error {
		n.guarded[s].Lock()
		defer n.guarded[s].Unlock()
		if n.wipes[s].Load() != held {
			return errReplaced
		}
		defer n.moments.Writing(uint16(s), nil)()
		return fn()
	}, nil
}

func (n *testNode) candidates() (all []*candidate) {
	for _, s := range testShards {
		all = append(all, n.survey(s))
	}
	return all
}

func (n *testNode) takeAll() {
	if job := n.newTaking(n.candidates(), quickBytes, math.MaxInt64); job != nil {
		require.NoError(n.T, job.run(n.T.Context()))
	}
}

// runMergeOf prepares a merge of the runs from one up to another.
func (n *testNode) runMergeOf(from, to int) *runMerge {
	c := n.Index.census()
	defer c.release()
	return n.newRunMerge(c, c.Runs[from:to])
}

func (n *testNode) runs() int { return len(n.Index.look().Runs) }

// change writes all kinds of rows for a repo.
func (n *testNode) change(m *AppModel, repo uint32, rows, spills int) {
	c := m.Draft(repo, rows, spills)
	for range rows / 8 {
		c.AddUntil(Space{App: testApps[0]}, m.name(), 1, time.Now().Add(time.Duration(n.Rand.IntN(3))*time.Hour), time.Now())
	}
	c.Publish()
	m.Settle()
}

// savedShard is a snapshot of a replica.
type savedShard struct {
	rows    [][2][]byte
	private map[Place]string
}

func spansOf(s store.Shard) (prefixes []kv.Key) {
	for _, tag := range kv.SpanStarts {
		prefixes = append(prefixes, s.Key(tag)[:2].Clip())
	}
	return prefixes
}

func (m *AppModel) save() savedShard {
	saved := savedShard{private: maps.Clone(m.Private)}
	for _, prefix := range spansOf(m.Shard) {
		require.NoError(m.T, m.ScanValues(prefix, nil, func(rest, value []byte) error {
			saved.rows = append(saved.rows, [2][]byte{append(prefix, rest...), bytes.Clone(value)})
			return nil
		}))
	}
	return saved
}

// replace deletes a replica and installs a snapshot, as when it has come back or gone back in time.
func (n *testNode) replace(m *AppModel, saved savedShard, meanwhile func()) {
	n.moments.Serving(uint16(m.Shard), false)
	n.wipes[m.Shard].Add(1)
	w := m.Shard.NewWrites()
	for _, prefix := range spansOf(m.Shard) {
		w.DeleteRange(prefix, prefix.End())
	}
	require.NoError(n.T, w.CommitLocally(n.Disk.DB))
	meanwhile()
	w = m.Shard.NewWrites()
	for _, row := range saved.rows {
		w.Set(row[0], row[1])
	}
	require.NoError(n.T, w.CommitLocally(n.Disk.DB))
	n.moments.Serving(uint16(m.Shard), true)
	m.Private = maps.Clone(saved.private)
	m.Lead()
}

type shardRow struct {
	kv.Row
	shard store.Shard
}

// ownRows returns what some shards' layers have of one kind, each key from after its kind.
func ownRows(t testing.TB, views []store.View, app uint32, kind byte) (rows []shardRow) {
	start := Space{App: app}.start(nil, kind)
	for _, v := range views {
		v.Reader = v.Reader.(*Moment).Snapshot
		require.NoError(t, eachAppRow(v, app, kv.Span{Lo: start, Hi: start.End()}, func(r *kv.Row) bool {
			if !r.Deleted {
				rows = append(rows, shardRow{kv.Row{Key: bytes.Clone(r.Key[len(start):]), Value: r.CopyValue()}, v.Shard})
			}
			return true
		}))
	}
	return rows
}

func (n *testNode) someName() []byte { return (&AppModel{Disk: n.Disk}).name() }

func (n *testNode) someRange() Range {
	piece := func(most int) []byte { return n.Text(most, "\x00", "\xff", "a") }
	r := Range{Prefix: piece(2), Reverse: n.Rand.IntN(2) == 0}
	if n.Rand.IntN(3) == 0 {
		r.From, r.To = piece(1), piece(2)
	}
	return r
}

func (r Range) has(name string) bool {
	rest, ok := strings.CutPrefix(name, string(r.Prefix))
	return ok && rest >= string(r.From) && (len(r.To) == 0 || rest < string(r.To))
}

// compare reads some of a moment's shards in every way.
func (n *testNode) compare(m *Moment) {
	app, apps := testApps[n.Rand.IntN(2)], make([]uint32, len(n.wipes))
	var views []store.View
	for _, s := range testShards {
		v := store.View{Shard: s, Reader: m}
		if !m.Shows(s) || n.Rand.IntN(4) == 0 {
			continue
		}
		all, err := v.Apps()
		require.NoError(n.T, err)
		if slices.ContainsFunc(all, func(a store.App) bool { return a.ID == app }) {
			views, apps[s] = append(views, v), app
		}
	}
	if views == nil {
		return
	}
	x := Read(views, app)
	defer func() { require.NoError(n.T, x.Close()) }()
	n.compareCounters(x, views, apps)
	n.compareEntries(x, views)
}

func (n *testNode) compareNow() {
	m := n.moments.Take()
	defer m.Release()
	n.compare(m)
}

func (n *testNode) compareCounters(x *Reading, views []store.View, apps []uint32) {
	sums, expiring, later := map[string]int64{}, map[string]int64{}, time.Now().Add(90*time.Minute)
	for _, row := range ownRows(n.T, views, x.app, kindCounter) {
		sums[string(row.Key)] += codec.Varint(row.Value)
	}
	for _, row := range ownRows(n.T, views, x.app, kindExpiring) {
		if !lapsed(append([]byte{1, kindExpiring}, row.Key...), minuteOf(later)) {
			expiring[string(unescaped(row.Key[:len(row.Key)-expirySuffix]))] += codec.Varint(row.Value)
		}
	}
	var names [][]byte
	var want, wantExpiring []int64
	for range 20 {
		name := n.someName()
		names, want, wantExpiring = append(names, name), append(want, sums[string(name)]), append(wantExpiring, expiring[string(name)])
	}
	require.Equal(n.T, want, x.Sums(names))
	require.Equal(n.T, wantExpiring, x.ExpiringSums(names, later))
	count := views[0].Reader.(*Moment).Count(apps, names)
	require.NoError(n.T, count.Read(views))
	require.Equal(n.T, want, count.Sums())

	r := n.someRange()
	var listed, have []Counter
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		if sums[name] != 0 && r.has(name) {
			listed = append(listed, Counter{[]byte(name), sums[name]})
		}
	}
	if r.Reverse {
		slices.Reverse(listed)
	}
	for stopped := true; stopped; {
		stopped = false
		x.Counters(r, func(c Counter) bool {
			if c.Value != 0 {
				have = append(have, Counter{append([]byte{}, c.Key...), c.Value})
			}
			r.After, stopped = c.Cursor(), n.Rand.IntN(40) == 0
			return !stopped
		})
	}
	require.Equal(n.T, listed, have)
}

func (n *testNode) compareEntries(x *Reading, views []store.View) {
	type entry struct {
		name  string
		repo  uint32
		shard store.Shard
	}
	all, r := map[entry]string{}, n.someRange()
	for _, row := range ownRows(n.T, views, x.app, kindIndex) {
		all[entry{string(unescaped(row.Key[:len(row.Key)-indexSuffix])), repoOf(append([]byte{1, kindIndex}, row.Key...)), row.shard}] = string(row.Value)
	}
	for range n.Rand.IntN(3) {
		r.With = append(r.With, n.Text(1, "\x00", "\xff", "a"))
	}
	var want, have []string
	for _, e := range slices.SortedFunc(maps.Keys(all), func(a, b entry) int {
		return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.repo, b.repo), cmp.Compare(a.shard, b.shard))
	}) {
		if !r.has(e.name) || slices.ContainsFunc(r.With, func(other []byte) bool {
			_, ok := all[entry{string(other) + e.name[len(r.Prefix):], e.repo, e.shard}]
			return !ok
		}) {
			continue
		}
		did, served, err := store.View{Shard: e.shard, Reader: views[0].Reader}.Owner(e.repo)
		if require.NoError(n.T, err); served {
			want = append(want, fmt.Sprintf("%q %s %d %q", e.name, did, e.shard, all[e]))
		}
	}
	if r.Reverse {
		slices.Reverse(want)
	}
	rows, asList := x.Scanner(), n.Rand.IntN(2) == 0
	for stopped := true; stopped; {
		stopped = false
		page := r
		visit := func(e IndexEntry, s store.Shard) bool {
			if e.DID != "" {
				have = append(have, fmt.Sprintf("%q %s %d %q", e.Key, e.DID, s, e.Value))
			}
			r.After, stopped = e.Cursor, n.Rand.IntN(40) == 0
			return !stopped
		}
		if asList {
			rows.ScanList(page, 7, 0, visit)
		} else {
			rows.Scan(page, visit)
		}
	}
	require.Equal(n.T, want, have)
}

// purge takes a repo's rows away, as a deletion does.
func purge(m *AppModel, repo uint32) {
	c := m.Begin(repo)
	c.Purge()
	c.writes.Delete(m.Shard.Key(kv.TagOwner).U32(repo))
	c.Publish()
	m.Settle()
}

// Replicas are written, merged, purged and replaced by their own past, while the index takes their layers and merges its runs.
// Jobs are planned long before they run, and readers keep their moments. The power is cut at syncs and deletions.
func TestTheIndexAgreesWithTheLayersThroughEverything(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*indexSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNode(t, seed)
			var mu sync.Mutex
			var cuts []*memdisk.Disk
			rng := rand.New(rand.NewPCG(seed, 1))
			n.onSync.Store(new(func() {
				mu.Lock()
				defer mu.Unlock()
				if rng.IntN(40) == 0 {
					cuts = append(cuts, n.Disk.FS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}))
				}
			}))
			n.liveThrough(120)
			n.onSync.Store(nil)
			require.Zero(t, n.damaged.Load())
			mu.Lock()
			defer mu.Unlock()
			for _, disk := range cuts {
				t.Run("", func(t *testing.T) {
					after := openNode(t, rng, disk)
					require.Zero(t, after.damaged.Load(), "a power cut has cost the index")
					after.compareNow()
					if after.takeAll(); after.runs() > 0 {
						require.NoError(t, after.runMergeOf(0, after.runs()).run(t.Context()))
					}
					after.compareNow()
					require.NoError(t, after.Index.reap(t.Context()))
				})
			}
		})
	}
}

func (n *testNode) liveThrough(steps int) {
	ctx, saved, purged := n.T.Context(), map[store.Shard][]savedShard{}, map[store.Shard]bool{}
	var planned func() error // one job at a time, as the planners would keep others off its inputs
	finish := func() {
		if job := planned; job != nil {
			planned = nil
			if err := job(); err != nil {
				require.ErrorIs(n.T, err, errReplaced)
			}
		}
	}
	held := n.moments.Take()
	for range steps {
		m := n.shards[n.Rand.IntN(len(n.shards))]
		switch choice, repo := n.Rand.IntN(40), 1+n.Rand.Uint32N(3); {
		case choice < 14 && (repo != 2 || !purged[m.Shard]):
			n.change(m, repo, []int{20, 600}[choice%2], choice%3*(choice%2))
		case choice < 16:
			m.Lead()
		case choice < 24:
			finish()
			if job := n.newTaking(n.candidates()[n.Rand.IntN(2):], quickBytes, 1<<(14+n.Rand.IntN(8))); job != nil {
				planned = func() error { return job.run(ctx) }
			}
		case choice < 28:
			finish()
			if c := n.survey(m.Shard); len(c.layers) > 0 {
				rest := c.layers[n.Rand.IntN(len(c.layers)):]
				job := n.newMerge(c, planOf(rest[:1+n.Rand.IntN(c.idle(rest))]))
				planned = func() error { return job.run(ctx, c.guard) }
			}
		case choice < 33:
			if finish(); n.runs() > 0 {
				from := n.Rand.IntN(n.runs())
				job := n.runMergeOf(from, from+1+n.Rand.IntN(n.runs()-from))
				job.onPart = func(next []byte) error {
					require.NoError(n.T, job.install(next))
					if n.Rand.IntN(2) == 0 {
						require.NoError(n.T, n.Index.reap(ctx))
					}
					if n.compareNow(); n.Rand.IntN(6) == 0 {
						return errReplaced // It is cut short.
					}
					return nil
				}
				planned = func() error { return job.run(ctx) }
			}
		case choice < 35 && !purged[m.Shard]:
			saved[m.Shard] = append(saved[m.Shard], m.save())
		case choice < 37 && saved[m.Shard] != nil:
			n.replace(m, saved[m.Shard][n.Rand.IntN(len(saved[m.Shard]))], func() {
				if n.Rand.IntN(2) == 0 {
					n.Index.census().release()
				}
			})
			purged[m.Shard] = false
		case choice < 38:
			purge(m, 2)
			purged[m.Shard] = true
		case choice < 39:
			require.NoError(n.T, n.Disk.DB.Flush())
		default:
			held.Release()
			held = n.moments.Take()
		}
		if n.Index.reapFlushed(); n.Rand.IntN(2) == 0 {
			finish()
		}
		if n.compareNow(); n.Rand.IntN(8) == 0 {
			n.compare(held)
		}
	}
	finish()
	held.Release()
}

// running runs the node's merger until the test ends.
func (n *testNode) running() {
	ctx, stop := context.WithCancel(n.T.Context())
	var merger sync.WaitGroup
	merger.Go(func() { n.Run(ctx, len(n.wipes)) })
	n.T.Cleanup(func() {
		stop()
		merger.Wait()
	})
}

func (n *testNode) fill() *testNode {
	for _, m := range n.shards {
		n.change(m, 1, 1500, 1)
	}
	return n
}

// files returns the contents of the index's.
func (n *testNode) files() map[string][]byte {
	all := map[string][]byte{}
	names, _ := n.Disk.FS.List("index")
	for _, name := range names {
		f, err := n.Disk.FS.Open("index/" + name)
		require.NoError(n.T, err)
		all[name], err = io.ReadAll(f)
		require.NoError(n.T, err)
		require.NoError(n.T, f.Close())
	}
	return all
}

func (n *testNode) holds(text string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(n.files())), func(b []byte) bool { return bytes.Contains(b, []byte(text)) })
}

func TestARestartKeepsTheIndexAndDeletesStrayFiles(t *testing.T) {
	n := newNode(t, 1).fill()
	n.takeAll()
	require.NoError(t, n.Disk.DB.Flush())
	kept := n.files()
	n.fill().takeAll()
	after := openNode(t, n.Rand, n.Disk.FS.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, kept, after.files())
	require.Nil(t, after.newTaking(after.candidates(), quickBytes, math.MaxInt64))
	after.compareNow()
}

func TestADamagedIndexIsDroppedAndMadeAgain(t *testing.T) {
	for name, meet := range map[string]func(*testNode){
		"by a read": func(n *testNode) {
			m := n.moments.Take()
			defer m.Release()
			x := Read([]store.View{{Reader: m}}, testApps[0])
			x.Counters(Range{}, func(Counter) bool { return true })
			require.ErrorIs(n.T, x.Close(), ErrIndexDropped)
		},
		"by a merge": func(n *testNode) { require.ErrorIs(n.T, n.runMergeOf(0, 1).run(n.T.Context()), ErrIndexDropped) },
		"by the scrub": func(n *testNode) {
			time.Sleep(time.Hour)
			found, err := n.Index.Check(time.Hour, func() error { return nil })
			require.NoError(n.T, err)
			require.True(n.T, found)
		},
		"at a start": nil,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t, 1).fill()
				n.takeAll()
				path := n.Index.path(n.Index.look().Runs[0].Parts[0].ID)
				if meet == nil {
					require.NoError(t, n.Disk.DB.Flush())
					disk := n.Disk.FS.CrashClone(vfs.CrashCloneCfg{})
					require.NoError(t, disk.Remove(path))
					n = openNode(t, n.Rand, disk)
				} else {
					f, err := n.Disk.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					_, err = f.WriteAt([]byte("damage"), 100)
					require.NoError(t, cmp.Or(err, f.Close()))
					meet(n)
					time.Sleep(2 * momentLasts)
				}
				require.EqualValues(t, 1, n.damaged.Load())
				require.Zero(t, n.runs())
				n.compareNow()
				n.running()
				time.Sleep(2 * reclaimEvery)
				require.Zero(t, n.Status().Unindexed)
				require.NotContains(t, n.files(), n.Disk.FS.PathBase(path))
				n.compareNow()
			})
		})
	}
}

func TestTheScrubReadsEachFileOnceInAPeriodThoughTheNodeRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1).fill()
		n.takeAll()
		check := func(most int) (files int) {
			for found := true; found && files < most; {
				var err error
				found, err = n.Index.Check(time.Hour, func() error { return nil })
				if require.NoError(t, err); found {
					files++
				}
			}
			return files
		}
		all := len(n.files())
		require.Greater(t, all, 1)
		require.Zero(t, check(all), "they are new")
		time.Sleep(time.Hour)
		_, err := n.Index.Check(time.Hour, func() error { return context.Canceled })
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, 1, check(1))
		require.NoError(t, n.Disk.DB.Flush())
		n = openNode(t, n.Rand, n.Disk.FS.CrashClone(vfs.CrashCloneCfg{}))
		require.Equal(t, all-1, check(2*all))
		require.Zero(t, n.damaged.Load())
		n.compareNow()
	})
}

// Shard 1 has another app under the ID that the others have given to theirs.
func TestAppsThatShareAnIDDoNotMeetInTheIndex(t *testing.T) {
	n := newNode(t, 1)
	for i, m := range n.shards {
		m.Write(func(w *store.Writes) { w.PutApp(store.App{ID: testApps[0], Name: []string{"small", "large"}[i%2]}) })
	}
	n.change(n.shards[1], 1, 1500, 1)
	for _, m := range []*AppModel{n.shards[0], n.shards[2]} {
		c := m.Begin(1)
		c.Add(Space{App: testApps[0]}, []byte("a"), 1)
		c.Index(Space{testApps[0], 1}, []byte("a"), []byte{})
		c.Publish()
		m.Lead()
	}
	n.takeAll()
	m := n.moments.Take()
	x := Read([]store.View{{Shard: testShards[0], Reader: m}, {Shard: testShards[2], Reader: m}}, testApps[0])
	require.Len(t, x.runs, 1)
	for _, reverse := range []bool{false, true} {
		var counters []Counter
		x.Counters(Range{Reverse: reverse}, func(c Counter) bool { counters = append(counters, c); return true })
		require.Equal(t, []Counter{{[]byte("a"), 2}}, counters)
		visited := 0
		x.Scanner().Scan(Range{Reverse: reverse}, func(IndexEntry, store.Shard) bool { visited++; return true })
		require.Equal(t, 2, visited)
	}
	require.NoError(t, x.Close())
	m.Release()
	for range 4 {
		n.fill().compareNow()
		n.takeAll()
		require.NoError(t, n.runMergeOf(0, n.runs()).run(t.Context()))
		n.compareNow()
	}
}

func TestNoReaderDeletesAReplacedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1)
		n.fill().takeAll()
		n.fill().takeAll()
		m := n.moments.Take()
		require.NoError(t, n.runMergeOf(0, 2).run(t.Context()))
		require.NoError(t, n.Index.reap(t.Context()))
		time.Sleep(2 * momentLasts)
		files := len(n.files())
		m.Release()
		require.Len(t, n.files(), files)
		n.running()
		time.Sleep(2 * planEvery)
		require.Len(t, n.files(), len(n.Index.look().Runs[0].Parts))
	})
}

func TestTakingsWaitOnlyDuringALoadThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x Index
		var pace takingPace
		shards := []*candidate{{}}
		due := func(layers int, bytes int64) bool {
			shards[0].layers = append(shards[0].layers, slices.Repeat([]Layer{{bytes: bytes}}, layers)...)
			time.Sleep(planEvery)
			pace.tick(&x, shards)
			return pace.due(shards)
		}
		require.True(t, due(1, loadingBytes/2), "commits alone")
		require.False(t, due(4, loadingBytes))
		require.False(t, due(4, loadingBytes))
		require.False(t, due(0, 0), "the load has paused")
		time.Sleep(loadingFor)
		require.True(t, due(0, 0), "the load has ended")
		shards[0].pressed = true
		require.True(t, due(4, loadingBytes), "an erasure waits")
		shards[0].pressed = false
		x.asked.Store(true)
		require.True(t, due(4, loadingBytes))
		require.True(t, due(4, loadingBytes), "a reader has just been there")
		time.Sleep(unreadAfter)
		require.False(t, due(4, loadingBytes))
		require.True(t, due(mostTaken, loadingBytes/8), "it is full")
	})
}

func TestDeletedRowsLeaveTheIndexsFiles(t *testing.T) {
	for name, remove := range map[string]func(*testNode, *AppModel){
		"a purged repo's":  func(_ *testNode, m *AppModel) { purge(m, 2) },
		"a dropped app's":  func(_ *testNode, m *AppModel) { m.Write(func(w *store.Writes) { w.DeleteApp(testApps[1]) }) },
		"a lost replica's": func(n *testNode, m *AppModel) { n.replace(m, savedShard{private: map[Place]string{}}, func() {}) },
	} {
		for _, erased := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", erased), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := newNode(t, 1).fill()
					c := n.shards[0].Begin(2)
					c.Index(Space{testApps[1], 2}, []byte("key"), []byte("a secret"))
					c.Publish()
					n.shards[0].Lead()
					n.takeAll()
					require.True(t, n.holds("a secret"))
					remove(n, n.shards[0])
					if n.takeAll(); erased {
						n.running()
						done, err := n.Index.Cleanse(t.Context())
						require.NoError(t, err)
						require.True(t, done)
					} else {
						for _, r := range n.Index.look().Runs {
							r.Since = r.Since.Add(-RewriteAfter)
						}
						n.running()
						time.Sleep(2 * reclaimEvery)
					}
					require.False(t, n.holds("a secret"))
					n.compareNow()
				})
			})
		}
	}
}

func TestReadsPayForTheMergesOfRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1)
		for range 3 {
			n.fill().takeAll()
		}
		n.running()
		time.Sleep(time.Minute)
		require.Equal(t, 3, n.runs(), "nobody reads it")
		m := n.moments.Take()
		for range 2000 {
			x := Read([]store.View{{Reader: m}}, testApps[0])
			x.Sums([][]byte{{}})
			require.NoError(t, x.Close())
		}
		m.Release()
		time.Sleep(time.Second)
		require.Equal(t, 1, n.runs())
	})
}

// Takings arrive until the index is as large as that of 27 billion records.
func TestDueMergesBoundRunsAndWrites(t *testing.T) {
	t.Parallel()
	var runs []*run
	var stored, written int64
	sized := func(size int64) *run {
		return &run{ID: newID(), Parts: []part{{Bytes: size}}, reads: new(atomic.Int64)}
	}
	for rng, most := rand.New(rand.NewPCG(1, 0)), 0; stored < 1500<<30; {
		size := (10 + rng.Int64N(40)) << 20
		runs, stored = append(runs, sized(size)), stored+size
		if due := chooseRuns(runs, nil, math.MaxInt64, math.MaxInt64); due != nil {
			at, all := slices.Index(runs, due[0]), int64(0)
			for _, r := range due {
				all += r.bytes()
			}
			runs, written = slices.Replace(runs, at, at+len(due), sized(all)), written+all
		}
		most = max(most, len(runs))
		require.LessOrEqual(t, most, crowdedRuns)
	}
	t.Log(len(runs), float64(written)/float64(stored))
	require.Less(t, float64(written)/float64(stored), 6.0)
}
