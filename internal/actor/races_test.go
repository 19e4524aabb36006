package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// Changes are named by the index of their revision. A loaded rig holds revision 0.

func TestOnlyCommitsAboveTheExportAreReplayed(t *testing.T) {
	g := loadedRig(t)
	g.deliver(g.frames(3)[1:]...)
	g.pass(ReorderGrace)
	require.True(t, g.begin())
	g.deliver(g.frames(2)...)
	g.told()
	g.end(false)
	g.told("snapshot 3", "commit 4", "commit 5")
	g.inStep()
}

func TestALateCommitClosesTheGapAndVoidsTheFetch(t *testing.T) {
	for _, fetching := range []bool{false, true} {
		g := loadedRig(t)
		f := g.frames(3)
		g.deliver(f[2], f[1])
		require.False(t, g.begin(), "a commit that is merely late gets its grace")
		if fetching {
			g.pass(ReorderGrace)
			require.True(t, g.begin())
		}
		g.deliver(f[0], f[1])
		g.run(time.Hour)
		g.told("commit 1", "commit 2", "commit 3")
		require.Equal(t, fetching, g.fetches == 1)
	}
}

func TestASecondLossDuringTheFetchCostsOneMore(t *testing.T) {
	g := loadedRig(t)
	g.deliver(g.frames(2)[1])
	g.pass(ReorderGrace)
	g.begin()
	f := g.frames(3)
	g.deliver(f[0], f[2])
	g.run(time.Hour)
	g.told("snapshot 2", "commit 3", "snapshot 5")
	require.Equal(t, 2, g.fetches)
}

func TestCommitsBehindAGapAreCheckedOnlyAfterTheRepair(t *testing.T) {
	g := loadedRig(t)
	f := g.frames(3)
	g.deliver(f[1])
	seen := g.Seen
	g.deliver(f[2])
	g.pass(ReorderGrace)
	require.True(t, g.begin())
	g.deliver(g.frames(1)...)
	g.deliver(g.truth.forgery())
	require.Equal(t, seen, g.Seen, "no signature was checked")
	require.EqualValues(t, 4, g.Inbox)
	g.end(false)
	g.run(time.Hour)
	g.told("snapshot 3", "commit 4")
	require.Equal(t, 1, g.fetches)
	g.inStep()
}

func TestALostEmptyCommitIsAGap(t *testing.T) {
	g := loadedRig(t)
	g.truth.repo.Commit()
	g.truth.note()
	g.deliver(g.frames(1)...)
	g.run(time.Minute)
	g.told("snapshot 2")
}

func TestANewAccountNeedsNoFetch(t *testing.T) {
	g := newRig(t)
	g.truth.repo, g.truth.versions = verifytest.NewRepo(g.DID), nil
	g.deliver(g.truth.repo.IdentityFrame(1, ""), g.setStatus(""))
	g.deliver(g.frames(2)...)
	g.deliver(g.truth.repo.SyncFrame(1))
	g.run(time.Hour)
	g.told("commit 0", "commit 1")
	require.Equal(t, []int{0, 1}, []int{g.fetches, g.lookups})
}

func TestEventsOfAnUnloadedRepoOnlyMoveItUpTheQueue(t *testing.T) {
	g := newRig(t)
	g.readExport()
	g.deliver(g.frames(5)...)
	g.do(func() { g.Exported(g.w, Entry{Seq: 1, Identity: g.truth.id}) })
	require.Equal(t, Hot, g.Class)
	require.Zero(t, g.Inbox)
	g.run(time.Hour)
	g.told("snapshot 5")
	require.Zero(t, g.lookups, "the export has answered")
}

func TestASeedsCopyThatTheStreamHasPassedIsNotLoaded(t *testing.T) {
	g := newRig(t)
	g.readExport()
	g.w.Seeding = true
	old := g.truth.head()
	g.deliver(g.frames(2)...)
	g.do(func() { g.Exported(g.w, Entry{Seq: 1, Identity: g.truth.id}) })
	g.do(func() { g.Offered(g.w, Claim{Active: true}) })
	g.export = &old
	g.pass(discoverGrace)
	require.True(t, g.begin())
	g.end(false)
	require.False(t, g.Loaded() || g.Seeded)
	g.export = nil
	g.run(time.Minute)
	g.told("snapshot 2")
}

