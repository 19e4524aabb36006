package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/verify"
)

// The IDs of the two apps differ in length.
var testApps = []uint32{1, 300}

type place struct {
	app, repo uint32
	name      string
}

// appModel is what the apps' rows should be. Counters are under repo 0.
type appModel struct {
	*disk
	private, index map[place]string
	sums           map[place]int64

	stack   *Stack
	merger  *Merger
	lastID  uint64
	entries []*Writes // not applied yet
	pending map[uint32][]*Writes
}

func newAppModel(d *disk) *appModel {
	d.write(func(w *Writes) {
		for repo, status := range map[uint32]string{1: "", 2: "", 3: "takendown"} {
			w.PutState(fmt.Sprint("did:test:", repo), &actor.State{}, &actor.State{ID: repo, Root: verify.EmptyRoot, Status: status})
		}
		for _, id := range testApps {
			w.PutApp(App{ID: id})
		}
	})
	m := &appModel{disk: d, private: map[place]string{}, index: map[place]string{}, sums: map[place]int64{}, pending: map[uint32][]*Writes{}}
	var installing sync.Mutex
	m.merger = &Merger{
		DB: d.db, FS: d.fs, Dir: "merges", Overloaded: func() bool { return false },
		Hold: func(s Shard) (Guard, error) {
			if s != d.Shard {
				return nil, os.ErrNotExist
			}
			return func(fn func() error) error {
				installing.Lock()
				defer installing.Unlock()
				return fn()
			}, nil
		},
		OnFailure: func(_ Shard, err error) { d.t.Error(err) },
	}
	require.NoError(d.t, d.fs.MkdirAll("merges", 0o700))
	return m
}

func unguarded(fn func() error) error { return fn() }

// lead starts a new leader.
func (m *appModel) lead() *appModel {
	m.settle()
	require.NoError(m.t, m.DrainOldStages(func(w *Writes) error { m.apply(w); return nil }))
	m.write(func(w *Writes) {
		var err error
		m.stack, err = Restack(m.db, w, actor.At(time.Now()))
		require.NoError(m.t, err)
	})
	return m
}

func (m *appModel) settle() {
	m.apply(m.entries...)
	m.entries = nil
	clear(m.pending)
}

func (m *appModel) layers() []Layer {
	r, err := m.OpenAppRows()
	require.NoError(m.t, err)
	require.NoError(m.t, r.Close())
	return r.list.closed
}

// mergeOf prepares a merge of the layers from one up to another.
func (m *appModel) mergeOf(from, to int) *merge {
	c := &candidate{planner: planner{layers: m.layers(), busy: map[layerID]bool{}}, shard: m.Shard}
	return m.merger.newMerge(c, planOf(c.layers[from:to]))
}

func (m *appModel) mergeAll() {
	require.NoError(m.t, m.mergeOf(0, len(m.layers())).run(m.t.Context(), unguarded))
}

// testChange is one repo's change.
type testChange struct {
	*Draft
	m      *appModel
	writes *Writes
}

func (m *appModel) begin(repo uint32) *testChange {
	c := &testChange{m: m, writes: m.Shard.NewWrites()}
	c.Draft = NewDraft(m.Shard, repo, c)
	return c
}

func (c *testChange) NewID() uint64            { c.m.lastID++; return c.m.lastID }
func (c *testChange) Writes() (*Writes, error) { return c.writes, nil }

func (c *testChange) Earlier(k []byte, stages []Layer) ([]byte, error) {
	c.sendAhead()
	r, err := c.m.OpenAppRows()
	require.NoError(c.m.t, err)
	defer r.Close()
	return r.Earlier(k, stages, pendingOf(c.m.pending[c.repo]...))
}

func (c *testChange) sendAhead() {
	c.m.apply(c.writes)
	c.writes = c.m.Shard.NewWrites()
}

