package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// spoil flips a bit in one file, cuts it short or removes it. It favours the ends of the newest.
// A segment may lose its summary too.
func spoil(t *testing.T, fs *vfs.MemFS, rng *rand.Rand) (what string) {
	names, err := fs.List("/")
	require.NoError(t, err)
	slices.Sort(names)
	if rng.IntN(3) > 0 {
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
		names = names[rng.IntN(2)*(len(names)-1):]
	}
	dir, err := fs.OpenDir("/")
	require.NoError(t, err)
	defer func() { require.NoError(t, dir.Sync()) }()
	name := names[rng.IntN(len(names))]
	if stem, isSegment := strings.CutSuffix(name, segmentSuffix); isSegment && rng.IntN(2) == 0 {
		require.NoError(t, fs.RemoveAll(stem+summarySuffix))
	}
	data, err := fs.UnsafeGetFileDataBuffer(name)
	require.NoError(t, err)
	if len(data) == 0 || rng.IntN(4) == 0 {
		require.NoError(t, fs.Remove(name))
		return "removed " + name
	}
	data, at := slices.Clone(data), len(data)-1-rng.IntN(min(len(data), []int{100, len(data)}[rng.IntN(2)]))
	if rng.IntN(3) == 0 {
		data, what = data[:at], "cut"
	} else {
		data[at], what = data[at]^1<<rng.IntN(8), "flipped"
	}
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = f.Write(data)
	require.NoError(t, err)
	require.NoError(t, f.Sync())
	return fmt.Sprint(what, " ", name, " at ", at)
}

// openVerified opens a log as a node does whose data store has what the models have flushed.
func openVerified(t *testing.T, fs vfs.FS, models []model, onDamage func(error) error) (*Log, error) {
	l, err := Open(Options{FS: fs, Dir: "/", SegmentBytes: testSegmentBytes, HasExtent: true, OnDamage: onDamage})
	if err != nil {
		return nil, err
	}
	t.Cleanup(l.Close)
	for id, m := range models {
		if err := l.Group(uint16(id)).Verify(m.flushed); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// Whatever happens to one file, and to the extent, after a crash, the log has all that was acknowledged and not flushed, or
// says that it does not. A crash alone is never taken for damage, and going back leaves a sound log.
func TestDamageIsToldFromATear(t *testing.T) {
	reported, harmless := 0, 0
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			rng, fs := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
			l, models := mustOpen(t, fs), make([]model, 3)
			for i := range models {
				models[i] = model{hard: HardState{Term: 1}, terms: []uint64{0}}
				l.Group(uint16(i)).Write(models[i].hard)
			}
			for range 1 + rng.IntN(150) {
				id := uint16(rng.IntN(1 + rng.IntN(len(models))))
				m, g := &models[id], l.Group(id)
				switch roll := rng.IntN(100); {
				case roll < 85:
					m.terms = append(m.terms, 1)
					m.hard.Vote, m.hard.Commit = rng.Uint64(), m.flushed
					g.Write(m.hard, entry(id, Position{1, m.last()}))
				case roll < 98:
					m.flushed += rng.Uint64N(1 + m.last() - m.flushed)
					g.Retain(Retention{Flushed: m.flushed, Replicated: m.last()})
					l.Trim(Limits{Kept: int64(rng.IntN(3)) * testSegmentBytes})
				default:
					fs = tear(fs, rng)
					l = mustOpen(t, fs)
				}
			}
			fs = tear(fs, rng)
			what := spoil(t, fs, rng)
			if rng.IntN(8) == 0 {
				what += ", and emptied the extent"
				f, err := fs.Create(extentName, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				dir, err := fs.OpenDir("/")
				require.NoError(t, errors.Join(err, f.Sync(), dir.Sync()))
			}

			// holdsAll checks the entries that the data store lacks, and reports whether nothing is missing.
			holdsAll := func(l *Log) bool {
				all := true
				for id, m := range models {
					g := l.Group(uint16(id))
					hard, base, last := g.State()
					require.LessOrEqual(t, base.Index, m.flushed, what)
					require.LessOrEqual(t, hard.Commit, last.Index, what)
					for index := m.flushed + 1; index <= last.Index; index++ {
						got, err := g.Entries(index, index+1, 0)
						require.NoError(t, err, what)
						require.Equal(t, string(entry(g.id, Position{1, index}).Data), string(got[0].Data), what)
					}
					all = all && hard == m.hard && last.Index == m.last()
				}
				return all
			}
			l, err := openVerified(t, fs, models, nil)
			if err == nil {
				harmless++
				require.True(t, holdsAll(l), what)
				return
			}
			reported++
			require.ErrorIs(t, err, ErrDamaged, what)
			fs = tear(fs, rng)
			_, err = openVerified(t, fs, models, nil)
			require.ErrorIs(t, err, ErrDamaged, "a second start must refuse too: %s", what)

			fs = tear(fs, rng)
			l, err = openVerified(t, fs, models, func(error) error { return nil })
			require.NoError(t, err, what)
			holdsAll(l)
			l, err = openVerified(t, tear(fs, rng), models, nil)
			require.NoError(t, err, "the log must be sound after going back: %s", what)
			holdsAll(l)
		})
	}
	require.Greater(t, min(reported, harmless), 50)
}

func TestFormat1ShowsDamageByWhatFollowsIt(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := mustOpen(t, fs)
	appendN(l.Group(0), 8)
	open := func(change func(data []byte)) error {
		old := fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, old.Remove(extentName))
		data, err := old.UnsafeGetFileDataBuffer(l.path(1, segmentSuffix))
		require.NoError(t, err)
		change(data)
		l, err := Open(Options{FS: old, Dir: "/", SegmentBytes: testSegmentBytes})
		if err == nil {
			l.Close()
		}
		return err
	}
	require.NoError(t, open(func([]byte) {}))
	require.NoError(t, open(func(data []byte) { clear(data[len(data)-70:]) }), "a torn write")
	require.ErrorIs(t, open(func(data []byte) { data[len(data)/2] ^= 1 }), ErrDamaged)
}

// The lost write is its group's last, so no later record shows a gap.
func TestACutSegmentIsNoticedWithoutItsSummary(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := mustOpen(t, fs)
	appendN(l.Group(0), 3)
	sound := l.Bytes()
	l.Group(0).Write(HardState{Term: 1}, &pb.Entry{Term: new(uint64(1)), Index: new(uint64(4)), Data: make([]byte, testSegmentBytes)})
	whole := l.Bytes()
	appendN(l.Group(1), 1)
	open := func(size int64) error {
		left := fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, left.Remove(l.path(1, summarySuffix)))
		data, err := left.UnsafeGetFileDataBuffer(l.path(1, segmentSuffix))
		require.NoError(t, err)
		clear(data[size:])
		_, err = openVerified(t, left, nil, nil)
		return err
	}
	require.NoError(t, open(whole), "a summary alone can be made again")
	require.ErrorIs(t, open(sound), ErrDamaged)
}
