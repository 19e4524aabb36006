package actor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// robbedRig holds a commit that a thief signed while the directory showed their key. The owner has recovered the DID.
func robbedRig(t *testing.T) *directoryRig {
	d := followedRig(t)
	owner, versions := d.truth.repo, len(d.truth.versions)
	d.truth.repo = d.steal(func(*Identity) {})
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.inStep()
	d.truth.repo, d.truth.versions, d.document = owner, d.truth.versions[:versions], nil
	d.change(func(*account) {})
	d.catchUp()
	d.sweep(10)
	return d
}

func TestARepoThatHoldsAThiefsCommitIsNotCalledSynchronized(t *testing.T) {
	require.True(t, robbedRig(t).Behind)
}

func TestAThiefsCommitIsWithheldUntilTheOwnersNext(t *testing.T) {
	for name, tell := range map[string]func(*directoryRig, []byte){
		"on the stream": func(d *directoryRig, frame []byte) { d.deliver(frame); d.run(time.Second) },
		"just after an announcement": func(d *directoryRig, frame []byte) {
			d.announce()
			d.run(30 * time.Second)
			d.deliver(frame)
			d.run(5 * time.Second)
		},
		"in silence": func(d *directoryRig, _ []byte) { d.sweep(4) },
	} {
		t.Run(name, func(t *testing.T) {
			d := robbedRig(t)
			require.Equal(t, Desynchronized, d.Status)
			d.changes, d.fetches = nil, 0
			d.failOver()
			d.deliver(d.setStatus(""))
			d.do(func() { d.Resync(d.w) })
			d.sweep(12 * 60)
			d.told()
			require.Zero(t, d.fetches)
			require.Equal(t, disavowedCopy, d.Problem)

			d.deliver(d.setStatus(Takendown))
			d.sweep(3)
			d.deliver(d.setStatus(""))
			d.sweep(3)
			d.told(Takendown, Desynchronized)

			for d.truth.head().head.Rev <= d.Rev {
				d.truth.commit()
			}
			tell(d, d.frames(1)[0])
			d.inStep()
			require.False(t, d.copyMayBeStolen())
		})
	}
}

func TestAThiefsCommitIsNotServedWhileTheOwnersNextIsFetched(t *testing.T) {
	d := robbedRig(t)
	stolen := d.Rev
	d.truth.repo.SetRev(stolen)
	d.deliver(d.frames(1)...)
	require.True(t, d.begin())
	d.end(false)
	require.False(t, d.Served() && d.Rev == stolen)

	d.changes = nil
	for range 10 {
		d.pass(RetryCap)
		d.failOver()
		require.True(t, d.begin())
		d.end(true)
		require.False(t, d.Served())
	}
	d.pass(RetryCap)
	require.True(t, d.begin() && d.Fetching)
	for range 10 { // No listing calls a long download off.
		d.list()
		d.pass(time.Minute)
	}
	d.end(false)
	d.told(fmt.Sprint("snapshot ", len(d.truth.versions)-1), "active")
	d.inStep()
}

func TestTheFetchThatReplacesAThiefsCopyUndoesNoOtherHiding(t *testing.T) {
	for name, hide := range map[string]func(*directoryRig){
		"host":     func(d *directoryRig) { d.Account(d.w, Claim{Status: Deactivated}) },
		"listing":  func(d *directoryRig) { d.Listed(d.w, d.Host, Claim{Status: Desynchronized}) },
		"relay":    func(d *directoryRig) { d.Relayed(d.w, Claim{Status: Takendown, Relay: relayA}) },
		"ban":      func(d *directoryRig) { d.Banned(d.w) },
		"operator": func(d *directoryRig) { d.Hide(true) },
	} {
		t.Run(name, func(t *testing.T) {
			d := robbedRig(t)
			stolen := d.Rev
			d.truth.repo.SetRev(stolen)
			d.deliver(d.frames(1)...)
			d.begin()
			d.end(false)
			require.True(t, d.begin() && d.Fetching)
			d.do(func() { hide(d) })
			d.end(false)
			require.False(t, d.Served())
			d.do(func() { d.Hide(false) })
			require.False(t, d.Served())
			d.sweep(10)
			d.inStep()
		})
	}
}

