package raftlog

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const testSegmentBytes = 16 << 10

func mustOpen(t *testing.T, fs vfs.FS) *Log {
	l, err := Open(Options{FS: fs, Dir: "/", SegmentBytes: testSegmentBytes})
	require.NoError(t, err)
	t.Cleanup(l.Close)
	return l
}

// entry has contents that follow from its name.
func entry(group uint16, p Position) *pb.Entry {
	data := bytes.Repeat(fmt.Append(nil, group, p), int(p.Index*p.Index+p.Term)%400)
	return &pb.Entry{Term: &p.Term, Index: &p.Index, Data: data}
}

func appendN(g *Group, n int) {
	for range n {
		_, _, last := g.State()
		g.Write(HardState{Term: 1}, entry(g.id, Position{1, last.Index + 1}))
	}
}

// trimNow returns once a trim has run, and its files are gone.
func trimNow(l *Log, limit int64) {
	l.Trim(Limits{Kept: limit, Pinned: 2 * limit})
	for range 2 { // The first write may share the trim's round.
		l.Group(99).Write(HardState{})
	}
	gone := make(chan struct{})
	l.remover.then(func() { close(gone) })
	<-gone
}

func tear(fs *vfs.MemFS, rng *rand.Rand) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})
}

// model is a naive twin of a Group.
type model struct {
	hard    HardState
	terms   []uint64 // by index
	flushed uint64
}

func (m *model) last() uint64 { return uint64(len(m.terms) - 1) }

// check compares the entries up to last.
func (m *model) check(t *testing.T, g *Group, last uint64) {
	_, base, _ := g.State()
	require.LessOrEqual(t, base.Index, m.flushed)
	require.Equal(t, m.terms[base.Index], base.Term)
	entries, err := g.Entries(base.Index+1, last+1, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, int(last-base.Index))
	for i, e := range entries {
		index := base.Index + 1 + uint64(i)
		require.Equal(t, Position{m.terms[index], index}, Position{e.GetTerm(), e.GetIndex()})
		require.True(t, bytes.Equal(entry(g.id, Position{m.terms[index], index}).Data, e.Data))
	}
}

func TestAgainstAModelThroughCrashes(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			rng, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
			l := mustOpen(t, fs)
			models := make([]model, 4)
			for i := range models {
				models[i] = model{hard: HardState{Term: 1}, terms: []uint64{0}}
				l.Group(uint16(i)).Write(models[i].hard)
			}
			for range 400 {
				id := uint16(rng.IntN(1 + rng.IntN(len(models)))) // The last groups often stall.
				m, g := &models[id], l.Group(id)
				switch roll := rng.IntN(100); {
				case roll < 65:
					if roll < 8 { // A new leader overwrites the end.
						m.hard.Term++
						m.terms = m.terms[:1+m.flushed+rng.Uint64N(1+m.last()-m.flushed)]
					}
					var entries []*pb.Entry
					for range 1 + rng.IntN(3) {
						m.terms = append(m.terms, m.hard.Term)
						entries = append(entries, entry(id, Position{m.hard.Term, m.last()}))
					}
					m.hard.Vote, m.hard.Commit = rng.Uint64(), m.flushed
					g.Write(m.hard, entries...)
					g.Release(rng.Uint64N(m.last() + 1))
				case roll < 67: // A snapshot.
					m.hard.Term++
					m.terms = m.terms[:m.flushed+1]
					for range 1 + rng.IntN(9) {
						m.terms = append(m.terms, m.hard.Term)
					}
					m.flushed = m.last()
					g.Reset(m.hard, Position{m.hard.Term, m.last()})
				case roll < 94:
					m.flushed += rng.Uint64N(1 + m.last() - m.flushed)
					g.Retain(Retention{Flushed: m.flushed, Replicated: rng.Uint64N(m.last() + 1), Pinned: rng.Uint64N(m.last()+1) * rng.Uint64N(2)})
					l.Trim(Limits{Kept: int64(rng.IntN(4)) * testSegmentBytes, Pinned: int64(rng.IntN(8)) * testSegmentBytes}) // It races with what follows.
				default:
					// An unacknowledged entry may survive, or not.
					g.Append(m.hard, []*pb.Entry{entry(id, Position{m.hard.Term, m.last() + 1})}, nil)
					fs = tear(fs, rng)
					l = mustOpen(t, fs)
					if _, _, last := l.Group(id).State(); last.Index > m.last() {
						m.terms = append(m.terms, m.hard.Term)
					}
					for id, m := range models {
						hard, _, last := l.Group(uint16(id)).State()
						require.Equal(t, m.hard, hard)
						require.Equal(t, m.last(), last.Index)
						m.check(t, l.Group(uint16(id)), m.last())
					}
				}
			}
		})
	}
}

