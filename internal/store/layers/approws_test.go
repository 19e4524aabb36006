package layers

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/verify"
)

// The IDs of the two apps differ in length.
var testApps = []uint32{1, 300}

type Place struct {
	App, Repo uint32
	name      string
}

// AppModel is what the apps' rows should be. Counters are under repo 0.
type AppModel struct {
	*storetest.Disk
	Private, Index map[Place]string
	Sums           map[Place]int64

	Stack   *Stack
	merger  *Merger
	LastID  uint64
	entries []*store.Writes // not applied yet
	pending map[uint32][]*store.Writes
}

func NewAppModel(d *storetest.Disk) *AppModel {
	d.Write(func(w *store.Writes) {
		for repo, status := range map[uint32]string{1: "", 2: "", 3: "takendown"} {
			w.PutState(fmt.Sprint("did:test:", repo), &actor.State{}, &actor.State{ID: repo, Root: verify.EmptyRoot, Status: status})
		}
		for _, id := range testApps {
			w.PutApp(store.App{ID: id})
		}
	})
	m := &AppModel{Disk: d, Private: map[Place]string{}, Index: map[Place]string{}, Sums: map[Place]int64{}, pending: map[uint32][]*store.Writes{}}
	var installing sync.Mutex
	m.merger = &Merger{
		DB: d.DB, FS: d.FS, Dir: "merges",
		Packing: func() bool { return crc32.ChecksumIEEE([]byte(d.T.Name()))%3 != 0 }, // Most tests and seeds pack their layers.
		Hold: func(s store.Shard) (Guard, error) {
			if s != d.Shard {
				return nil, os.ErrNotExist
			}
			return func(fn func() error) error {
				installing.Lock()
				defer installing.Unlock()
				return fn()
			}, nil
		},
		OnFailure: func(_ store.Shard, err error) { d.T.Error(err) },
	}
	require.NoError(d.T, d.FS.MkdirAll("merges", 0o700))
	return m
}

func Sums(v store.View, app uint32, names [][]byte) ([]int64, error) {
	x := Read([]store.View{v}, app)
	return x.Sums(names), x.Close()
}

func unguarded(fn func() error) error { return fn() }

// Lead starts a new leader.
func (m *AppModel) Lead() *AppModel {
	m.Settle()
	require.NoError(m.T, m.DrainOldStages(func(w *store.Writes) error { m.Apply(w); return nil }))
	m.Write(func(w *store.Writes) {
		var err error
		m.Stack, err = Restack(m.DB, w, actor.At(time.Now()))
		require.NoError(m.T, err)
	})
	return m
}

func (m *AppModel) Settle() {
	m.Apply(m.entries...)
	m.entries = nil
	clear(m.pending)
}

func (m *AppModel) Layers() []Layer {
	r, err := OpenAppRows(m.View)
	require.NoError(m.T, err)
	require.NoError(m.T, r.Close())
	return r.list.closed
}

// mergeOf prepares a merge of the layers from one up to another.
func (m *AppModel) mergeOf(from, to int) *merge {
	c := &candidate{planner: planner{layers: m.Layers(), busy: map[layerID]bool{}}, shard: m.Shard}
	return m.merger.newMerge(c, planOf(c.layers[from:to]))
}

func (m *AppModel) MergeRange(from, to int) {
	require.NoError(m.T, m.mergeOf(from, to).run(m.T.Context(), unguarded))
}

func (m *AppModel) MergeAll() { m.MergeRange(0, len(m.Layers())) }

func (l Layer) Rows() int64    { return l.rows }
func (l Layer) HasPurge() bool { return l.apps&purgeBit != 0 }

// Packing decides whether its layers are packed from now on.
func (m *AppModel) Packing(packs bool) *AppModel {
	m.merger.Packing = func() bool { return packs }
	return m
}

// testChange is one repo's change.
type testChange struct {
	*Draft
	m      *AppModel
	writes *store.Writes
}

func (m *AppModel) Begin(repo uint32) *testChange {
	c := &testChange{m: m, writes: m.Shard.NewWrites()}
	c.Draft = NewDraft(m.Shard, repo, c)
	return c
}

func (c *testChange) Packs() bool                    { return c.m.merger == nil || c.m.merger.Packing() }
func (c *testChange) NewID() uint64                  { c.m.LastID++; return c.m.LastID }
func (c *testChange) Writes() (*store.Writes, error) { return c.writes, nil }

func (c *testChange) Earlier(k []byte, stages []Layer) ([]byte, error) {
	c.sendAhead()
	r, err := OpenAppRows(c.m.View)
	require.NoError(c.m.T, err)
	defer r.Close()
	return r.Earlier(k, stages, storetest.PendingOf(c.m.pending[c.Repo]...))
}

func (c *testChange) sendAhead() {
	c.m.Apply(c.writes)
	c.writes = c.m.Shard.NewWrites()
}

