package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestChecksThatFailedOnceDelayNoLaterRepair(t *testing.T) {
	g := loadedRig(t)
	g.do(g.Vanished)
	for range 20 {
		require.True(t, g.begin())
		g.end(true)
		g.pass(RetryCap)
	}
	g.run(time.Hour)
	for range 2 {
		g.deliver(g.frames(2)[1])
		g.run(5 * time.Second)
		g.inStep()
	}
}

func mendedAfterHours(t *testing.T, took time.Duration) {
	g := newRig(t)
	g.list()
	for range 30 {
		g.pass(GiveUpCap)
		g.do(func() {
			g.ExportBroken(g.w, errDown)
			g.Wasted(g.w, took)
		})
	}
	g.run(max(10*time.Minute-took, restPerDownload*took))
	g.inStep()
}

func TestASmallExportThatWasBrokenForLongIsLoadedWithinTenMinutes(t *testing.T) {
	mendedAfterHours(t, time.Second)
}

func TestALargeExportThatWasBrokenForLongIsLoadedWithinTenMinutes(t *testing.T) {
	mendedAfterHours(t, 2*time.Minute) // 2 GB take 40 s.
	mendedAfterHours(t, time.Hour)
}

func TestLostCommitsThatCancelOutAreNoticedOnAHostWithoutSince(t *testing.T) {
	g := loadedRig(t)
	const path = "app.test.note/brief"
	g.truth.repo.Commit(verifytest.Put(path, map[string]any{"n": 1}))
	g.truth.repo.Commit(verifytest.Delete(path))
	c := g.truth.commit()
	c.Since = 0
	g.deliver(c.Frame(1))
	testenv.ExpectFailure(t, func(t assert.TestingT) {
		assert.Empty(t, g.changes, "a commit was applied although the two before it were lost")
	})
}

func TestASignedPrevShowsLostCommitsThatCancelOut(t *testing.T) {
	g := loadedRig(t)
	g.truth.repo.SignsPrev = true
	g.deliver(g.frames(1)...)
	const path = "app.test.note/brief"
	g.truth.repo.Commit(verifytest.Put(path, map[string]any{"n": 1}))
	g.truth.repo.Commit(verifytest.Delete(path))
	c := g.truth.commit()
	c.Since = 0
	g.deliver(c.Frame(1))
	g.run(time.Minute)
	g.told("commit 1", "snapshot 2")
}

func TestAFirstLoadOutlastsAShortRefusal(t *testing.T) {
	g := newRig(t)
	listAlwaysActive(g, 3*time.Minute, func(checking bool) {
		if checking {
			g.Decided(g.w, g.truth.claim(g.Host), ByHost)
		} else {
			g.Decided(g.w, Claim{Status: Deactivated}, ByExport)
		}
	})
	g.sweep(2)
	g.inStep()
}

func TestAnExportThatWasRefusedTwiceIsLoadedWithinTenMinutesOfItsReturn(t *testing.T) {
	g := newRig(t)
	listAlwaysActive(g, 10*time.Minute, func(checking bool) {
		if checking {
			g.Decided(g.w, g.truth.claim(g.Host), ByHost)
		} else {
			g.Decided(g.w, Claim{Status: Deactivated}, ByExport)
		}
	})
	g.sweep(10)
	g.inStep()
}