func TestRetention(t *testing.T) {
	l := mustOpen(t, vfs.NewMem())
	g := l.Group(0)
	appendN(g, 400)
	full := l.Bytes()
	first := func(r Retention, limit int64) uint64 {
		g.Retain(r)
		trimNow(l, limit)
		index, _ := g.FirstIndex()
		return index
	}
	require.EqualValues(t, 1, first(Retention{Replicated: 400}, 0), "nothing is flushed")
	require.EqualValues(t, 1, first(Retention{Flushed: 400}, 2*full), "a replica is behind")
	require.EqualValues(t, 1, first(Retention{Flushed: 400, Pinned: 1}, full*2/3), "a snapshot is being sent")
	require.InDelta(t, 85, first(Retention{Flushed: 400, Replicated: 100}, 2*full), 16)
	require.InDelta(t, 200, first(Retention{Flushed: 400, Pinned: 1}, full/4), 30, "the limit for snapshots")
	require.InDelta(t, 300, first(Retention{Flushed: 400}, full/4), 30)
}

func TestAPinKeepsOnlyItsOwnGroupInMemory(t *testing.T) {
	l, err := Open(Options{FS: vfs.NewMem(), Dir: "/", SegmentBytes: testSegmentBytes, MaxEntries: 100})
	require.NoError(t, err)
	defer l.Close()
	pinned, other := l.Group(0), l.Group(1)
	for range 400 {
		appendN(pinned, 1)
		appendN(other, 1)
	}
	pinned.Retain(Retention{Flushed: 400, Pinned: 1})
	other.Retain(Retention{Flushed: 400})
	trimNow(l, 1<<40)
	(&model{terms: append([]uint64{0}, slices.Repeat([]uint64{1}, 400)...), flushed: 1}).check(t, pinned, 400)
	first, _ := other.FirstIndex()
	require.Greater(t, first, uint64(340))

	full := l.Bytes()
	pinned.Retain(Retention{Flushed: 400})
	trimNow(l, 1<<40)
	require.Less(t, l.Bytes(), full/6)
}

func TestStalledGroupDoesNotHoldTheLog(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := mustOpen(t, fs)
	appendN(l.Group(0), 3)
	appendN(l.Group(1), 400)
	l.Group(1).Retain(Retention{Flushed: 400, Replicated: 400})
	trimNow(l, 0)
	require.Less(t, l.Bytes(), int64(2*testSegmentBytes))
	(&model{terms: []uint64{0, 1, 1, 1}}).check(t, mustOpen(t, fs.CrashClone(vfs.CrashCloneCfg{})).Group(0), 3)
}

func TestDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := mustOpen(t, fs)
	g := l.Group(0)
	appendN(g, 100)
	g.Release(100)

	missing := fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, missing.Remove(l.path(2, segmentSuffix)))
	require.NoError(t, missing.Remove(extentName)) // As in format 1.
	_, err := Open(Options{FS: missing, Dir: "/", SegmentBytes: testSegmentBytes})
	require.ErrorIs(t, err, ErrDamaged)

	data, err := fs.UnsafeGetFileDataBuffer(l.path(1, segmentSuffix))
	require.NoError(t, err)
	data[headerBytes] ^= 1
	_, err = g.Entries(1, 2, 0)
	require.ErrorIs(t, err, ErrDamaged)
	g.Retain(Retention{Flushed: 50})
	_, err = g.Entries(1, 2, 0)
	require.ErrorIs(t, err, raft.ErrCompacted, "a flushed entry is replaced by a snapshot")
}

func TestManySmallEntriesAreOverTheLimit(t *testing.T) {
	l, err := Open(Options{FS: vfs.NewMem(), Dir: "/", SegmentBytes: testSegmentBytes, MaxEntries: 100})
	require.NoError(t, err)
	defer l.Close()
	appendN(l.Group(0), 400)
	l.Group(0).Retain(Retention{Flushed: 400})
	trimNow(l, math.MaxInt64/2)
	first, _ := l.Group(0).FirstIndex()
	require.InDelta(t, 315, first, 15)
}
