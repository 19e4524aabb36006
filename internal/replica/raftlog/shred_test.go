package raftlog

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestShreddingLeavesNoFileWithAnEarlierEntry(t *testing.T) {
	t.Parallel()
	fs, secret := vfs.NewMem(), []byte("a person's own words")
	l := mustOpen(t, fs)
	g := l.Group(1)
	holds := func() (found bool) {
		names, err := fs.List("/")
		require.NoError(t, err)
		for _, name := range names {
			f, err := fs.Open("/" + name)
			require.NoError(t, err)
			content, err := readAll(f)
			require.NoError(t, err)
			require.NoError(t, f.Close())
			found = found || bytes.Contains(content, secret)
		}
		return found
	}
	for i := range uint64(100) {
		g.Write(HardState{Term: 1}, &pb.Entry{Term: new(uint64(1)), Index: new(i + 1), Data: bytes.Repeat(secret, 50)})
	}
	// Some files are spares by now, and an absent replica needs the others.
	g.Retain(Retention{Flushed: 100, Replicated: 50})
	trimNow(l, math.MaxInt32)
	done := l.Shred(time.Now().Add(time.Hour))
	trimNow(l, math.MaxInt32)
	select {
	case <-done:
		t.Fatal("it did not wait for the replica")
	default:
		require.True(t, holds())
	}

	done = l.Shred(time.Now())
	trimNow(l, math.MaxInt32)
	<-done
	require.False(t, holds())
	appendN(g, 300)
	trimNow(l, math.MaxInt32)
	entries, err := g.Entries(101, 401, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, 300, "later entries are kept for the replica as before")
}

func TestAGroupWithoutALeaderHoldsNoShreddingUp(t *testing.T) {
	t.Parallel()
	l := mustOpen(t, vfs.NewMem())
	g := l.Group(1)
	appendN(g, 3)
	g.Retain(Retention{Flushed: 2, Replicated: 2})
	done := l.Shred(time.Now())
	trimNow(l, math.MaxInt32)
	select {
	case <-done:
	default:
		t.Fatal("it waits for an entry that may never be committed")
	}
	entries, err := g.Entries(3, 4, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
