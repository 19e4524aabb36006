package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loseEvents has the export stop, and the stream go on after a gap.
func (d *directoryRig) loseEvents() {
	d.exportUp = false
	d.pass(time.Second)
	d.w.GapAt = d.w.Now
}

func TestAKeyThatWasRetiredInAGapSignsNothingByAnyWayIn(t *testing.T) {
	for did, start := range map[string]func(*testing.T) *directoryRig{"did:web": loadedWebRig, "did:plc": followedRig, "chosen": chosenRig} {
		for _, way := range []string{"stream", "inbox", "fetch"} {
			t.Run(did+" "+way, func(t *testing.T) {
				d := start(t)
				d.change(d.rotate)
				switch way {
				case "stream":
					d.loseEvents()
					d.deliver(d.forgery(0))
				case "inbox":
					d.do(func() { d.Park(d.w, errDown); d.RetryAt = d.w.Now.Add(time.Minute) })
					d.deliver(d.forgery(0))
					d.loseEvents()
				default:
					d.do(func() { d.fallBehind(d.w, "a test") })
					d.leaveBehind()
					d.document, d.export = nil, &version{head: *d.elsewhere}
					d.pass(time.Minute)
					require.True(t, d.begin() && d.Fetching)
					d.loseEvents()
					d.end(false)
					d.export = nil
				}
				d.sweep(5)
				d.inStep()
			})
		}
	}
}

func TestAfterAGapCommitsWaitForTheExportAndCostNoLookup(t *testing.T) {
	d := followedRig(t)
	d.loseEvents()
	d.w.ExportAwaited = true
	d.deliver(d.frames(2)...)
	d.run(5 * time.Second)
	d.failOver()
	d.told()
	d.catchUp()
	d.run(vouchingPoll)
	d.told("commit 1", "commit 2")
	require.Zero(t, d.lookups)
}

func TestWhileTheExportIsDownOnlyABusyRepoIsLookedUpAndOnlyOnceItsKeyIsOld(t *testing.T) {
	d := followedRig(t)
	d.exportUp = false
	d.sweep(60)
	require.Zero(t, d.lookups)
	for range 60 {
		d.deliver(d.frames(1)...)
		d.answer(false)
		d.inStep()
		d.sweep(1)
	}
	require.Equal(t, int(time.Hour/keyLife), d.lookups)
}

func TestAChosenRepoThatFollowsTheExportIsNotLookedUpByTheClock(t *testing.T) {
	d := chosenRig(t)
	d.followExport()
	d.run(24 * time.Hour)
	require.Equal(t, 2, d.lookups)
}

func TestARelaysRowCausesNoLookupWhileTheExportIsOnItsWay(t *testing.T) {
	for _, up := range []bool{true, false} {
		d := newDirectoryRig(t, true)
		d.split()
		if d.do(func() { d.Vouched(d.w) }); up {
			d.catchUp()
		}
		d.run(18 * time.Hour)
		require.Equal(t, up, d.lookups == 0)
		d.deliver(d.frames(1)...)
		d.run(time.Minute)
		d.inStep()
	}
}

func TestACopyWhoseKeyWasNullifiedIsHiddenWithoutTheOwnersHost(t *testing.T) {
	for _, nullified := range []bool{true, false} {
		d := followedRig(t)
		owner, versions := d.truth.repo, len(d.truth.versions)
		d.truth.repo = d.steal(func(*Identity) {})
		d.catchUp()
		d.deliver(d.frames(1)...)
		d.run(time.Hour)
		d.truth.repo, d.truth.versions, d.document = owner, d.truth.versions[:versions], nil
		d.change(func(*account) {})
		d.nullified[1] = nullified
		d.catchUp()
		d.answer(false)
		require.Equal(t, !nullified, d.Served())
		owner.SetRev(d.Rev)
		d.deliver(d.frames(1)...)
		d.run(time.Minute)
		d.inStep()
	}
}

func TestAMoveThatADirectoryWithoutLogsStrikesOutIsUndone(t *testing.T) {
	for _, quiet := range []bool{false, true} {
		d := followedRig(t)
		d.logUpTo, d.quiet = noLog, quiet
		d.steal(func(id *Identity) { id.Host = "https://dead.test" })
		d.catchUp()
		d.remove()
		d.frames(1)
		for range 10 * 60 {
			d.list()
			d.answer(false)
			d.begin()
			d.end(d.Host != d.truth.id.Host)
			d.pass(time.Second)
		}
		d.inStep()
	}
}