func TestAFalseHopeOfALaterRevisionShowsNoThiefsCopy(t *testing.T) {
	d := robbedRig(t)
	d.changes = nil
	d.do(func() { d.Decided(d.w, Claim{Active: true, Rev: d.Rev + 2}, ByHost) })
	d.sweep(1)
	d.fetches = 0
	d.sweep(120)
	d.told()
	require.Zero(t, d.fetches)
	require.Equal(t, disavowedCopy, d.Problem)
}

func TestAWithheldCopyReturnsOnlyIfItsHostNamesItAndIsFetchedIfThatNamesAnother(t *testing.T) {
	d := robbedRig(t)
	own, state := d.truth.claim(d.Host), d.State
	for name, c := range map[string]struct {
		rev            atp.Rev
		head           atp.ShortCID
		shown, fetched bool
	}{
		"nothing":                      {},
		"the same head":                {head: own.Head},
		"another head":                 {head: own.Head + 1, fetched: true},
		"a later revision":             {rev: d.Rev + 2, fetched: true},
		"another earlier revision":     {rev: own.Rev + 1, head: own.Head + 1},
		"the held revision":            {rev: d.Rev, shown: true},
		"the held commit":              {rev: d.Rev, head: d.Head(), shown: true},
		"another of the same revision": {rev: d.Rev, head: own.Head + 1},
	} {
		d.State = state
		d.Decided(d.w, Claim{Active: true, Rev: c.rev, Head: c.head}, ByHost)
		d.Settle(d.w)
		require.Equal(t, c.shown, d.Served(), name)
		require.Equal(t, c.fetched, d.NeedsFetch() && !c.shown, name)
	}
}

func TestAHostThatIsRestoredFromABackupHidesNothing(t *testing.T) {
	d := followedRig(t)
	backup, versions := d.truth.repo.Clone(), len(d.truth.versions)
	d.deliver(d.frames(2)...)
	d.truth.repo, d.truth.versions = backup, d.truth.versions[:versions]
	d.sweep(60)
	require.True(t, d.Served() && d.Behind)
}

func TestALateExportAfterAReturnToAnEarlierKeyHidesNothing(t *testing.T) {
	d := followedRig(t)
	d.export = new(d.truth.head())
	d.deliver(d.change(d.rotate)...)
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.sweep(10)
	d.inStep()
	d.change(d.rotateTo(d.log[0].signer))
	d.truth.commit()
	d.catchUp()
	d.sweep(60)
	require.True(t, d.Served() && d.Behind)
}

func TestARobbedAccountThatItsHostHidesIsNotAskedAboutForEver(t *testing.T) {
	for _, status := range []string{Takendown, Deactivated, Desynchronized} {
		t.Run(status, func(t *testing.T) {
			d := robbedRig(t)
			d.truth.repo.SetRev(d.Rev)
			d.deliver(d.truth.forgery())
			d.deliver(d.setStatus(status))
			d.sweep(30)
			d.lookups = 0
			d.sweep(10)
			require.Zero(t, d.lookups)
		})
	}
}

// refuseExports lets time go by while the host answers questions, but gives no export. Nothing may be served.
func (d *directoryRig) refuseExports(seconds int) {
	for second := range seconds {
		if second%60 == 59 {
			d.list()
			d.failOver()
		}
		d.answer(false)
		d.begin()
		d.end(d.Fetching)
		d.pass(time.Second)
		require.False(d.t, d.Served(), "the thief's records are served after %d s", second)
	}
}