func (c *testChange) publish() {
	defer c.Close()
	m, entry, now := c.m, c.m.Shard.NewWrites(), actor.At(time.Now())
	stages, err := c.Finish(false)
	require.NoError(m.t, err)
	m.stack.Add(entry, c.writes, c.repo, now)
	m.stack.Publish(entry, stages, now)
	if m.entries, m.pending[c.repo] = append(m.entries, entry), append(m.pending[c.repo], c.writes); stages != nil {
		m.settle()
	}
}

// name has the bytes that an index key must escape, and a long shared start.
func (m *appModel) name() []byte {
	return m.text(5, "\x00", "\x01", "\xff", "a", "sixteen bytes...")
}

// draft makes n writes of a repo, reading its own as it goes. It fills so many stages on the way.
func (m *appModel) draft(repo uint32, n, spills int) *testChange {
	d := m.begin(repo)
	for i := range n {
		s, name := Space{testApps[m.rng.IntN(2)], repo}, m.name()
		at, value := place{s.App, repo, string(name)}, m.text(3, "v", "\x00", strings.Repeat("long", 130))
		if m.rng.IntN(4) == 0 {
			value = nil
		}
		keep := func(rows map[place]string) {
			if rows[at] = string(value); value == nil {
				delete(rows, at)
			}
		}
		switch m.rng.IntN(4) {
		case 0:
			d.Put(s, name, value)
			keep(m.private)
		case 1:
			d.Index(s, name, value)
			keep(m.index)
		case 2:
			for range 1 + m.rng.IntN(2) {
				delta := m.rng.Int64N(5) - 2
				d.Add(s, name, delta)
				m.sums[place{s.App, 0, at.name}] += delta
			}
		default:
			m.same(m.private, at, d.Get(s, name))
		}
		if spills > 0 && i%(n/spills) == n/spills/2 {
			d.stage()
		}
	}
	return d
}

func (m *appModel) same(rows map[place]string, at place, have []byte) {
	if want, ok := rows[at]; ok != (have != nil) || want != string(have) {
		require.Failf(m.t, "wrong value", "%+v: want %q (%v), have %q", at, want, ok, have)
	}
}

