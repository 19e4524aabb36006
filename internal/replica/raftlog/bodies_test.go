package raftlog

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

// oneFile has a megabyte for each entry.
type oneFile struct{ holds atomic.Int64 }

func (*oneFile) Files([]byte) map[uint64]int64 { return map[uint64]int64{7: 1 << 20} }
func (*oneFile) Check([]byte) error            { return nil }

func (f *oneFile) Hold(uint64) func() {
	f.holds.Add(1)
	return func() { f.holds.Add(-1) }
}

func TestBodiesAreHeldAcrossStartsUntilAQuietLogIsTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := func(disk vfs.FS) (*Log, *oneFile) {
			file := new(oneFile)
			l, err := Open(Options{FS: disk, Dir: "/", SegmentBytes: 32 << 20, Bodies: file})
			require.NoError(t, err)
			return l, file
		}
		disk := memdisk.New()
		l, file := open(disk)
		defer l.Close()
		l.Group(0).Write(HardState{Term: 1, Commit: 1}, &pb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Type: SideLoaded.Enum(), Data: []byte("refs")})

		cut := disk.CrashClone(vfs.CrashCloneCfg{})
		for range 2 { // The second start reads the summary.
			again, file := open(cut)
			require.EqualValues(t, 1, file.holds.Load())
			require.Greater(t, again.Bytes(), int64(1<<20))
			again.Close()
		}

		trim := func() int64 {
			l.Trim(Limits{Kept: 1 << 30, Pinned: 1 << 30})
			synctest.Wait()
			return file.holds.Load()
		}
		time.Sleep(bodiesStay)
		require.EqualValues(t, 1, trim(), "the store has not flushed the entry")
		l.Group(0).Retain(Retention{Flushed: 1, Replicated: 1})
		require.Zero(t, trim())
		require.Less(t, l.Bytes(), int64(1<<20))
	})
}
