package pebbledb

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// slowCompactionsFS takes a second for each write of a compaction.
type slowCompactionsFS struct {
	vfs.FS
	writes *atomic.Int32
}

func (fs slowCompactionsFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return f, err
	}
	return slowFile{f, fs.writes}, nil
}

type slowFile struct {
	vfs.File
	writes *atomic.Int32
}

func (f slowFile) Write(p []byte) (int, error) {
	f.writes.Add(1)
	time.Sleep(time.Second)
	return f.File.Write(p)
}

func TestAStoreOpensAndClosesWithoutWaitingForACompaction(t *testing.T) {
	t.Parallel()
	for _, size := range []int{500, 4000} { // kept in the tables, and in blob files
		synctest.Test(t, func(t *testing.T) {
			const flushes = 8
			rows, noise, want := 8<<20/size, rand.NewChaCha8([32]byte{}), map[int][]byte{}
			o, writes := image{}.mount(t), new(atomic.Int32)
			o.FS, o.Brake, o.Eraser = slowCompactionsFS{o.FS, writes}, new(Brake), new(Eraser)
			db, err := Open(o)
			require.NoError(t, err)
			o.Eraser.rewriting.Store(true) // Compactions then write blob files too.
			for first := range flushes {
				for i := first; i < rows; i += flushes {
					want[i] = make([]byte, size)
					_, _ = noise.Read(want[i])
					require.NoError(t, db.Set(imageKey(i), want[i], pebble.NoSync))
				}
				require.NoError(t, db.Flush())
			}
			synctest.Wait()
			begun := writes.Load()
			require.Positive(t, begun, "no compaction is under way")
			require.NoError(t, o.Brake.Close(db))
			require.Equal(t, begun, writes.Load(), "the close waited for it")

			o.Eraser.rewriting.Store(false)
			began := time.Now()
			db, err = Open(o)
			require.NoError(t, err)
			require.Zero(t, time.Since(began), "the start waited for it")

			time.Sleep(time.Hour)
			require.Greater(t, writes.Load(), begun, "it was not begun again")
			require.Less(t, db.Metrics().Levels[0].Sublevels, int32(flushes/2))
			for i, value := range want {
				got, closer, err := db.Get(imageKey(i))
				require.NoError(t, err)
				require.Equal(t, value, got)
				require.NoError(t, closer.Close())
			}
			require.NoError(t, o.Brake.Close(db))
		})
	}
}

// brakeOnceFS puts a brake on from a compaction's first blob file until a table is deleted.
type brakeOnceFS struct {
	vfs.FS
	brake *Brake
	used  *atomic.Bool
}

func (fs brakeOnceFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && strings.HasSuffix(name, blobSuffix) && !fs.used.Swap(true) {
		fs.brake.on.Store(true)
	}
	return fs.FS.Create(name, category)
}

func (fs brakeOnceFS) Remove(name string) error {
	if strings.HasSuffix(name, ".sst") {
		fs.brake.on.Store(false)
	}
	return fs.FS.Remove(name)
}

// fillTwice writes rows of noise in two tables that overlap.
func fillTwice(t *testing.T, db *pebble.DB, rows, size int) {
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, size)
	for first := range 2 {
		for i := first; i < rows; i += 2 {
			_, _ = noise.Read(value)
			require.NoError(t, db.Set(imageKey(i), value, pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
}

// Pebble panics if a blob file's last write fails, and forgets the file if another does.
func TestACompactionThatIsCalledOffInABlobFileLeavesNothing(t *testing.T) {
	t.Parallel()
	for _, rows := range []int{3, 20, 400} {
		synctest.Test(t, func(t *testing.T) {
			o := image{}.mount(t)
			o.Brake, o.Eraser = new(Brake), new(Eraser)
			used := new(atomic.Bool)
			o.FS = brakeOnceFS{o.FS, o.Brake, used}
			db, err := Open(o)
			require.NoError(t, err)
			defer db.Close()
			fillTwice(t, db, rows, 1100)
			o.Eraser.rewriting.Store(true)
			require.NoError(t, db.Compact(t.Context(), []byte{0}, endOfKeys, false)) // Pebble begins it again.
			require.True(t, used.Load())
			synctest.Wait()
			oldest, newest, err := o.Eraser.numbered("", blobSuffix)
			require.NoError(t, err)
			require.Equal(t, newest, oldest, "a blob file has been left behind")
		})
	}
}