func (c *testChange) Publish() {
	defer c.Close()
	m, entry, now := c.m, c.m.Shard.NewWrites(), actor.At(time.Now())
	stages, err := c.Finish(false)
	require.NoError(m.T, err)
	m.Stack.Add(entry, c.writes, c.Repo, now)
	m.Stack.Publish(entry, stages, now)
	if m.entries, m.pending[c.Repo] = append(m.entries, entry), append(m.pending[c.Repo], c.writes); stages != nil {
		m.Settle()
	}
}

// PublishNeeding is Publish, and returns the cluster version that its stages need.
func (c *testChange) PublishNeeding() int {
	c.Publish()
	return c.m.Shard.VersionIn(c.writes.Repr())
}

// IndexEmpty writes an entry without a value, as the model should then have it.
func (c *testChange) IndexEmpty(name string) {
	c.Index(Space{testApps[0], c.Repo}, []byte(name), []byte{})
	c.m.Index[Place{testApps[0], c.Repo, name}] = ""
}

// name has the bytes that an index key must escape, and a long shared start.
func (m *AppModel) name() []byte {
	return m.Text(5, "\x00", "\x01", "\xff", "a", "sixteen bytes...")
}

// Draft makes n writes of a repo, reading its own as it goes. It fills so many stages on the way.
func (m *AppModel) Draft(repo uint32, n, spills int) *testChange {
	d := m.Begin(repo)
	for i := range n {
		s, name := Space{testApps[m.Rand.IntN(2)], repo}, m.name()
		at, value := Place{s.App, repo, string(name)}, m.Text(3, "v", "\x00", strings.Repeat("long", 130))
		if m.Rand.IntN(4) == 0 {
			value = nil
		}
		keep := func(rows map[Place]string) {
			if rows[at] = string(value); value == nil {
				delete(rows, at)
			}
		}
		switch m.Rand.IntN(4) {
		case 0:
			d.Put(s, name, value)
			keep(m.Private)
		case 1:
			d.Index(s, name, value)
			keep(m.Index)
		case 2:
			for range 1 + m.Rand.IntN(2) {
				delta := m.Rand.Int64N(5) - 2
				d.Add(s, name, delta)
				m.Sums[Place{s.App, 0, at.name}] += delta
			}
		default:
			m.same(m.Private, at, d.Get(s, name))
		}
		if spills > 0 && i%(n/spills) == n/spills/2 {
			d.stage()
		}
	}
	return d
}

func (m *AppModel) same(rows map[Place]string, at Place, have []byte) {
	if want, ok := rows[at]; ok != (have != nil) || want != string(have) {
		require.Failf(m.T, "wrong value", "%+v: want %q (%v), have %q", at, want, ok, have)
	}
}

func (m *AppModel) Compare() {
	app := testApps[m.Rand.IntN(2)]
	var names [][]byte
	var want []int64
	rows, err := OpenAppRows(m.View)
	require.NoError(m.T, err)
	for range 20 {
		name, repo := m.name(), 1+m.Rand.Uint32N(3)
		names, want = append(names, name), append(want, m.Sums[Place{app, 0, string(name)}])
		at := Place{app, repo, string(name)}
		have, err := rows.Private(Space{app, repo}, name)
		require.NoError(m.T, err)
		m.same(m.Private, at, have)
		have, err = rows.Indexed(Space{app, repo}, name)
		require.NoError(m.T, err)
		m.same(m.Index, at, have)
	}
	require.NoError(m.T, rows.Close())
	sums, err := Sums(m.View, app, names)
	require.NoError(m.T, err)
	require.Equal(m.T, want, sums)

	prefix := m.Text(2, "\x00", "\xff", "a")
	var with [][]byte
	for range m.Rand.IntN(3) {
		with = append(with, m.Text(1, "\x00", "\xff", "a"))
	}
	var places []Place
	for at := range m.Index {
		if at.App == app && at.Repo != 3 && strings.HasPrefix(at.name, string(prefix)) && !slices.ContainsFunc(with, func(other []byte) bool {
			_, ok := m.Index[Place{app, at.Repo, string(other) + at.name[len(prefix):]}]
			return !ok
		}) {
			places = append(places, at)
		}
	}
	slices.SortFunc(places, func(a, b Place) int { return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.Repo, b.Repo)) })
	for _, reverse := range []bool{false, true} {
		rest := places
		for r := (Range{Prefix: prefix, With: with, Reverse: reverse, Limit: 1 + len(places)/3}); ; {
			var page []IndexEntry
			x := Read([]store.View{m.View}, app)
			x.Scanner().Scan(r, func(e IndexEntry, _ store.Shard) bool {
				if e.DID != "" {
					page = append(page, e)
				}
				return len(page) < r.Limit
			})
			require.NoError(m.T, x.Close())
			require.Len(m.T, page, min(r.Limit, len(rest)))
			for i, e := range page {
				if at := rest[i]; string(e.Key) != at.name || string(e.Value) != m.Index[at] || e.DID != fmt.Sprint("did:test:", at.Repo) {
					require.Failf(m.T, "wrong index entry", "want %+v, have %+v", at, e)
				}
			}
			if len(page) < r.Limit {
				break
			}
			rest, r.After = rest[len(page):], page[len(page)-1].Cursor
		}
		slices.Reverse(places)
	}
}

