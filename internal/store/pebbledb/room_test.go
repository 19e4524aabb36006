package pebbledb

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
)

// smallDisk has a size, and notes the least that was ever free.
type smallDisk struct {
	vfs.FS
	size, least atomic.Int64
	lateBy      atomic.Int64           // how long the deletion of a blob file takes
	compacting  atomic.Pointer[func()] // is called as a compaction creates a file
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fn := d.compacting.Load(); fn != nil && category == compactionCategory {
		(*fn)()
	}
	return d.FS.Create(name, category)
}

func (d *smallDisk) used() (bytes int64) {
	names, _ := d.List("data")
	for _, name := range names {
		if info, err := d.Stat("data/" + name); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d *smallDisk) free() int64 { return d.size.Load() - d.used() }

func (d *smallDisk) leave(free int64) { d.size.Store(d.used() + free); d.least.Store(free) }

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.size.Load()), AvailBytes: uint64(max(d.free(), 0))}, nil
}

func (d *smallDisk) Remove(name string) error {
	if strings.HasSuffix(name, blobSuffix) {
		time.Sleep(time.Duration(d.lateBy.Load()))
	}
	d.least.Store(min(d.least.Load(), d.free()))
	return d.FS.Remove(name)
}

const testReserve = 4 << 20

// crampedStore has 12 MB that one compaction would write again.
func crampedStore(t *testing.T, valueBytes int) (*pebble.DB, *smallDisk, *Eraser) {
	o := image{}.mount(t)
	disk := &smallDisk{FS: o.FS}
	disk.leave(1 << 30)
	o.FS, o.Brake, o.Eraser, o.Reserve = disk, new(Brake), new(Eraser), func(vfs.DiskUsage) uint64 { return testReserve }
	db, err := Open(o)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, o.Brake.Close(db)) })
	fillTwice(t, db, 12<<20/valueBytes, valueBytes)
	synctest.Wait()
	return db, disk, o.Eraser
}

func TestACompactionGivesUpBeforeItFillsTheDisk(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range []int{500, 4000} { // kept in the tables, and in blob files
		for free, least := range map[int64]int64{10 << 20: testReserve / 2, 1 << 20: 1 << 19} {
			synctest.Test(t, func(t *testing.T) {
				db, disk, eraser := crampedStore(t, valueBytes)
				eraser.rewriting.Store(true)
				compact := func() error { defer synctest.Wait(); return db.Compact(t.Context(), []byte{0}, endOfKeys, false) }
				disk.leave(free)
				require.ErrorIs(t, compact(), ErrNoRoom)
				require.Greater(t, disk.least.Load(), least-5*claimBytes)
				require.Greater(t, disk.free(), free-claimBytes, "its output has stayed")

				disk.leave(12<<20 + testReserve)
				began := time.Now()
				require.NoError(t, compact())
				require.GreaterOrEqual(t, time.Since(began), roomRest)
			})
		}
	}
}

func TestACompactionsRoomIsBorrowedUntilItsFilesAreGone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		db, disk, eraser := crampedStore(t, 500)
		disk.leave(2 << 20)
		require.ErrorIs(t, db.Compact(t.Context(), []byte{0}, endOfKeys, false), ErrNoRoom)
		require.GreaterOrEqual(t, eraser.room.borrowed(), uint64(1<<20))
		time.Sleep(compactionLingers)
		require.Zero(t, eraser.room.borrowed())
	})
}

func TestAWipeThatHasLostItsRowsIsNotTakenForDone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		db, _, eraser := crampedStore(t, 500)
		require.NoError(t, eraser.BeginWipe(t.Context(), db, Wipes{Doing: map[int]uint32{0: 1}}))
		w := ReadWipes(db)
		require.NoError(t, db.Excise(t.Context(), ownRows))
		require.ErrorIs(t, eraser.AwaitPass(t.Context(), db, w, unhurried), errPassIncomplete)
	})
}

func TestAPassSkipsNothingForLackOfRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		db, disk, eraser := crampedStore(t, 4000)
		require.NoError(t, eraser.BeginWipe(t.Context(), db, Wipes{Doing: map[int]uint32{0: 1}}))
		step := func() (bool, error) { return eraser.Step(t.Context(), db, actor.At(time.Now()), EraseEvery) }
		disk.leave(testReserve)
		_, err := step()
		require.ErrorIs(t, err, ErrNoRoom)
		disk.leave(1 << 30)
		for worked := true; worked; {
			worked, err = step()
			require.NoError(t, err)
		}
		synctest.Wait()
		oldest, _, err := eraser.numbered("", blobSuffix)
		require.NoError(t, err)
		require.Greater(t, oldest, ReadWipes(db).LastBlob)
	})
}

// A pass writes values anew long before their blob files die, and live writes lie over all the tables.
func TestAPassFitsItsStepsToTheDisk(t *testing.T) {
	t.Parallel()
	const rows, valueBytes, flushes, reserve = 6 << 10, 16 << 10, 12, 24 << 20
	synctest.Test(t, func(t *testing.T) {
		o := image{}.mount(t)
		disk := &smallDisk{FS: o.FS}
		disk.leave(1 << 30)
		o.FS, o.Brake, o.Eraser, o.Reserve = disk, new(Brake), new(Eraser), func(vfs.DiskUsage) uint64 { return reserve }
		db, err := Open(o)
		require.NoError(t, err)
		defer func() { require.NoError(t, o.Brake.Close(db)) }()
		noise, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		for first := range flushes {
			for i := first; i < rows; i += flushes {
				_, _ = noise.Read(value)
				require.NoError(t, db.Set(imageKey(i), value, pebble.NoSync))
			}
			require.NoError(t, db.Flush())
		}
		write := func() {
			require.NoError(t, errors.Join(db.Set(imageKey(0), nil, pebble.NoSync), db.Set(imageKey(rows), nil, pebble.NoSync)))
		}
		disk.compacting.Store(&write)
		defer disk.compacting.Store(nil)
		synctest.Wait()
		disk.leave(reserve + 16<<20)
		disk.lateBy.Store(int64(2 * time.Second)) // Pebble begins the next job before the last one's inputs are gone.

		require.NoError(t, o.Eraser.BeginWipe(t.Context(), db, Wipes{Doing: map[int]uint32{0: 1}}))
		for turn := 0; readOwn[erasure](db, erasureKey).From != nil; turn++ {
			require.Less(t, turn, 30, "the pass does not end")
			if disk.free() >= reserve { // Else it yields.
				_, err := o.Eraser.Step(t.Context(), db, actor.At(time.Now()), EraseEvery)
				require.NoError(t, err)
			}
			time.Sleep(time.Minute)
			write()
			require.NoError(t, db.Flush())
			time.Sleep(compactionLingers) // The rewrites end.
		}
		require.NoError(t, o.Eraser.AwaitPass(t.Context(), db, ReadWipes(db), unhurried))
		require.Less(t, disk.used(), int64(rows*valueBytes*21/20))
	})
}
