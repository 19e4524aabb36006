package virtual

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// failingQuestions are the ways in which a host begins to fail while questions wait for it.
var failingQuestions = []struct {
	name           string
	code           int
	outage, unlist bool // getRepo fails too, for a while; listRepos fails too, for good
}{
	{name: "502", code: http.StatusBadGateway},
	{name: "503 after an outage", code: http.StatusServiceUnavailable, outage: true},
	{name: "504 with no listing", code: http.StatusGatewayTimeout, unlist: true},
}

func TestQueuedQuestionsThatFailHoldUpNoRepair(t *testing.T) {
	t.Parallel()
	for i, c := range failingQuestions {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			out, err := play(t.Context(), os.Args[0], "TestFailingQuestionsChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out)
		})
	}
}

func TestFailingQuestionsChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m, c := newMirror(ctx, t), failingQuestions[*from]
		defer m.close()
		m.grow(120)
		m.load()
		host, before := m.hosts[0], 0
		m.with(func() { host.slowStatus, before = 3*time.Second, host.asked["getRepoStatus"] })
		for begun := false; !begun; time.Sleep(100 * time.Millisecond) {
			m.with(func() { begun = host.asked["getRepoStatus"] > before+1 })
		}
		m.with(func() { host.slowStatus, host.fails["getRepoStatus"] = 0, c.code })
		if c.outage {
			m.with(func() { host.fails[""] = c.code })
			time.Sleep(2 * time.Minute)
			m.with(func() { clear(host.asked) })
			time.Sleep(5 * time.Minute)
			m.with(func() {
				require.LessOrEqual(t, host.asked["getRepoStatus"]+host.asked["getRepo"]+host.asked["listRepos"], 5, "a host that is down gets only probes")
				host.fails[""] = 0
			})
			time.Sleep(2 * time.Minute) // The next two probes may be questions.
		}
		m.with(func() { host.fails["listRepos"] = pick(c.unlist, c.code, 0) })
		time.Sleep(time.Minute)
		m.silently(func() { m.commit(m.people[0]) })
		m.with(func() { m.commit(m.people[pick(c.unlist, 0, 20)]) }) // The gap shows, or a listing follows.
		time.Sleep(90 * time.Second)
		require.NoError(t, m.wrongs())
	})
}
