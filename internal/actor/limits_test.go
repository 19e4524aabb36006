package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify"
)

// See journal/bugs/what-a-directory-cannot-show.md for each of these.

func TestAKeyWhoseOperationIsRemovedInSilenceSignsNothing(t *testing.T) {
	d := followedRig(t)
	thief := d.steal(func(*Identity) {})
	d.catchUp()
	d.remove()
	d.sweep(60)
	require.NotEqual(t, thief.Key(), d.Key)
}

func TestAFormerHostIsNotBelievedWhenTheWholeDirectoryOmitsTheMove(t *testing.T) {
	d := followedRig(t)
	d.deliver(d.change(func(a *account) { a.id.Host = "https://two.test"; d.rotate(a) })...)
	d.catchUp()
	d.run(time.Hour)
	d.exports = func(Operation) ExportWord { return ExportLacks }
	d.leaveBehind()
	d.announce()
	d.run(time.Minute)
	testenv.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, d.truth.id, d.held())
	})
}

func TestAKeyThatCameAndWentBetweenTwoLookupsIsNotBelieved(t *testing.T) {
	d := chosenRig(t)
	d.change(d.rotate)
	d.change(d.rotateTo(d.log[0].signer))
	d.followExport()
	d.document = &d.log[1].id
	d.announce()
	d.run(time.Second)
	require.False(t, d.HasKey(d.w) && d.Key == d.log[1].id.Key)
}

func TestWithoutALogAnOlderKeyThatWasNeverSeenIsNotBelieved(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.becomeWeb()
	d.sweep(10)
	d.change(d.rotate)
	d.deliver(d.change(d.rotate)...)
	d.sweep(10)
	d.document = &d.log[1].id
	d.announce()
	d.run(time.Second)
	testenv.ExpectFailure(t, func(t assert.TestingT) {
		assert.False(t, d.HasKey(d.w) && d.Key == d.log[1].id.Key)
	})
}

// See journal/bugs/thiefs-commit-is-served.md.
func TestAThiefsCommitIsUndoneBeforeTheOwnersNext(t *testing.T) {
	d := robbedRig(t)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, d.Served()) })
	if d.Served() {
		d.inStep()
	}
}

// See journal/bugs/worlds-that-a-mirror-cannot-tell-apart.md for the rest.

func TestAThiefsCommitIsHiddenWhileTheOwnersHostIsDown(t *testing.T) {
	d := followedRig(t)
	owner := d.truth.id
	d.truth.repo = d.steal(func(*Identity) {})
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.inStep()
	d.Exported(d.w, Entry{Identity: owner, Seq: d.DirectorySeq + 1, Made: d.w.Now})
	d.Settle(d.w)
	require.True(t, d.copyLacks(d.Key))
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, d.Served()) })
}

func TestAKeyThatADIDWebRetiresInSilenceSignsNothing(t *testing.T) {
	d := newDirectoryRig(t, false)
	d.becomeWeb()
	d.sweep(10)
	d.change(d.rotateQuietly)
	ev, err := verify.ParseEvent(d.forgery(0))
	require.NoError(t, err)
	outcome := d.Judge(d.w, ev, nil).Outcome
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, Apply, outcome) })
}

func TestADeadDIDStaysDeadWhileLookupsGoBackAndTheExportIsDown(t *testing.T) {
	first := Operation{Identity: Identity{Key: fateKey, Host: hostOne}, Made: 1}
	s := newSmall[fate](first, false)
	s.noted, s.exportUp = fate{log: [8]Operation{first}, logged: 1, exported: 1, formerHostServes: true}, false
	s = s.after(operate(Identity{Gone: true})).after(lookUpFate)
	require.True(t, s.Tombstoned)
	s.noted.logged--
	runFate(&s, 90, false)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, s.Tombstoned) })
}