// Three repos, one of them hidden, make small and large changes. Leaders change, and any adjacent layers are
// merged, with changes and other merges in between their start and their end.
func TestAppRowsAgreeWithMapsWhileLayersMerge(t *testing.T) {
	storetest.EachSeed(t, 4, func(t *testing.T, d *storetest.Disk) {
		m := NewAppModel(d).Lead()
		var slow *merge
		for range 60 {
			repo, layers := 1+d.Rand.Uint32N(3), len(m.Layers())
			switch n := d.Rand.IntN(10); {
			case n < 2:
				before := *m
				before.Private, before.Index, before.Sums = maps.Clone(m.Private), maps.Clone(m.Index), maps.Clone(m.Sums)
				c := m.Draft(repo, 1500, d.Rand.IntN(3))
				c.sendAhead()
				before.Compare() // Until its last write, readers must see none of it.
				c.Publish()
			case n < 3:
				m.Lead()
			case n < 6 && layers > 0:
				from := d.Rand.IntN(layers)
				job := m.mergeOf(from, from+1+d.Rand.IntN(layers-from))
				if slow != nil && slices.ContainsFunc(job.inputs, func(l Layer) bool { return slices.Contains(slow.inputs, l) }) {
					job, slow = slow, nil
				} else if slow == nil && d.Rand.IntN(2) == 0 {
					slow = job
					continue
				}
				require.NoError(t, job.run(t.Context(), unguarded))
			default:
				for range 1 + d.Rand.IntN(6) {
					m.Draft(1+d.Rand.Uint32N(3), d.Rand.IntN(60), 0).Publish()
				}
				m.Settle()
			}
			m.Compare()
		}
		m.Lead().MergeAll()
		m.Compare()
		require.Zero(t, d.Count(kv.TagStage)+d.Count(kv.TagOpened))
		rows := len(m.Private) + len(m.Index) + len(slices.DeleteFunc(slices.Collect(maps.Values(m.Sums)), func(n int64) bool { return n == 0 }))
		require.EqualValues(t, rows, m.Layers()[0].rows, "deletions and sums of zero are left out")
	})
}

func TestALargeDraftMakesStagesByItself(t *testing.T) {
	m := NewAppModel(storetest.NewDisk(t, 1)).Lead()
	c, s, value := m.Begin(1), Space{1, 1}, bytes.Repeat([]byte("x"), 64<<10)
	const n = 2*draftBytes/(64<<10) + 1
	for i := range n {
		c.Put(s, fmt.Append(nil, i), value)
		c.Add(s, nil, 1)
	}
	require.Equal(t, value, c.Get(s, []byte("0")))
	c.Publish()
	require.Len(t, m.Layers(), 3)
	sums, err := Sums(m.View, 1, [][]byte{nil})
	require.NoError(t, err)
	require.Equal(t, []int64{n}, sums)
}

type failingChange struct{ testChange }

func (*failingChange) Writes() (*store.Writes, error) { return nil, os.ErrClosed }

func TestADraftThatCannotWriteAStageFails(t *testing.T) {
	d := NewDraft(0, 1, &failingChange{testChange{m: &AppModel{}}})
	defer d.Close()
	d.Put(Space{1, 1}, nil, make([]byte, draftBytes))
	_, err := d.Finish(false)
	require.ErrorIs(t, err, os.ErrClosed)
}

func TestAbandonLeavesOtherIDsAlone(t *testing.T) {
	d := storetest.NewDisk(t, 1)
	for id := range uint64(3) {
		d.Write(func(w *store.Writes) {
			w.Intend(id)
			for i := range 1 + 600*id {
				w.PutRunPart(id, i, nil)
			}
			w.Set(d.Shard.Key(kv.TagStage).U64(id).Str("key"), nil)
			w.Set(d.Shard.Key(kv.TagPack).U64(id).Str("path"), nil)
		})
	}
	for _, id := range []uint64{0, 2} {
		d.Write(func(w *store.Writes) { require.NoError(t, w.Abandon(d.View, id)) })
	}
	ids, err := d.Intents()
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, ids)
	require.Equal(t, []int{601, 1, 1}, []int{d.Count(kv.TagRun), d.Count(kv.TagStage), d.Count(kv.TagPack)})
}