func TestForgeriesForceNoFetchAndFewLookups(t *testing.T) {
	g := loadedRig(t)
	for range 200 {
		g.truth.written++
		g.deliver(g.truth.forgery())
		require.LessOrEqual(t, g.Inbox, int64(maxBadlySigned))
		g.run(20 * time.Millisecond)
	}
	g.run(time.Hour)
	g.inStep()
	require.Zero(t, g.fetches)
	require.LessOrEqual(t, g.lookups, 4)
}

func TestAFutureRevisionIsNeverStored(t *testing.T) {
	g := loadedRig(t)
	ahead := g.truth.repo.Clone()
	ahead.SetRev(atp.RevAt(g.w.Now.Add(2*MaxFuture).Std(), 0))
	g.deliver(ahead.Commit().Frame(1))
	g.deliver(g.frames(1)...)
	g.run(time.Hour)
	g.told("commit 1")
	require.Zero(t, g.fetches)
}

func TestARetiredKeySignsNothingOnceTheChangeIsAnnounced(t *testing.T) {
	g := loadedRig(t)
	thief := g.truth.repo.Clone()
	g.deliver(g.truth.repo.IdentityFrame(1, "")) // Its lookup is answered with the old key.
	g.truth.rotate()
	g.deliver(g.truth.repo.IdentityFrame(1, ""), thief.Commit(verifytest.Put("app.test.note/stolen", map[string]any{})).Frame(1))
	g.answer(false)
	g.told()
	g.deliver(g.truth.repo.SyncFrame(1))
	g.deliver(g.frames(1)...)
	g.run(time.Hour)
	g.told("identity", "commit 1", "commit 2")
	require.Zero(t, g.fetches)
}

func TestAnUnannouncedKeyIsLookedUpOnce(t *testing.T) {
	g := loadedRig(t)
	g.truth.rotate()
	g.deliver(g.truth.repo.SyncFrame(1))
	g.answer(true)
	g.deliver(g.frames(1)...)
	g.run(time.Hour)
	g.told("identity", "commit 1", "commit 2")
	require.Zero(t, g.fetches)
}

func TestADirectoryThatLagsBehindTheEventIsAskedAgain(t *testing.T) {
	g := loadedRig(t)
	old := g.truth.id
	g.document, g.truth.id.Handle = &old, "two.test"
	g.deliver(g.truth.repo.IdentityFrame(1, "two.test"))
	g.run(3 * time.Second)
	g.document = nil
	g.run(time.Hour)
	g.told("identity")
	require.Equal(t, 1+len(looksAfterEvent), g.lookups, "no date shows that this change was the announced one")
}

func TestADIDThatTheDirectoryLearnsOfLateIsLoaded(t *testing.T) {
	g := newRig(t)
	g.document = &Identity{}
	g.sweep(1)
	g.document = nil
	g.sweep(6)
	g.inStep()
}

func TestAMigrationIsFollowedWithoutItsEvents(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *rig{
		"loaded": loadedRig,
		"before the first fetch": func(t *testing.T) *rig {
			g := newRig(t)
			g.list()
			g.begin()
			g.end(false)
			return g
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := start(t)
			g.truth.id.Host = "https://two.test"
			g.do(func() { g.Listed(g.w, g.Host, g.truth.claim(g.Host)) })
			g.sweep(6)
			g.inStep()
			require.Equal(t, "https://two.test", g.Host)
		})
	}
}

func TestAFormerHostHasNoSay(t *testing.T) {
	g := loadedRig(t)
	for range 60 {
		g.do(func() { g.Listed(g.w, "https://old.test", Claim{Status: Deleted}) })
		g.do(func() { g.Listed(g.w, "https://old.test", Claim{Active: true, Rev: g.Rev + 1}) })
		g.run(time.Minute)
	}
	g.told()
	require.Zero(t, g.fetches)
	require.LessOrEqual(t, g.lookups, int(time.Hour/strayEvery))
}

func TestAReplayedDeletionHidesButErasesNothing(t *testing.T) {
	g := loadedRig(t)
	g.deliver(g.truth.repo.AccountFrame(1, Deleted))
	g.begin()
	g.end(true)
	g.deliver(g.frames(1)...)
	g.told(Deactivated)
	g.run(time.Minute)
	g.told("active", "commit 1")
	require.Zero(t, g.fetches)
}

