package raftlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALeadersWritesShareTheSyncOfThoseThatItFollows(t *testing.T) {
	const pause, never = time.Millisecond, time.Hour
	for followedAt, want := range map[time.Duration]time.Duration{0: pause, 3 * pause / 2: 5 * pause / 2, 5 * pause / 2: 3 * pause, never: 3 * pause} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewMem()
			require.NoError(t, fs.MkdirAll("log", 0o700))
			l, err := Open(Options{FS: fs, Dir: "log", SegmentBytes: 1 << 20, Pause: pause})
			require.NoError(t, err)
			defer l.Close()
			l.Group(1).Write(HardState{Term: 1})
			l.Group(2).Write(HardState{Term: 1}) // Two at one moment make it crowded.
			time.Sleep(time.Second)
			l.Group(3).Write(HardState{Term: 1}) // A straggler does not end that.
			time.Sleep(time.Second)

			began, before, took := time.Now(), Syncs(fs, "log"), make(chan time.Duration, 2)
			done := func() { took <- time.Since(began) }
			l.Group(1).AppendLed(HardState{Term: 1}, []*pb.Entry{entry(1, Position{1, 1})}, done)
			if followedAt != never {
				time.Sleep(followedAt)
				l.Group(2).Append(HardState{Term: 1}, []*pb.Entry{entry(2, Position{1, 1})}, done)
				require.Equal(t, want, <-took)
			}
			require.Equal(t, want, <-took)
			require.Equal(t, before+1, Syncs(fs, "log"))
		})
	}
}