func TestADenialThatNothingBearsOutPurgesAfterADay(t *testing.T) {
	g := loadedRig(t)
	g.truth.status = Deleted
	g.do(g.ListingUnreliable)
	g.run(denialLasts - time.Minute)
	g.told(Deactivated)
	require.Less(t, g.lookups, 4)
	g.run(2 * time.Minute)
	g.told("purge")
}

func TestAHidingJustAfterTheRecoveryDoesNotVouchForANullifiedCopy(t *testing.T) {
	d := followedRig(t)
	owner := d.truth.repo
	d.truth.repo = d.steal(func(*Identity) {})
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.inStep()
	d.truth.repo, d.document, d.nullified[1] = owner, nil, true
	d.change(func(*account) {})
	d.catchUp()
	d.do(func() { d.Hide(true) })
	d.answer(false)
	d.do(func() { d.Hide(false) })
	require.False(t, d.Served())
}

func TestAHandleThatOnlyADocumentGaveIsNotSoughtInTheExport(t *testing.T) {
	d := rotatedRig(t)
	d.logUpTo = failingLog
	d.deliver(d.change(func(a *account) { a.id.Handle = "two.test" })[0])
	d.run(time.Hour)
	require.Equal(t, "two.test", d.Handle)
	op, sought := d.SoughtInExport(d.w, &Answer{Identity: d.log[0].id})
	require.True(t, sought)
	require.Equal(t, Operation{Identity: Identity{Key: d.Key, Host: d.Host}, Made: d.log[1].at}, op, "it would seem to have been removed")
}

func TestAMoveThatAGapHasHiddenHoldsTheFormerHostsDeletion(t *testing.T) {
	d := followedRig(t)
	d.change(d.move)
	d.document = &d.log[0].id
	d.loseEvents()
	d.do(func() { d.refresh(); d.Decided(d.w, denial, ByHost) })
	d.run(20 * time.Second)
	d.document = nil
	d.sweep(9)
	require.NotContains(t, d.changes, "purge")
	d.inStep()
}

func TestAChangeThatIsAnnouncedJustAsTheExportFailsIsLookedForAgain(t *testing.T) {
	d := followedRig(t)
	d.change(d.rotateQuietly)
	d.exportUp, d.document = false, &d.log[0].id
	d.announce()
	d.run(20 * time.Second)
	d.document = nil
	d.run(time.Minute)
	require.Equal(t, d.truth.id, d.held())
}

func TestAnAccountWhoseDIDNamesNoHostIsHiddenUntilItDoes(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *directoryRig{"did:web": loadedWebRig, "did:plc": followedRig} {
		d := start(t)
		for _, host := range []string{"", d.Host} {
			d.change(func(a *account) { a.id.Host = host })
			d.catchUp()
			d.announce()
			d.run(9 * time.Minute)
			require.Equal(t, [2]bool{true, host != ""}, [2]bool{d.Loaded(), d.Served()}, name)
		}
	}
}

func TestCommitsWaitWhileALogLacksAMoveAndTheExportIsDown(t *testing.T) {
	d := followedRig(t)
	d.steal(func(id *Identity) { id.Host = "https://thief.test" })
	d.catchUp()
	d.remove()
	d.exportUp, d.follows = false, false
	d.run(6 * time.Minute)
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	require.True(t, d.WaitsForKey())
	d.exportUp, d.follows = true, true
	d.run(2 * time.Minute)
	d.inStep()
}

func TestAHostThatHasOnlyExportsIsAskedAgainWhileAPurgeWaits(t *testing.T) {
	g := loadedRig(t)
	for range 3 {
		g.do(func() { g.Decided(g.w, Claim{Status: Deleted}, ByExport) })
		require.False(t, g.Refused(g.w, 0))
	}
}

func TestACommitThatOvertakesOneWhichAwaitsTheExportCausesNoFetch(t *testing.T) {
	d := followedRig(t)
	d.loseEvents()
	d.w.ExportAwaited = true
	d.deliver(d.frames(1)...)
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.told("commit 1", "commit 2")
}

func TestAnAnnouncedChangeThatALogHasDatedGetsOneMoreLook(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.sweep(10)
	d.lookups = 0
	d.change(func(a *account) { a.id.Handle = "two.test" })
	d.do(func() { d.AnnouncedOn(d.w, d.w.Now) })
	d.run(time.Hour)
	require.Equal(t, "two.test", d.Handle)
	require.Equal(t, 2, d.lookups)
}

func TestALookupThatAgreesWithAnUnfinishedExportEndsTheWaitForAKey(t *testing.T) {
	d := newDirectoryRig(t, true)
	d.nextEntry()
	d.list()
	require.Equal(t, Keyless, d.Class)
	d.do(d.refresh)
	require.Equal(t, Backfill, d.Class)
}
