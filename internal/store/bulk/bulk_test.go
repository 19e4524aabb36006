package bulk_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

func TestPutMovesEachLargeValueOnce(t *testing.T) {
	n, moved := open(t, vfs.NewMem()), 0
	for range 300 {
		var pins bulk.Pins
		whole := batchOf(n.someChanges(1))
		lean, err := n.files.Put(1, whole, &pins)
		require.NoError(t, err)
		require.Zero(t, bulk.Bytes(lean))
		moved += bulk.Bytes(whole)

		// An entry may join a lean batch with one that is not.
		more := batchOf(n.someChanges(1))
		whole, moved = append(whole, more[12:]...), moved+bulk.Bytes(more)
		lean, err = n.files.Put(1, append(bytes.Clone(lean), more[12:]...), &pins)
		require.NoError(t, err)
		require.Equal(t, n.rowsIn(whole), n.rowsIn(lean))
	}
	require.Len(t, n.onDisk(), moved)
	require.EqualValues(t, moved, n.files.DiskBytes())
}

func TestNothingIsMovedUnlessAllowed(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.files.Allow(func() bool { return false })
	n.fill(0, 20)
	require.Empty(t, n.names())
	require.Zero(t, n.files.Mark())

	n.files.Allow(func() bool { return true })
	n.fill(10, 30)
	n.settle()
	n.requireRows(n.db, n.want)
	require.Len(t, n.onDisk(), 20*fileBytes/8)
}

func TestGarbageIsBounded(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.fill(0, 400)
	for round := range 5 {
		for range 100 {
			i := n.rand.IntN(400)
			n.fill(i, i+1)
		}
		n.settle()
		n.requireRows(n.db, n.want)
		require.LessOrEqual(t, len(n.onDisk()), n.liveBytes()*5/4+fileBytes, "round %d", round)
		require.Greater(t, len(n.onDisk()), n.liveBytes(), "a little garbage is not worth a rewrite")
	}
}

// A shard of a small mirror has no other file.
func TestGarbageIsBoundedInTheFileBeingWritten(t *testing.T) {
	for _, c := range []struct {
		tight      bool
		dead, kept int
	}{{false, 5, 30}, {false, 7, 23}, {true, 1, 30}, {true, 2, 28}} {
		n := open(t, vfs.NewMem())
		n.files.Room = func() (uint64, bool) { return 1 << 30, c.tight }
		for i := range 30 {
			n.write(1, rows{key(1, kv.TagPack, i): n.value(1024)})
		}
		for i := range c.dead {
			n.write(1, rows{key(1, kv.TagPack, i): nil})
		}
		n.settle()
		require.Equal(t, c.kept*1024, len(n.onDisk()), "%+v", c)
		n.requireRows(n.db, n.want)
	}
}

func TestADeletedShardLeavesNoFile(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.fill(0, 20)
	n.collect()
	var b pebble.Batch
	require.NoError(t, b.DeleteRange([]byte{0, 1}, []byte{0, 2}, nil))
	n.commit(1, b.Repr())
	n.files.Recount(1)
	require.NoError(t, n.files.Collect(t.Context(), n.now))
	require.Empty(t, n.names())
	require.Zero(t, n.files.DiskBytes())
}

// Each sweep reads the small packs of all the shard's small repos too.
func TestAStreamWithManySmallValuesIsSweptLessOften(t *testing.T) {
	n, small := open(t, vfs.NewMem()), rows{}
	for i := range 12_800 {
		small[key(1, kv.TagPack, 0)+fmt.Sprint(i)] = n.value(100)
	}
	n.write(1, small)
	n.fill(1, 2)
	n.collect()
	n.collect()
	n.write(1, rows{key(1, kv.TagPack, 1): nil})
	began := n.now
	for len(n.names()) > 0 && n.now.Sub(began) < time.Hour {
		n.now = n.now.Add(time.Second)
		require.NoError(t, n.files.Collect(t.Context(), n.now))
	}
	require.InDelta(t, 100+120, n.now.Sub(began).Seconds(), 2, "its rest, and the wait for a flush")
}

func TestStagesThatAreStillDyingAreNotMoved(t *testing.T) {
	n := open(t, vfs.NewMem())
	for i := range 16 {
		n.write(1, rows{key(1, kv.TagStage, i): n.value(fileBytes / 8)})
	}
	names := n.names()
	for i := range 15 {
		n.write(1, rows{key(1, kv.TagStage, i): nil})
		n.collect()
		require.Subset(t, names, n.names())
	}
	n.settle()
	require.Len(t, n.onDisk(), fileBytes/8)
	n.requireRows(n.db, n.want)
}

