package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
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
	stages         map[uint32]*Drain // by repo
}

func newAppModel(d *disk) *appModel {
	d.write(func(w *Writes) {
		for repo, status := range map[uint32]string{1: "", 2: "", 3: "takendown"} {
			w.PutState(fmt.Sprint("did:test:", repo), &actor.State{}, &actor.State{ID: repo, Root: verify.EmptyRoot, Status: status})
		}
	})
	return &appModel{d, map[place]string{}, map[place]string{}, map[place]int64{}, map[uint32]*Drain{}}
}

// name has the bytes that an index key must escape, and a long shared start.
func (m *appModel) name() []byte {
	return m.text(5, "\x00", "\x01", "\xff", "a", "sixteen bytes...")
}

func (m *appModel) stage(repo uint32) uint64 {
	if d := m.stages[repo]; d != nil {
		return d.Stage
	}
	return 0
}

// draft makes n writes of a repo, reading its own as it goes. It spills so many times.
func (m *appModel) draft(repo uint32, n, spills int, pending Pending) *Draft {
	d := NewDraft()
	d.TempDir = m.t.TempDir()
	d.Earlier = func(k []byte) ([]byte, error) { return m.Earlier(k, m.stage(repo), pending) }
	for i := range n {
		s, name := Space{m.Shard, testApps[m.rng.IntN(2)], repo}, m.name()
		at, value := place{s.App, repo, string(name)}, m.text(3, "v", "\x00", strings.Repeat("long", 50))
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
			m.samePrivate(at, d.Get(s, name))
		}
		if spills > 0 && i%(n/spills) == n/spills/2 {
			require.NoError(m.t, d.spill())
		}
	}
	return d
}

func (m *appModel) samePrivate(at place, have []byte) {
	if want, ok := m.private[at]; ok != (have != nil) || want != string(have) {
		require.Failf(m.t, "wrong private key", "%+v: want %q (%v), have %q", at, want, ok, have)
	}
}

// publish makes a large change. Until its last write, readers must see none of it.
func (m *appModel) publish(repo uint32, stage uint64) {
	before := &appModel{m.disk, maps.Clone(m.private), maps.Clone(m.index), maps.Clone(m.sums), m.stages}
	d := m.draft(repo, 6000, m.rng.IntN(3), nil)
	defer d.Close()
	w := m.Shard.NewWrites()
	require.NoError(m.t, d.Stage(m.Shard, stage, func() (*Writes, error) { return w, nil }))
	require.Greater(m.t, w.Rows(), 2, "too few chunks to test")
	m.apply(w)
	before.compare()
	m.write(func(w *Writes) { w.Publish(stage) })
	m.stages[repo] = &Drain{Stage: stage}
}

// step adds to pending a small change or a piece of the drain.
func (m *appModel) step(repo uint32, pending Pending) Pending {
	own, drain := m.Shard.NewWrites(), m.stages[repo]
	if drain != nil && m.rng.IntN(2) == 0 {
		done, err := drain.Next(m.View, own, 1)
		if require.NoError(m.t, err); done {
			delete(m.stages, repo)
		}
		return append(pending, own)
	}
	d, later := m.draft(repo, m.rng.IntN(8), 0, pending), m.Shard.NewWrites()
	defer d.Close()
	require.True(m.t, d.Direct())
	require.NoError(m.t, d.WriteTo(later))
	if drain != nil {
		require.NoError(m.t, drain.MakeWay(m.View, own, later))
	}
	return append(pending, own, later)
}

func (m *appModel) compare() {
	app := testApps[m.rng.IntN(2)]
	var names [][]byte
	var want []int64
	for range 20 {
		name, repo := m.name(), 1+m.rng.Uint32N(3)
		names, want = append(names, name), append(want, m.sums[place{app, 0, string(name)}])
		have, err := m.Private(Space{m.Shard, app, repo}, name, m.stage(repo))
		require.NoError(m.t, err)
		m.samePrivate(place{app, repo, string(name)}, have)
	}
	sums, err := m.Sums(app, names)
	require.NoError(m.t, err)
	require.Equal(m.t, want, sums)

	prefix := m.text(2, "\x00", "\xff", "a")
	var places []place
	for at := range m.index {
		if at.app == app && at.repo != 3 && strings.HasPrefix(at.name, string(prefix)) {
			places = append(places, at)
		}
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.repo, b.repo)) })
	for _, reverse := range []bool{false, true} {
		rest := places
		for r := (Range{Prefix: prefix, Reverse: reverse, Limit: 1 + len(places)/3}); ; {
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

// Three repos, one of them hidden, publish stages and commit on top while these
// drain. Leaders change, which forgets how far each drain was.
func TestAppRowsAgreeWithMapsWhileStagesDrain(t *testing.T) {
	eachSeed(t, 6, func(t *testing.T, d *disk) {
		m := newAppModel(d)
		for stage := uint64(1); stage <= 5 || len(m.stages) > 0; {
			repo := 1 + d.rng.Uint32N(3)
			switch drain := m.stages[repo]; {
			case drain == nil && stage <= 5:
				m.publish(repo, stage)
				stage++
			case drain != nil && d.rng.IntN(5) == 0:
				*drain = Drain{Stage: drain.Stage}
			default:
				var pending Pending
				for range 1 + d.rng.IntN(4) {
					pending = m.step(repo, pending)
				}
				d.apply(pending...)
			}
			m.compare()
		}
		require.Zero(t, d.count(tagStage)+d.count(tagPublished))
	})
}

func TestALargeDraftSpillsByItselfAndCleansUp(t *testing.T) {
	m := newAppModel(newDisk(t, 1))
	d, s := NewDraft(), Space{m.Shard, 1, 1}
	dir, value := t.TempDir(), bytes.Repeat([]byte("x"), 64<<10)
	d.TempDir = dir
	const n = 2 * draftBytes / (64 << 10)
	for i := range n {
		d.Put(s, fmt.Append(nil, i), value)
		d.Add(s, nil, 1)
	}
	require.NotNil(t, d.scratch)
	require.Equal(t, value, d.Get(s, []byte("0")))
	m.write(func(w *Writes) { require.NoError(t, d.WriteTo(w)) })
	d.Close()
	sums, err := m.Sums(1, [][]byte{nil})
	require.NoError(t, err)
	require.Equal(t, []int64{n}, sums)
	require.Equal(t, n+1, m.count(tagApp))
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestADraftThatCannotSpillFails(t *testing.T) {
	d := NewDraft()
	defer d.Close()
	d.TempDir = t.TempDir() + "/missing"
	d.Put(Space{App: 1}, nil, make([]byte, draftBytes))
	require.Error(t, d.WriteTo(Shard(0).NewWrites()))
}

func TestAbandonLeavesOtherIDsAlone(t *testing.T) {
	d := newDisk(t, 1)
	for id := range uint64(3) {
		d.write(func(w *Writes) {
			w.Intend(id)
			for i := range 1 + 600*id {
				w.PutRunPart(id, i, nil)
			}
			w.set(d.Shard.key(tagStage).u64(id).str("key"), nil)
			w.set(d.Shard.key(tagPack).u64(id).str("path"), nil)
		})
	}
	for _, id := range []uint64{0, 2} {
		d.write(func(w *Writes) { require.NoError(t, w.Abandon(d.View, id)) })
	}
	ids, err := d.Intents()
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, ids)
	require.Equal(t, []int{601, 1, 1}, []int{d.count(tagRun), d.count(tagStage), d.count(tagPack)})
}