func (m *appModel) compare() {
	app := testApps[m.rng.IntN(2)]
	var names [][]byte
	var want []int64
	rows, err := m.OpenAppRows()
	require.NoError(m.t, err)
	for range 20 {
		name, repo := m.name(), 1+m.rng.Uint32N(3)
		names, want = append(names, name), append(want, m.sums[place{app, 0, string(name)}])
		at := place{app, repo, string(name)}
		have, err := rows.Private(Space{app, repo}, name)
		require.NoError(m.t, err)
		m.same(m.private, at, have)
		have, err = rows.Indexed(Space{app, repo}, name)
		require.NoError(m.t, err)
		m.same(m.index, at, have)
	}
	require.NoError(m.t, rows.Close())
	sums, err := m.Sums(app, names)
	require.NoError(m.t, err)
	require.Equal(m.t, want, sums)

	prefix := m.text(2, "\x00", "\xff", "a")
	var with [][]byte
	for range m.rng.IntN(3) {
		with = append(with, m.text(1, "\x00", "\xff", "a"))
	}
	var places []place
	for at := range m.index {
		if at.app == app && at.repo != 3 && strings.HasPrefix(at.name, string(prefix)) && !slices.ContainsFunc(with, func(other []byte) bool {
			_, ok := m.index[place{app, at.repo, string(other) + at.name[len(prefix):]}]
			return !ok
		}) {
			places = append(places, at)
		}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.repo, b.repo)) })
	for _, reverse := range []bool{false, true} {
		rest := places
		for r := (Range{Prefix: prefix, With: with, Reverse: reverse, Limit: 1 + len(places)/3}); ; {
			var page []IndexEntry
			require.NoError(m.t, m.Scan(app, r, func(e IndexEntry) bool {
				if e.DID != "" {
					page = append(page, e)
				}
				return len(page) < r.Limit
			}))
			require.Len(m.t, page, min(r.Limit, len(rest)))
			for i, e := range page {
				if at := rest[i]; string(e.Key) != at.name || string(e.Value) != m.index[at] || e.DID != fmt.Sprint("did:test:", at.repo) {
					require.Failf(m.t, "wrong index entry", "want %+v, have %+v", at, e)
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
	eachSeed(t, 4, func(t *testing.T, d *disk) {
		m := newAppModel(d).lead()
		var slow *merge
		for range 60 {
			repo, layers := 1+d.rng.Uint32N(3), len(m.layers())
			switch n := d.rng.IntN(10); {
			case n < 2:
				before := *m
				before.private, before.index, before.sums = maps.Clone(m.private), maps.Clone(m.index), maps.Clone(m.sums)
				c := m.draft(repo, 1500, d.rng.IntN(3))
				c.sendAhead()
				before.compare() // Until its last write, readers must see none of it.
				c.publish()
			case n < 3:
				m.lead()
			case n < 6 && layers > 0:
				from := d.rng.IntN(layers)
				job := m.mergeOf(from, from+1+d.rng.IntN(layers-from))
				if slow != nil && slices.ContainsFunc(job.inputs, func(l Layer) bool { return slices.Contains(slow.inputs, l) }) {
					job, slow = slow, nil
				} else if slow == nil && d.rng.IntN(2) == 0 {
					slow = job
					continue
				}
				require.NoError(t, job.run(t.Context(), unguarded))
			default:
				for range 1 + d.rng.IntN(6) {
					m.draft(1+d.rng.Uint32N(3), d.rng.IntN(60), 0).publish()
				}
				m.settle()
			}
			m.compare()
		}
		m.lead().mergeAll()
		m.compare()
		require.Zero(t, d.count(kv.TagStage)+d.count(kv.TagOpened))
		rows := len(m.private) + len(m.index) + len(slices.DeleteFunc(slices.Collect(maps.Values(m.sums)), func(n int64) bool { return n == 0 }))
		require.EqualValues(t, rows, m.layers()[0].rows, "deletions and sums of zero are left out")
	})
}

func TestALargeDraftMakesStagesByItself(t *testing.T) {
	m := newAppModel(newDisk(t, 1)).lead()
	c, s, value := m.begin(1), Space{1, 1}, bytes.Repeat([]byte("x"), 64<<10)
	const n = 2*draftBytes/(64<<10) + 1
	for i := range n {
		c.Put(s, fmt.Append(nil, i), value)
		c.Add(s, nil, 1)
	}
	require.Equal(t, value, c.Get(s, []byte("0")))
	c.publish()
	require.Len(t, m.layers(), 3)
	sums, err := m.Sums(1, [][]byte{nil})
	require.NoError(t, err)
	require.Equal(t, []int64{n}, sums)
}

type failingChange struct{ testChange }

func (*failingChange) Writes() (*Writes, error) { return nil, os.ErrClosed }

func TestADraftThatCannotWriteAStageFails(t *testing.T) {
	d := NewDraft(0, 1, &failingChange{testChange{m: &appModel{}}})
	defer d.Close()
	d.Put(Space{1, 1}, nil, make([]byte, draftBytes))
	_, err := d.Finish(false)
	require.ErrorIs(t, err, os.ErrClosed)
}

func TestAbandonLeavesOtherIDsAlone(t *testing.T) {
	d := newDisk(t, 1)
	for id := range uint64(3) {
		d.write(func(w *Writes) {
			w.Intend(id)
			for i := range 1 + 600*id {
				w.PutRunPart(id, i, nil)
			}
			w.set(d.Shard.key(kv.TagStage).U64(id).Str("key"), nil)
			w.set(d.Shard.key(kv.TagPack).U64(id).Str("path"), nil)
		})
	}
	for _, id := range []uint64{0, 2} {
		d.write(func(w *Writes) { require.NoError(t, w.Abandon(d.View, id)) })
	}
	ids, err := d.Intents()
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, ids)
	require.Equal(t, []int{601, 1, 1}, []int{d.count(kv.TagRun), d.count(kv.TagStage), d.count(kv.TagPack)})
}
