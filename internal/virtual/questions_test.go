package virtual

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestQueuedQuestionsThatFailHoldUpNoRepair(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		out, err := play(t.Context(), os.Args[0], "TestFailingQuestionsChild", 0, t.TempDir())
		require.NoError(t, err, "%s", out)
	})
}

func TestFailingQuestionsChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.grow(120)
		m.load()
		host, before := m.hosts[0], 0
		m.with(func() { host.slowStatus, before = 3*time.Second, host.asked["getRepoStatus"] })
		for begun := false; !begun; time.Sleep(100 * time.Millisecond) {
			m.with(func() { begun = host.asked["getRepoStatus"] > before+1 })
		}
		m.with(func() { host.slowStatus, host.fails["getRepoStatus"] = 0, http.StatusBadGateway })
		time.Sleep(time.Minute)
		m.silently(func() { m.commit(m.people[0]) })
		m.with(func() { m.commit(m.people[20]) }) // A listing follows.
		time.Sleep(90 * time.Second)
		require.NoError(t, m.wrongs())
	})
}
