package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATrackThatOvertakesThePurgeShowsNothingUntilTheHostAnswers(t *testing.T) {
	for _, status := range []string{"", Takendown} {
		g := loadedRig(t)
		g.truth.status = status
		g.sweep(1)
		g.do(func() {
			g.Untrack()
			g.Track(g.w)
		})
		for range 10 {
			require.False(t, g.Served())
			g.answer(false)
			g.begin()
			g.end(true)
			g.pass(time.Second)
		}
		g.run(10 * time.Minute)
		g.inStep()
	}
}

func TestCommitsApplyOneByOneDuringAResyncOfAHealthyRepo(t *testing.T) {
	g := loadedRig(t)
	g.do(func() { g.Resync(g.w) })
	for !g.Fetching {
		g.end(false)
		require.True(t, g.begin())
	}
	g.deliver(g.frames(2)...)
	g.told("commit 1", "commit 2")
	g.run(time.Minute)
	g.inStep()
	require.Empty(t, g.Problem)
}

func TestAResyncOutlastsItsHostsFailures(t *testing.T) {
	for name, fail := range map[string]func(*rig){
		"no answer":   func(g *rig) { g.FetchFailed(g.w, errDown, true) },
		"a cut reply": func(g *rig) { g.ExportBroken(g.w, errDown) },
	} {
		g := loadedRig(t)
		g.do(func() { g.Resync(g.w) })
		g.do(func() { fail(g) })
		require.True(t, g.NeedsFetch(), name)
		g.deliver(g.frames(2)...)
		g.told("commit 1", "commit 2")
		g.run(time.Minute)
		require.False(t, g.NeedsFetch(), name)
		g.inStep()
		require.Empty(t, g.Problem, name)
	}
}

func TestAParkedRepoTellsOfItsHidingAndRemovalAtOnce(t *testing.T) {
	g := loadedRig(t)
	for _, order := range []func(){func() { g.Hide(true) }, g.Untrack} {
		g.do(func() { g.Park(g.w, errDown) })
		g.do(order)
	}
	require.Equal(t, []string{Blocked, "purge"}, g.changes)
}

func TestARepoThatWasHiddenWhileNotChosenIsFollowedOnceItIsLoaded(t *testing.T) {
	g := newRig(t)
	g.w.Chosen = true
	g.do(func() { g.Hide(true) })
	g.do(func() { g.Hide(false) })
	g.sweep(1)
	require.False(t, g.Loaded())
	g.w.Chosen = false
	g.sweep(1)
	g.w.Chosen = true
	g.deliver(g.frames(1)...)
	g.run(time.Minute)
	g.inStep()
}

// No load will tell of it, and Tap's clients have kept its records.
func TestAHidingWhileUntrackedIsToldOnceTheRepoIsTracked(t *testing.T) {
	g := loadedRig(t)
	g.do(g.Untrack)
	g.do(func() { g.Hide(true) })
	g.do(func() { g.Track(g.w) })
	require.Equal(t, []string{"purge", Blocked}, g.changes)
}