func TestRestartsLeaveFewFiles(t *testing.T) {
	fs, want := vfs.NewMem(), rows{}
	for i := range 30 {
		n := open(t, fs)
		n.want = want
		n.write(1, rows{key(1, kv.TagPack, i): n.value(1024)})
		n.settle()
		require.Less(t, len(n.names()), 12)
		require.NoError(t, n.db.Flush())
		n.requireRows(n.db, n.want)
		want = n.want
		n.close()
	}
}

func TestWhatMayStillBeReadStays(t *testing.T) {
	// Each returns a check of what it holds, which also lets go.
	holders := map[string]func(*node) (bulk.Erasure, func()){
		"a snapshot": func(n *node) (bulk.Erasure, func()) {
			view, want := n.db.NewSnapshot(), n.want
			return bulk.BeingRead, func() { n.requireRows(view, want); require.NoError(n, view.Close()) }
		},
		"an iterator": func(n *node) (bulk.Erasure, func()) {
			values, want := bulk.NewReader(n.db), n.want
			it, _ := n.db.NewIter(nil)
			return bulk.BeingRead, func() {
				found, err := readRows(it, &values)
				require.NoError(n, err)
				require.True(n, maps.EqualFunc(want, found, bytes.Equal))
				values.Close()
				require.NoError(n, it.Close())
			}
		},
		"the log": func(n *node) (bulk.Erasure, func()) {
			var put, taken, pins bulk.Pins
			whole := batchOf(rows{key(1, kv.TagPack, 99): n.value(2000)})
			lean, err := n.files.Put(1, whole, &put)
			require.NoError(n, err)
			n.pin(lean, &taken)
			put.Release()
			pins.Take(&taken)
			return bulk.Pinned, func() {
				require.Equal(n, n.rowsIn(whole), n.rowsIn(lean))
				pins.Release()
			}
		},
	}
	for name, hold := range holders {
		t.Run(name, func(t *testing.T) {
			n := open(t, vfs.NewMem())
			n.fill(0, 20)
			waits, check := hold(n)
			for i := 0; i < 20; i += 2 {
				n.write(1, rows{key(1, kv.TagPack, i): nil})
			}
			n.settle()
			mark := n.files.Mark()
			require.Equal(t, waits, n.erase(mark))
			check()
			require.Equal(t, bulk.Erased, n.erase(mark))
			require.Len(t, n.onDisk(), n.liveBytes())
			n.requireRows(n.db, n.want)
		})
	}
}

func TestErasureRewritesOnlyFilesWithGarbage(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.fill(0, 84)
	names := n.names()
	first, last := key(1, kv.TagPack, 3), key(1, kv.TagPack, 83)
	secrets := [][]byte{n.want[first][:16], n.want[last][:16]}
	require.Equal(t, bulk.Erased, n.erase(n.files.Mark())) // What it finds must not count for the next.
	n.write(1, rows{first: nil, last: nil})
	n.settle()
	require.Equal(t, names, n.names())

	require.Equal(t, bulk.Erased, n.erase(n.files.Mark()))
	for _, secret := range secrets {
		require.False(t, bytes.Contains(n.onDisk(), secret))
	}
	require.Subset(t, n.names(), names[1:len(names)-1])
	n.requireRows(n.db, n.want)
}

func TestAnErasureLeavesNothingThatWasDeadAtItsMark(t *testing.T) {
	n, written := open(t, vfs.NewMem()), map[string]string{} // a word of each value, and its key
	for range 600 {
		switch shard := uint16(n.rand.IntN(3)); n.rand.IntN(8) {
		case 0:
			n.collect()
		case 1, 2:
			n.write(shard, rows{key(shard, kv.TagPack, n.rand.IntN(12)): nil})
		case 3, 4:
			changes := n.someChanges(shard)
			n.write(shard, changes)
			for k, value := range changes {
				if value != nil {
					written[string(value[:16])] = k
				}
			}
		default:
			mark := n.files.Mark()
			if n.rand.IntN(4) == 0 {
				require.NoError(t, n.db.Flush())
				n.close()
				again := open(t, n.fs)
				again.want, again.rand, n = n.want, n.rand, again
			}
			require.Equal(t, bulk.Erased, n.erase(mark))
			disk := n.onDisk()
			for word, k := range written {
				if !bytes.HasPrefix(n.want[k], []byte(word)) {
					require.False(t, bytes.Contains(disk, []byte(word)))
					delete(written, word)
				}
			}
			n.requireRows(n.db, n.want)
		}
	}
}

