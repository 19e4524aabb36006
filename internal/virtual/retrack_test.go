package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreKeepsAnAccountThatWasTrackedAgain(t *testing.T) { playSeeds(t, "TestRetrackChild", 1) }

func TestRetrackChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.beginWithOneUntracked()
		require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
		a.save()
		a.killAll()
		a.found(folder)
		require.Empty(a.t, a.exclusions().Untracked)
	})
}

func TestARestoreKeepsALiftingThatCameAfterTheBackup(t *testing.T) {
	playSeeds(t, "TestLateLiftingChild", 1)
}

func TestLateLiftingChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.beginWithOneUntracked()
		a.save()
		require.NoError(a.t, a.nodes[0].Track(a.ctx, a.did(0)))
		a.killAll()
		a.found(folder)
		require.Empty(a.t, a.exclusions().Untracked)
	})
}

func (a *archived) beginWithOneUntracked() {
	a.cfg.Shards, a.cfg.Backups.To, a.cfg.Backups.Every = 2, folder, time.Hour
	a.found("")
	a.commit(0, time.Minute)
	a.awaitBalance()
	a.within(2*time.Minute, "the first round of lists", func() bool { return len(a.keys("listed/")) > 0 })
	a.save()
	require.NoError(a.t, a.nodes[0].Untrack(a.ctx, a.did(0)))
}
