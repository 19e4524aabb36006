package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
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