func TestALongViewDoesNotDoubleTheFiles(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.fill(0, 800)
	view := n.db.NewSnapshot()
	for i := 0; i < 800; i += 3 {
		n.write(1, rows{key(1, kv.TagPack, i): nil})
	}
	mark := n.files.Mark()
	require.Equal(t, bulk.BeingRead, n.erase(mark))
	n.settle()
	require.Less(t, len(n.onDisk()), (100+25)*fileBytes)
	require.NoError(t, view.Close())
	n.collect()
	require.Equal(t, bulk.Erased, n.erase(mark))
	require.Len(t, n.onDisk(), n.liveBytes())
}

func TestErasureWaitsForRoom(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.fill(0, 40)
	for i := 0; i < 40; i += 8 {
		n.write(1, rows{key(1, kv.TagPack, i): nil})
	}
	room, mark := uint64(fileBytes), n.files.Mark()
	n.files.Room = func() (uint64, bool) { return room, true }
	require.Equal(t, bulk.OutOfSpace, n.erase(mark))
	require.Len(t, n.onDisk(), 5*fileBytes)
	room *= 2 // for one file at a time
	require.Equal(t, bulk.Erased, n.erase(mark))
	require.Len(t, n.onDisk(), n.liveBytes())
}

func (n *node) rewrite(name string, content []byte) {
	f, err := n.fs.Create("data/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(n, err)
	_, err = f.Write(content)
	require.NoError(n, err)
	require.NoError(n, f.Close())
}

func TestDamage(t *testing.T) {
	for what, spoil := range map[string]func(*node, string){
		"a flipped bit": func(n *node, name string) { b := n.content(name); b[len(b)-1] ^= 1; n.rewrite(name, b) },
		"cut short":     func(n *node, name string) { n.rewrite(name, n.content(name)[:fileBytes-1]) },
		"another file":  func(n *node, name string) { n.rewrite(name, n.content(n.names()[1])) },
		"missing":       func(n *node, name string) { require.NoError(n, n.fs.Remove("data/"+name)) },
	} {
		t.Run(what, func(t *testing.T) {
			n := open(t, vfs.NewMem())
			n.fill(0, 20)
			n.requireRows(n.db, n.want)
			name := n.names()[0]
			spoil(n, name)
			n.files.Reopen(1)
			_, err := read(n.db)
			require.True(t, pebbledb.IsBadFile(err), err)
			require.Equal(t, "data/"+name, <-n.damaged)

			// The collector neither hides the damage, nor stops for it.
			n.write(1, rows{key(1, kv.TagPack, 0): nil, key(1, kv.TagPack, 8): nil})
			_, _ = n.files.Erase(t.Context(), n.files.Mark())
			require.NotContains(t, n.names(), "000002-1.packs")
			_, err = read(n.db)
			require.True(t, pebbledb.IsBadFile(err), err)

			n.fill(1, 8)
			require.Equal(t, bulk.Erased, n.erase(n.files.Mark()))
			n.requireRows(n.db, n.want)
			require.Len(t, n.onDisk(), n.liveBytes())
		})
	}
}

func TestNothingIsAppendedToALostFile(t *testing.T) {
	for what, lose := range map[string]func(*node, string){
		"deleted":       func(n *node, name string) { require.NoError(n, n.fs.Remove("data/"+name)) },
		"an older copy": func(n *node, name string) { n.rewrite(name, n.content(name)[:fileBytes/8]) },
	} {
		t.Run(what, func(t *testing.T) {
			n := open(t, vfs.NewMem())
			n.fill(0, 2)
			name := n.names()[0]
			n.requireRows(n.db, n.want)
			lose(n, name)
			n.fill(0, 1)
			require.Len(t, n.damaged, 1)
			require.Equal(t, "data/"+name, <-n.damaged)
			_, err := read(n.db)
			require.ErrorIs(t, err, bulk.ErrDamaged)

			n.fill(1, 2) // as a repair does
			n.requireRows(n.db, n.want)
			n.settle()
			require.Len(t, n.onDisk(), n.liveBytes())
			require.EqualValues(t, n.liveBytes(), n.files.DiskBytes())
		})
	}
}

// The newest file's name is used again if that file is lost, so its refs then point at other values.
func TestADamagedRefKeepsNoErasedValue(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.fill(0, 1)
	require.NoError(t, n.db.Flush())
	name := n.names()[0]
	n.close()
	require.NoError(t, n.fs.Remove("data/"+name))

	n = open(t, n.fs)
	erased := bytes.Repeat([]byte("somebody's record"), 300)
	n.write(1, rows{key(1, kv.TagPack, 1): erased})
	n.write(1, rows{key(1, kv.TagPack, 1): nil})
	require.Equal(t, bulk.Erased, n.erase(n.files.Mark()))
	require.False(t, bytes.Contains(n.onDisk(), erased[:16]))
	_, err := read(n.db)
	require.ErrorIs(t, err, bulk.ErrDamaged)
}

func TestLostFilesAreReportedUnread(t *testing.T) {
	for what, count := range map[string]int{"one": 1, "all": 3} {
		t.Run(what, func(t *testing.T) {
			n := open(t, vfs.NewMem())
			n.fill(0, 20)
			n.write(0, rows{key(0, kv.TagPack, 0): n.value(2000), key(0, kv.TagStage, 0): n.value(2000)})
			n.write(2, rows{key(2, kv.TagPack, 0): n.value(2000), key(2, kv.TagState, 0): n.value(bulk.RefLen)})
			require.NoError(t, n.db.Flush())
			lost := n.names()[:count]
			n.close()
			for _, name := range lost {
				require.NoError(t, n.fs.Remove("data/"+name))
			}
			n = open(t, n.fs)
			n.files.Recount(1)
			require.ErrorIs(t, n.files.Collect(t.Context(), n.now), bulk.ErrDamaged)
			require.Len(t, n.damaged, 1)
			require.Equal(t, "data/"+lost[count-1], <-n.damaged)
		})
	}
}

func TestAFailedSyncIsNotForgotten(t *testing.T) {
	var failing atomic.Bool
	n := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && failing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	n.fill(0, 1)
	failing.Store(true)
	require.ErrorIs(t, n.files.Sync(1), syscall.EIO)
	require.ErrorIs(t, n.files.Sync(1), syscall.EIO)
	_, _, err := n.files.Append(bulk.Stream{Shard: 2}, []byte("x"), new(bulk.Pins))
	require.ErrorIs(t, err, syscall.EIO)
}

type countingFS struct {
	vfs.FS
	open, most *atomic.Int32
}

type countedFile struct {
	vfs.File
	open *atomic.Int32
}

func (f countedFile) Close() error { f.open.Add(-1); return f.File.Close() }

func (c countingFS) count(f vfs.File, err error) (vfs.File, error) {
	c.most.Store(max(c.most.Load(), c.open.Add(1)))
	return countedFile{f, c.open}, err
}

func (c countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.count(c.FS.Create(name, category))
}

func (c countingFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return c.count(c.FS.Open(name))
}

func (c countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return c.count(c.FS.OpenReadWrite(name, category))
}

func TestOpenFilesAreBounded(t *testing.T) {
	disk := memdisk.New()
	fs := countingFS{disk, new(atomic.Int32), new(atomic.Int32)}
	db, err := pebble.Open("data", &pebble.Options{FS: disk, DisableWAL: true})
	require.NoError(t, err)
	files, err := bulk.Open(db, bulk.Options{FS: fs, Dir: "data", MostOpen: 8, FileBytes: fileBytes})
	require.NoError(t, err)
	files.Allow(func() bool { return true })
	n := &node{T: t, fs: disk, db: db, files: files, want: rows{}, rand: rand.New(rand.NewPCG(1, 2))}
	for i := range 500 {
		n.write(uint16(i%20), n.someChanges(uint16(i%20)))
	}
	n.requireRows(db, n.want)
	require.LessOrEqual(t, fs.most.Load(), int32(8+1))
	require.NoError(t, files.SyncAll())
	after := &node{T: t, fs: disk.CrashClone(vfs.CrashCloneCfg{})}
	require.Equal(t, n.onDisk(), after.onDisk())
	require.NoError(t, files.Close())
	require.Zero(t, fs.open.Load())
	n.close()
}

func TestAMovePutsNoOlderValueBack(t *testing.T) {
	var moving atomic.Bool
	var n *node
	n = open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && moving.Swap(false) {
			n.write(1, rows{key(1, kv.TagPack, 1): nil, key(1, kv.TagPack, 2): n.value(2000), key(1, kv.TagPack, 3): n.value(10)})
		}
		return nil
	})))
	n.fill(0, 8)
	n.write(1, rows{key(1, kv.TagPack, 0): nil})
	moving.Store(true)
	require.Equal(t, bulk.Erased, n.erase(n.files.Mark()))
	require.False(t, moving.Load())
	n.requireRows(n.db, n.want)
}