func TestAThiefsCopyThatWasTakenDownIsNotShownAgain(t *testing.T) {
	says := func(statuses ...string) func(*directoryRig) {
		return func(d *directoryRig) {
			for _, status := range statuses {
				d.deliver(d.setStatus(status))
				if status != "" {
					d.run(time.Minute)
				}
			}
		}
	}
	hidesHost := func(hidden bool) func(*directoryRig) {
		return func(d *directoryRig) { d.do(func() { d.HideHost(hidden) }) }
	}
	for name, c := range map[string]struct {
		hide, show func(*directoryRig)
		posts      bool
	}{
		"taken down":                           {says(Takendown), says(""), false},
		"taken down, and the owner has posted": {says(Takendown), says(""), true},
		"and then deactivated":                 {says(Takendown, Deactivated), says(""), true},
		"only deactivated":                     {says(Deactivated), says(""), false},
		"its host was hidden":                  {hidesHost(true), hidesHost(false), false},
	} {
		t.Run(name, func(t *testing.T) {
			d := followedRig(t)
			owner, id, versions := d.truth.repo, d.truth.id, len(d.truth.versions)
			d.truth.repo = d.steal(func(id *Identity) { id.Host = "https://thief.test" })
			d.truth.id = *d.document
			d.catchUp()
			d.deliver(d.frames(1)...)
			d.run(time.Minute)
			d.inStep()
			c.hide(d)
			d.truth.repo, d.truth.id, d.truth.versions, d.document = owner, id, d.truth.versions[:versions], nil
			d.change(func(*account) {})
			if owner.SetRev(d.Rev); c.posts {
				d.frames(1)
			}
			d.catchUp()
			c.show(d)
			d.refuseExports(600)
			if !c.posts {
				d.sweep(10)
				require.Equal(t, Desynchronized, d.Status)
				d.deliver(d.frames(1)...)
			}
			d.sweep(10)
			d.inStep()
		})
	}
}

func TestAnAccountWhoseKeyChangedWhileItWasTakenDownReturns(t *testing.T) {
	for name, spoil := range map[string]func(*Claim){
		"the host names the held commit": func(*Claim) {},
		"it names none":                  func(c *Claim) { c.Rev, c.Head = 0, 0 },
		"it gives a wrong revision":      func(c *Claim) { c.Rev, c.Head = c.Rev+1000, 0 },
		"it has signed it anew":          func(c *Claim) { c.Head++ },
		"it gives an earlier one":        func(c *Claim) { c.Rev, c.Head = c.Rev-1000, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			d := followedRig(t)
			d.deliver(d.setStatus(Takendown))
			d.change(d.rotateQuietly)
			d.catchUp()
			d.run(time.Minute)
			d.truth.status, d.changes = "", nil
			claim := d.truth.claim(d.Host)
			spoil(&claim)
			d.consult(&claim)
			for range 2 {
				d.do(func() { d.Decided(d.w, claim, ByHost) })
			}
			if !d.Served() {
				d.pass(HintGrace)
				require.True(t, d.begin() && d.Fetching)
				d.end(false)
			}
			d.told("active")
			require.False(t, d.copyMayBeStolen())
		})
	}
}

func TestAThiefsRevisionFromTheFutureIsHiddenAsSoonAsAnother(t *testing.T) {
	d := followedRig(t)
	owner, versions := d.truth.repo, len(d.truth.versions)
	d.truth.repo = d.steal(func(*Identity) {})
	d.catchUp()
	d.truth.repo.SetRev(atp.RevAt(d.w.Now.Add(MaxFuture-time.Second).Std(), 0))
	d.deliver(d.frames(1)...)
	d.run(time.Second)
	d.inStep()
	d.truth.repo, d.truth.versions, d.document = owner, d.truth.versions[:versions], nil
	d.change(func(*account) {})
	d.catchUp()
	d.sweep(1)
	require.False(t, d.Served())
}

