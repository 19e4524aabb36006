package raftlog

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func slowToRemove() vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove {
			time.Sleep(30 * time.Millisecond)
		}
		return nil
	}))
}

func TestWritesDoNotWaitForTrimmedFilesToGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := slowToRemove()
		l := mustOpen(t, fs)
		g := l.Group(0)
		appendN(g, 1000)
		require.Greater(t, l.Bytes(), int64(4*maxSpares*testSegmentBytes))

		g.Retain(Retention{Flushed: 1000, Replicated: 1000})
		began := time.Now()
		l.Trim(Limits{Kept: math.MaxInt32})
		appendN(g, 2)
		require.Less(t, l.Bytes(), int64(3*testSegmentBytes))
		require.Zero(t, time.Since(began))

		time.Sleep(time.Minute)
		names, err := fs.List("/")
		require.NoError(t, err)
		require.LessOrEqual(t, len(names), maxSpares+4, "%v", names)
	})
}

func TestShreddingWaitsForTheFilesOfAnEarlierTrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := slowToRemove()
		l := mustOpen(t, fs)
		appendN(l.Group(0), 1000)
		l.Group(0).Retain(Retention{Flushed: 1000, Replicated: 1000})
		l.Trim(Limits{Kept: math.MaxInt32})
		synctest.Wait()
		done := l.Shred(time.Now())
		l.Trim(Limits{Kept: math.MaxInt32})
		<-done
		names, err := fs.List("/")
		require.NoError(t, err)
		require.Len(t, names, 2, "the new segment and the extent")
	})
}
