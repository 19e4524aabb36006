package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/unhide-around-a-change-of-key.md.

func TestALookupEndsTheDoubtThatAStaleDocumentCaused(t *testing.T) {
	d := chosenRig(t)
	d.deliver(d.change(d.rotate)...)
	d.run(time.Minute)
	d.do(func() { d.Hide(true) })
	d.logUpTo, d.document = noLog, &d.log[0].id
	d.announce()
	d.answer(false)
	require.True(t, d.copyMayBeStolen())
	d.document = nil
	for range 10 { // The host is not heard.
		d.pass(time.Second)
		d.answer(false)
	}
	d.do(func() { d.Hide(false) })
	require.True(t, d.Served())
}

func TestUnhideAfterAChangeOfKeyHasTheHostAskedAtOnce(t *testing.T) {
	d := followedRig(t)
	d.do(func() { d.Hide(true); d.Resync(d.w) })
	d.begin()
	d.end(true)
	require.NotZero(t, d.CheckAt)
	d.change(d.rotate)
	d.catchUp()
	d.do(func() { d.Hide(false) })
	require.True(t, !d.Served() && d.Check && d.CheckAt == 0)
}

func TestUnhideNeedsNoHostIfAWaitingCommitBearsTheCopyOut(t *testing.T) {
	d := followedRig(t)
	d.do(func() { d.Hide(true) })
	d.deliver(d.change(d.rotate)...)
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.do(func() { d.Hide(false) })
	d.answer(false) // So soon after an #identity event, each commit needs a lookup.
	require.True(t, d.Served())
}

func TestUnhideShowsNoThiefsCopyIfTheKeyReturnedBeforeTheRepo(t *testing.T) {
	d := followedRig(t)
	owner, versions := d.truth.repo, len(d.truth.versions)
	d.truth.repo = d.steal(func(*Identity) {})
	d.catchUp()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.do(func() { d.Hide(true) })
	d.document = nil
	d.change(d.rotateQuietly)
	d.catchUp()
	d.run(7 * time.Second)
	d.truth.repo, d.truth.versions = owner, d.truth.versions[:versions]
	d.do(func() { d.Hide(false) })
	require.False(t, d.Served())
}

func TestUnhideDuringALookupSaysThatItWaitsForThat(t *testing.T) {
	d := followedRig(t)
	d.do(func() { d.Hide(true) })
	d.announce()
	d.do(func() { d.Hide(false) })
	require.Contains(t, d.Problem, "must be looked up")
	d.answer(false)
	require.True(t, d.Served())
	require.Empty(t, d.Problem)
}
