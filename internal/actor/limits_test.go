package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// See journal/bugs/what-a-directory-cannot-show.md for each of these.

func TestAKeyWhoseOperationIsRemovedInSilenceSignsNothing(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		d := followedRig(t)
		thief := d.steal(func(*Identity) {})
		d.catchUp()
		d.remove()
		d.sweep(60)
		require.NotEqual(t, thief.Key(), d.Key)
	})
}

func TestAFormerHostIsNotBelievedWhenTheWholeDirectoryOmitsTheMove(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		d := followedRig(t)
		d.deliver(d.change(func(a *account) { a.id.Host = "https://two.test"; d.rotate(a) })...)
		d.catchUp()
		d.run(time.Hour)
		d.exports = exportsNothing
		d.leaveBehind(0)
		d.announce()
		d.run(time.Minute)
		require.Equal(t, d.truth.id, d.held())
	})
}

func TestAKeyThatCameAndWentBetweenTwoLookupsIsNotBelieved(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		d := chosenRig(t)
		d.change(d.rotate)
		d.change(d.rotateTo(d.log[0].signer))
		d.document = &d.log[1].id
		d.announce()
		d.run(time.Second)
		require.False(t, d.HasKey(d.w) && d.Key == d.log[1].id.Key)
	})
}

func TestWithoutALogAnOlderKeyThatWasNeverSeenIsNotBelieved(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		d := newDirectoryRig(t, false)
		d.becomeWeb()
		d.sweep(10)
		d.change(d.rotate)
		d.deliver(d.change(d.rotate)...)
		d.sweep(10)
		d.document = &d.log[1].id
		d.announce()
		d.run(time.Second)
		require.False(t, d.HasKey(d.w) && d.Key == d.log[1].id.Key)
	})
}

// See journal/bugs/thiefs-commit-is-served.md.
func TestAThiefsCommitIsUndoneBeforeTheOwnersNext(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) { robbedRig(t).inStep() })
}

// See journal/bugs/undated-move-lets-the-former-host-back.md.
func TestAnUndatedMoveThatABusyDirectoryTakesBackIsUndone(t *testing.T) {
	testenv.ExpectFailure(t, takeUndatedMoveBack)
}

func takeUndatedMoveBack(t *testing.T) {
	d := chosenRig(t)
	logs := d.logUpTo
	d.logUpTo = func(Identity) *Log { return new(Log) }
	owner, id, versions := d.truth.repo.Clone(), d.truth.id, len(d.truth.versions)
	d.deliver(d.change(func(a *account) { a.id.Host = "https://two.test"; d.rotate(a) })...)
	d.sweep(10)
	require.Equal(t, d.truth.id, d.held())
	d.truth.repo, d.truth.id, d.truth.versions, d.logUpTo = owner, id, d.truth.versions[:versions], logs
	d.remove()
	owner.SetRev(d.Rev)
	d.announce()
	d.deliver(d.frames(1)...)
	d.sweep(120)
	require.Equal(t, id, d.held())
}

// See journal/bugs/what-the-fixes-of-thefts-left.md.
func TestAThiefsCopyThatWasTakenDownIsNotShownAgain(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		d := followedRig(t)
		owner, versions := d.truth.repo, len(d.truth.versions)
		d.truth.repo = d.steal(func(*Identity) {})
		d.catchUp()
		d.deliver(d.frames(1)...)
		d.run(time.Minute)
		d.deliver(d.setStatus(Takendown))
		d.run(time.Minute)
		d.truth.repo, d.truth.versions, d.document = owner, d.truth.versions[:versions], nil
		d.change(func(*account) {})
		d.catchUp()
		d.deliver(d.setStatus(""))
		for range 20 {
			d.answer(false)
			d.begin()
			d.end(d.Fetching) // The host answers questions, but gives no export.
			d.pass(time.Second)
			require.False(t, d.Served(), "the thief's records are served")
		}
	})
}

// See journal/bugs/what-the-fixes-of-thefts-left.md.
func TestADIDWebWhoseSiteIsDownAfterAStopGetsItsCommits(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		d := loadedWebRig(t)
		held := d.Rev
		d.pass(20 * time.Minute)
		d.deliver(d.frames(1)...)
		for range 600 {
			d.answer(true)
			d.pass(time.Second)
		}
		require.Greater(t, d.Rev, held, "its commit still waits")
	})
}