func TestMovesRaceWithCommitsAndReads(t *testing.T) {
	n := open(t, vfs.NewMem())
	var wg sync.WaitGroup
	var done atomic.Bool
	var erasures atomic.Int32
	defer wg.Wait()
	defer done.Store(true)
	wg.Go(func() {
		for ; !done.Load(); erasures.Add(1) {
			_, err := n.files.Erase(t.Context(), n.files.Mark())
			assert.NoError(t, err)
		}
	})
	wg.Go(func() {
		for !done.Load() {
			view := n.db.NewSnapshot()
			_, err := read(view)
			assert.NoError(t, err)
			assert.NoError(t, view.Close())
		}
	})
	for erasures.Load() < 150 {
		n.write(1, n.someChanges(1))
		n.requireRows(n.db, n.want)
	}
}

// TestPowerLoss cuts the power before every change to the disk, while entries are logged lean or whole, stages are
// deleted with no entry, and files are collected and erased. The store must be as at some commit, and the log must finish it.
func TestPowerLoss(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); testPowerLoss(t, seed) })
	}
}

type entry struct {
	changes rows
	logged  []byte // nil for a write that bypasses the log
	pins    *bulk.Pins
}

func testPowerLoss(t *testing.T, seed uint64) {
	type cut struct {
		disk         *memdisk.Disk
		first, count int // of the entries in the log
	}
	var mu sync.Mutex
	var cuts []cut
	var log []entry
	disk, trimmed, luck := memdisk.New(), 0, rand.New(rand.NewPCG(seed, 0))
	n := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		named := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileSync
		if len(log) > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && (named || bulk.IsFile(strings.TrimPrefix(op.Path, "data/"))) {
			cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(3) * 50, RNG: luck}), trimmed, len(log)})
		}
		return nil
	})))
	root, err := disk.OpenDir("")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	n.rand = rand.New(rand.NewPCG(seed, 1))
	counter, states := key(1, kv.TagHeader, 0), []rows{{}}
	for i := range 48 {
		e := entry{changes: n.someChanges(1), pins: new(bulk.Pins)}
		if i%5 == 4 {
			e.changes = rows{key(1, kv.TagStage, n.rand.IntN(12)): nil, key(1, kv.TagStage, n.rand.IntN(12)): nil}
		}
		e.changes[counter] = []byte{byte(i + 1)}
		if i%5 != 4 {
			e.logged = batchOf(e.changes)
		}
		sideLoaded := i%5 < 2
		if sideLoaded {
			e.logged, err = n.files.Put(1, e.logged, e.pins)
			require.NoError(t, err)
			require.NoError(t, n.files.Sync(1))
		}
		mu.Lock()
		log, states = append(log, e), append(states, states[i].with(e.changes))
		mu.Unlock()
		if sideLoaded {
			n.commit(1, e.logged)
		} else {
			n.write(1, e.changes)
		}
		switch n.rand.IntN(8) {
		case 0, 1:
			require.NoError(t, n.db.Flush())
			mu.Lock()
			for ; trimmed < len(log); trimmed++ {
				log[trimmed].pins.Release()
			}
			mu.Unlock()
		case 2, 3, 4:
			n.collect()
		case 5:
			n.erase(n.files.Mark())
		}
	}
	n.close()
	require.Greater(t, len(cuts), 150)
	for _, c := range cuts {
		after := open(t, c.disk)
		found, err := read(after.db)
		require.NoError(t, err)
		applied := int(append(found[counter], 0)[0])
		require.GreaterOrEqual(t, applied, c.first)
		after.requireRows(after.db, states[applied])

		var pins bulk.Pins
		for _, e := range log[c.first:c.count] {
			after.pin(e.logged, &pins)
		}
		after.erase(after.files.Mark())
		for _, e := range log[applied:c.count] {
			if e.logged != nil {
				after.commit(1, e.logged)
				found = found.with(e.changes)
			}
		}
		after.requireRows(after.db, found)
		pins.Release()
		require.Equal(t, bulk.Erased, after.erase(after.files.Mark()))
		after.requireRows(after.db, found)
		require.EqualValues(t, len(after.onDisk()), after.files.DiskBytes())
		require.Empty(t, after.damaged)
		after.close()
	}
}
