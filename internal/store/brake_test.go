package store

import (
	"math/rand/v2"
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
