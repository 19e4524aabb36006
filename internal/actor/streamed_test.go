package actor

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestACommitBeforeTheFirstLoadLeavesItsOldestDate(t *testing.T) {
	for _, fetching := range []bool{false, true} {
		g := newRig(t)
		g.Fetching = fetching
		old := atp.RevAt(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC), 0)
		frame := g.truth.repo.Commit(verifytest.Put("app.test.note/"+old.String(), map[string]any{})).Frame(1)
		ev, err := verify.ParseEvent(frame)
		require.NoError(t, err)
		if g.Judge(g.w, ev, nil).Outcome == Wait {
			g.Buffer(g.w, ev, len(frame))
		}
		require.Equal(t, old, g.InLog.Streamed)
	}
}

func TestOvertakenCommitsMakeALoadNewsTwiceAtMost(t *testing.T) {
	g := newRig(t)
	judge := func(year int) (date atp.Rev, untold bool) {
		date = atp.RevAt(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC), 0)
		ev, err := verify.ParseEvent(g.truth.repo.Commit(verifytest.Put("app.test.note/"+date.String(), map[string]any{})).Frame(1))
		require.NoError(t, err)
		g.Rev = ev.Rev
		require.Equal(t, Ignore, g.Judge(g.w, ev, nil).Outcome)
		untold = g.InLog.Untold
		g.InLog.Untold, g.InLog.Retold = false, g.InLog.Retold || untold
		return date, untold
	}
	_, untold := judge(2010)
	require.False(t, untold, "the stream has passed the load, so this is a repeat")
	g.InLog.Ahead = math.MaxInt64
	date, untold := judge(2005)
	require.True(t, untold)
	require.Equal(t, date, g.InLog.Streamed)
	for _, c := range []struct {
		year   int
		untold bool
	}{{2006, false}, {2004, true}, {2003, false}} {
		_, untold := judge(c.year)
		require.Equal(t, c.untold, untold, c.year)
	}
}

func TestAfterARepairOnlyTheCommitsOfTheFirstLoadMakeItNews(t *testing.T) {
	g := newRig(t)
	inLoad := g.frames(1)
	g.sweep(1)
	g.InLog.Ahead = g.Rev
	inRepair := g.frames(1)
	g.sweep(1)
	g.inStep()
	g.deliver(inRepair...)
	require.False(t, g.InLog.Untold)
	g.deliver(inLoad...)
	require.True(t, g.InLog.Untold)
}

// See journal/bugs/forged-old-frame-repeats-a-load.md.
func TestAForgedOldFrameMakesNoLoadNews(t *testing.T) {
	g := newRig(t)
	// The commit and its signature are true, and the stream is long past it. Only the list of operations is forged.
	wrapped := g.truth.commit()
	wrapped.Ops[0].Path = "app.test.note/" + atp.RevAt(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC), 0).String()
	g.frames(3)
	g.sweep(1)
	g.InLog.Ahead = g.Rev
	g.deliver(wrapped.Frame(1))
	testenv.ExpectFailure(t, func(t assert.TestingT) {
		assert.False(t, g.InLog.Untold)
	})
}