func TestADeletedAccountReturnsFromNothing(t *testing.T) {
	g := followedRig(t)
	g.deliver(g.setStatus(Deleted))
	g.run(time.Minute)
	g.told(Deactivated, "purge")
	g.deliver(g.setStatus(""))
	g.run(time.Minute)
	g.told("active", "snapshot 0")
}

func TestAStatusChangeVoidsTheFetchAndTheCheck(t *testing.T) {
	g := loadedRig(t)
	g.deliver(g.frames(2)[1])
	g.pass(ReorderGrace)
	g.begin()
	g.deliver(g.setStatus("takendown"))
	g.end(false)
	g.deliver(g.setStatus(""))
	g.begin() // The host says active...
	g.deliver(g.setStatus("suspended"))
	g.end(false) // ...which is no longer so.
	g.told("takendown")
	g.run(time.Hour)
	g.told("suspended")
}

func TestAnInactiveAccountIsNotFetchedAgain(t *testing.T) {
	g := newRig(t)
	g.list()
	g.truth.status = Deactivated
	g.run(time.Minute)
	g.sweep(600)
	require.Equal(t, Deactivated, g.Status)
	require.Equal(t, 1, g.fetches)
}

func TestAListingWaitsForTheStream(t *testing.T) {
	g := loadedRig(t)
	f := g.frames(2)
	g.list()
	g.w.StreamBehind = true
	g.run(time.Minute)
	g.deliver(f...)
	g.told("commit 1", "commit 2")
	g.w.StreamBehind = false
	g.frames(1)
	g.sweep(1)
	g.told("snapshot 3")
	require.Equal(t, 1, g.fetches)
}

func TestAWrongListedRevisionCausesNoLoop(t *testing.T) {
	g := loadedRig(t)
	for range 24 * 60 {
		g.do(func() {
			g.Listed(g.w, g.Host, Claim{Active: true, Rev: g.Rev + 1000, Head: g.truth.claim(g.Host).Head})
		})
		g.run(time.Minute)
	}
	g.inStep()
	require.Zero(t, g.fetches, "the head shows that the revision is wrong")
}

func TestOneStaleExportDoesNotHideALostCommit(t *testing.T) {
	g := loadedRig(t)
	g.frames(1)
	g.export = &g.truth.versions[0]
	g.sweep(1)
	g.export = nil
	g.sweep(5)
	g.inStep()
}

func TestAnAnnouncedWriteThatIsRolledBack(t *testing.T) {
	g := loadedRig(t)
	g.readExport()
	undone := g.truth.repo.Clone()
	undone.Commit()
	g.deliver(undone.Commit().Frame(1))
	g.run(24 * time.Hour)
	g.told()
	require.True(t, g.Behind, "it is never called synchronized below a signed revision")
	require.Less(t, g.fetches, 20)
	g.truth.repo.SetRev(undone.Head().Rev)
	g.deliver(g.frames(1)...)
	g.told("commit 1")
	g.inStep()
}

func TestAnExportNeverTakesTheRepoBack(t *testing.T) {
	g := loadedRig(t)
	fork := g.truth.repo.Clone()
	g.deliver(g.frames(1)...)
	other := fork.Commit(verifytest.Put("app.test.note/fork", map[string]any{})).Commit
	stranger := verifytest.NewRepo(verifytest.DID(2))
	stranger.SetRev(g.Rev)
	g.Resync(g.w)
	a := g.BeginFetch()
	require.ErrorIs(t, g.Admit(g.w, a, g.truth.versions[0].head), ErrNotNewer)
	require.ErrorContains(t, g.Admit(g.w, a, other), "other contents under the same revision")
	require.ErrorIs(t, g.Admit(g.w, a, stranger.Commit().Commit), verify.ErrMalformed)
}

func TestLaxCommitsFoldIntoFewFetches(t *testing.T) {
	g := loadedRig(t)
	for range 600 {
		c := g.truth.commit()
		c.PrevData, c.Blocks = atp.CID{}, map[atp.CID][]byte{c.CID: c.Block}
		g.deliver(c.Frame(1))
		g.run(3 * time.Second)
	}
	g.run(RetryCap + time.Second)
	g.inStep()
	require.Less(t, g.fetches, 20, "in half an hour")
	require.Len(t, g.changes, g.fetches, "no commit is applied unproven")
}