func TestAThiefsCopyIsHiddenAlthoughTheOwnersNewKeyHasSignedNothing(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *directoryRig{"did:web": loadedWebRig, "did:plc": followedRig} {
		t.Run(name, func(t *testing.T) {
			d := start(t)
			owner, versions := d.truth.repo, len(d.truth.versions)
			d.truth.repo = d.steal(func(*Identity) {})
			d.catchUp()
			d.announce()
			d.deliver(d.frames(1)...)
			d.run(time.Minute)
			d.inStep()
			d.truth.repo, d.truth.versions, d.document = owner, d.truth.versions[:versions], nil
			d.change(d.rotateQuietly)
			d.catchUp()
			d.announce()
			d.sweep(3)
			require.Equal(t, Desynchronized, d.Status)

			owner.RotateTo(verifytest.NewRepo(verifytest.DID(100 + d.strangers))) // rotateQuietly gave the document its key.
			owner.SetRev(d.Rev)
			d.deliver(d.frames(1)...)
			d.sweep(1)
			d.inStep()
		})
	}
}

func TestALateExportAfterARotationHidesNothingAtAHostThatGivesNoRevision(t *testing.T) {
	d := followedRig(t)
	d.export = new(d.truth.head())
	d.deliver(d.frames(1)...)
	d.change(d.rotate)
	d.truth.commit()
	d.catchUp()
	d.listAs(func(c *Claim) { c.Rev = 0 })
	d.run(10 * time.Minute)
	require.True(t, d.Served() && d.Behind)
}

func TestUnhideServesAnAccountWhoseHostIsDown(t *testing.T) {
	for name, hide := range map[string]func(*Repo, bool){"account": (*Repo).Hide, "host": (*Repo).HideHost} {
		t.Run(name, func(t *testing.T) {
			d := followedRig(t)
			d.change(d.rotateQuietly)
			d.catchUp()
			d.do(func() { d.Resync(d.w) })
			d.begin()
			d.end(true)
			for _, hidden := range []bool{true, false} {
				d.do(func() { hide(&d.Repo, hidden) })
			}
			require.True(t, d.Served())
		})
	}
}

func TestUnhideShowsNoThiefsCopyAfterARecoveryAtTheSameHost(t *testing.T) {
	for _, c := range [][2]bool{{false, false}, {false, true}, {true, false}, {true, true}} {
		d, posts, newKey := chosenRig(t), c[0], c[1]
		owner, versions := d.truth.repo, len(d.truth.versions)
		d.truth.repo = d.steal(func(*Identity) {})
		d.announce()
		d.deliver(d.frames(1)...)
		d.run(time.Minute)
		d.inStep()
		d.do(func() { d.Hide(true) })
		d.truth.repo, d.truth.versions, d.document = owner, d.truth.versions[:versions], nil
		if newKey {
			d.change(d.rotate)
		} else {
			d.change(func(*account) {})
		}
		if owner.SetRev(d.Rev); posts {
			d.frames(1)
		}
		d.announce()
		d.run(10 * time.Second)
		d.do(func() { d.Hide(false) })
		require.False(t, d.Served(), c)
		d.refuseExports(600)
		d.deliver(d.frames(1)...)
		d.sweep(10)
		d.inStep()
	}
}

func TestAStaleDocumentKeepsAnAccountBlockedOnlyUntilItCatchesUp(t *testing.T) {
	d := chosenRig(t)
	d.deliver(d.change(d.rotate)...)
	d.run(time.Minute)
	d.do(func() { d.Hide(true) })
	d.logUpTo, d.document = noLog, &d.log[0].id
	d.announce()
	d.run(2 * time.Second)
	d.do(func() { d.Hide(false) })
	d.document = nil
	d.run(20 * time.Second)
	d.inStep()
}

func TestAThiefsDeactivatedCopyIsNotShownByAHostThatGivesNoRevision(t *testing.T) {
	d := followedRig(t)
	owner, versions := d.truth.repo, len(d.truth.versions)
	d.truth.repo = d.steal(func(*Identity) {})
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.deliver(d.setStatus(Deactivated))
	d.run(time.Minute)
	d.truth.repo, d.truth.versions, d.document, d.truth.status = owner, d.truth.versions[:versions], nil, ""
	d.change(func(*account) {})
	d.catchUp()
	d.do(func() { d.Decided(d.w, Claim{Active: true, Head: d.truth.claim(d.Host).Head}, ByExport) })
	require.False(t, d.Served())
	d.run(time.Minute)
	require.Equal(t, Desynchronized, d.Status)
}
