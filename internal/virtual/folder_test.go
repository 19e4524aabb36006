package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

var folderStories = []func(*archived){copyLeavesTheFolder, erasureOnAnOldDisk}

func TestAFolderOfBackups(t *testing.T) { playSeeds(t, "TestFolderChild", len(folderStories)) }

func TestFolderChild(t *testing.T) { withBucket(t, folderStories[*from%uint64(len(folderStories))]) }

func copyLeavesTheFolder(a *archived) {
	t := a.t
	a.cfg.Shards, a.cfg.Backups.To = 1, folder
	a.found("")
	a.commit(0, time.Minute)
	a.save()
	original := slices.Clone(a.nodes)
	a.found(folder)
	copied := a.nodes[0]
	time.Sleep(time.Minute)
	require.ErrorContains(t, copied.Hide(a.ctx, a.did(0)), "went on after this one was restored")
	require.NoError(t, original[0].Hide(a.ctx, a.did(1)))

	// The folder is given to the copy by mistake, and taken back.
	require.NoError(t, copied.Backups().TakeOver(a.ctx, folder))
	require.NoError(t, copied.Hide(a.ctx, a.did(0)))
	require.ErrorContains(t, original[0].Hide(a.ctx, a.did(2)), "taken over")
	require.NoError(t, original[0].Backups().TakeOver(a.ctx, folder))
	require.NoError(t, original[0].Hide(a.ctx, a.did(2)))

	// The original's successor is the next restore, and never the copy.
	for _, n := range original {
		a.kill(n)
	}
	time.Sleep(time.Minute)
	require.ErrorContains(t, copied.Hide(a.ctx, a.did(3)), "went on after this one was restored")
	a.found(folder)
	require.NoError(t, a.nodes[0].Hide(a.ctx, a.did(4)))
	require.ElementsMatch(t, slices.Concat(a.did(1), a.did(2), a.did(4)), a.exclusions().Blocked)
}

func erasureOnAnOldDisk(a *archived) {
	t := a.t
	a.size, a.cfg.Shards = 1, 1
	a.found("")
	a.commit(0, time.Minute)
	oldDisk := a.configs[0].FS.(*memdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
	isGone := func(i int) bool { return a.nodes[0].Backups().RemainsOf(a.ctx, a.did(i)[0]).Gone }
	erase := func(i int) {
		require.NoError(t, a.nodes[0].Erase(a.ctx, a.did(i)))
		a.within(time.Minute, "the erasure", func() bool { report, _ := a.nodes[0].Erasures().Report(a.ctx, a.did(i)[0]); return report.Nodes != nil })
	}
	// The old disk is given these three again at once, so it has numbers left that the backups have used.
	for i := range 3 {
		erase(i)
	}
	a.cfg.Backups.To, a.cfg.Backups.Every, a.cfg.Backups.Keep = folder, time.Minute, 3*time.Minute
	a.configs[0].Backups = a.cfg.Backups
	a.restartAll()
	a.awaitScheduled()
	require.True(t, isGone(2))

	a.configs[0].FS = oldDisk
	a.restartAll()
	time.Sleep(20 * time.Second)
	erase(3)
	promised := a.nodes[0].Backups().RemainsOf(a.ctx, a.did(3)[0])
	require.True(t, a.holds("hoard "+a.did(3)[0]))
	require.False(t, promised.Gone)
	a.within(time.Until(promised.Until)+2*time.Second, "leaving the backups", func() bool { return isGone(3) })
	require.False(t, a.holds("hoard "+a.did(3)[0]))
}