func TestSoundCommitsDoNotExcuseALaxOneEveryFewSeconds(t *testing.T) {
	for gap := 2; gap <= 10; gap++ {
		g := loadedRig(t)
		for second := range 60 {
			c := g.truth.commit()
			if second%gap == 0 {
				c.PrevData, c.Blocks = atp.CID{}, map[atp.CID][]byte{c.CID: c.Block}
			}
			g.deliver(c.Frame(1))
			g.run(time.Second)
		}
		g.run(RetryCap + time.Second)
		g.inStep()
		require.LessOrEqual(t, g.fetches, 8, "with one lax commit in %d", gap)
	}
}

func TestFailedFetchesBackOffAcrossFailovers(t *testing.T) {
	g := loadedRig(t)
	g.deliver(g.frames(2)[1])
	for range 3600 {
		g.pass(time.Second)
		g.begin()
		g.end(true)
		g.failOver()
	}
	require.Less(t, g.fetches, 25, "in an hour")
	require.Contains(t, g.Problem, errDown.Error())
	g.run(RetryCap)
	g.inStep()
}

func TestAHostWithoutExportsIsAskedRarely(t *testing.T) {
	g := newRig(t)
	g.list()
	for range 7 * 24 * 60 {
		if _, wanted := g.Wanted(); wanted {
			g.fetches++
			g.do(func() { g.FetchFailed(g.w, errDown, false) })
		}
		g.pass(time.Minute)
		g.list()
	}
	require.Less(t, g.fetches, 16+7*4+1, "in a week")
}

func TestAFullInboxIsMadeUpForByAFetch(t *testing.T) {
	g := loadedRig(t)
	g.Frozen, g.InboxBytes = true, MaxInboxBytes
	g.deliver(g.frames(2)...)
	g.Frozen, g.InboxBytes = false, 0
	g.failOver()
	g.run(time.Minute)
	g.told("snapshot 2")
}

func TestAParkedRepoSkipsNothing(t *testing.T) {
	g := loadedRig(t)
	g.do(func() { g.Park(g.w, errDown) })
	g.deliver(g.frames(2)...)
	g.failOver()
	g.told()
	g.run(time.Second)
	g.told("commit 1", "commit 2")
	require.Zero(t, g.fetches)
}

func TestADamagedRepoStandsStillAndIsNotFetchedInALoop(t *testing.T) {
	g := loadedRig(t)
	g.readExport()
	g.do(func() { g.Skipped = g.Skipped.With(1); g.FoundDamaged("wrong") })
	for range 24 * 6 {
		if _, wanted := g.Wanted(); wanted {
			g.fetches++
			g.do(func() { g.Irreparable(g.w, errDown, true) })
		}
		g.deliver(g.frames(1)...)
		g.list()
		g.pass(10 * time.Minute)
	}
	g.told()
	require.Equal(t, 4, g.fetches, "in a day")
	require.Contains(t, g.Problem, "a resync takes the host's")
	g.do(func() { g.Repaired(g.w, g.Commit) })
	require.Len(t, g.changes, 24*6)
	g.inStep()
	require.Empty(t, g.Problem)
}

func TestAnUntrackedRepoIgnoresEverything(t *testing.T) {
	g := loadedRig(t)
	g.do(g.Untrack)
	g.deliver(append(g.frames(1), g.setStatus(""), g.truth.repo.IdentityFrame(1, ""))...)
	g.sweep(10)
	g.told("purge")
	require.Zero(t, g.fetches+g.lookups)
	g.do(func() { g.Track(g.w) })
	g.run(time.Minute)
	g.inStep()
}

func TestAnExportThatIsReadAgainRevivesNoRetiredKey(t *testing.T) {
	g := newRig(t)
	retired, stolen := g.truth.id, g.truth.head()
	g.truth.rotate()
	g.readExport()
	g.do(func() { g.Exported(g.w, Entry{Seq: 1, Identity: g.truth.id}) })
	g.do(func() { g.Exported(g.w, Entry{Seq: 2, Identity: retired, Repeated: true}) })
	g.export = &stolen
	g.sweep(1)
	g.told()
	g.export = nil
	g.sweep(5)
	g.inStep()
}

func TestAnAnswerFromTheOldHostIsVoidOnceTheMoveIsKnown(t *testing.T) {
	g := loadedRig(t)
	g.deliver(g.frames(2)[1])
	g.pass(ReorderGrace)
	g.truth.id.Host = "https://two.test"
	g.begin()
	g.deliver(g.truth.repo.IdentityFrame(1, ""))
	g.run(time.Minute)
	g.told("identity", "snapshot 2")
}
