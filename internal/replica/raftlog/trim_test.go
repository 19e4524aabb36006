package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The copy of one entry outlives its original, and then comes after later entries that were never copied.
func TestAMoveThatACrashCutShortLosesNothingToALaterTrim(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := mustOpen(t, fs)
	appendN(l.Group(0), 1)
	appendN(l.Group(1), 100)
	appendN(l.Group(0), 2)
	appendN(l.Group(1), 300)
	l.putEntry(0, entry(0, Position{1, 1}))
	l.flush()
	require.NoError(t, l.out.SyncData())

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	l = mustOpen(t, fs)
	l.Group(0).Retain(Retention{Flushed: 1, Replicated: 1})
	l.Group(1).Retain(Retention{Flushed: 100, Replicated: 100})
	trimNow(l, 1<<40)
	require.NoError(t, l.dir.Sync())
	_, err := fs.Stat(l.path(1, segmentSuffix))
	require.Error(t, err, "the original is still there")

	want := model{terms: []uint64{0, 1, 1, 1}, flushed: 1}
	want.check(t, mustOpen(t, fs.CrashClone(vfs.CrashCloneCfg{})).Group(0), 3)
}
