package virtual

import (
	"context"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// gapCosts has how many requests about a DID, for its log or its document, a gap may cost.
var gapCosts = []struct {
	name      string
	directory func(*mirror)
	repos     int // that commit
	busy      int // for a repo that commits, in the first two minutes. An idle one costs none
	later     int // for any repo, in the five minutes after those
}{
	{"the directory goes on", func(m *mirror) {
		stranger := &person{Repo: verifytest.NewRepo(verifytest.DID(998)), host: new(server)}
		for range 1500 { // a backlog
			m.operate(stranger)
		}
		m.keepDirectoryBusy(time.Minute)
	}, 30, 0, 0},
	{"it is silent", func(*mirror) {}, 400, 1, 1},
	{"it is silent, and has no logs", func(m *mirror) { m.directory.fails["audit"] = http.StatusNotFound }, 30, 2, 2},
}

func TestAGapFloodsNoDirectory(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes hundreds of accounts to reach the budget")
	}
	for i, c := range gapCosts {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestGapLookupsChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
			t.Logf("%s", out)
		})
	}
}

func TestGapLookupsChild(t *testing.T) {
	const idle = 10
	const budget = 300 + 76 // a second's, with its burst
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m, cost := newMirror(ctx, t), gapCosts[*from]
		defer m.close()
		asked, times := map[string]int{}, []time.Time{}
		m.cfg.PLC = m.serve(func(_ *server, method string, r *http.Request) (int, any) {
			if did := strings.Split(r.URL.Path, "/")[1]; m.find(did) != nil {
				asked[did]++
				times = append(times, time.Now())
			}
			if code := m.directory.fails[method]; code != 0 {
				return code, nil
			}
			return m.asDirectory(m.directory, method, r)
		}).url
		m.with(func() { m.grow(cost.repos + idle) })
		m.load()
		m.stop()
		m.inGap(func() {})
		m.with(func() {
			for _, p := range m.people[:cost.repos] {
				m.commit(p)
			}
			cost.directory(m)
			clear(asked)
		})
		m.start()
		time.Sleep(10 * time.Second)
		require.NoError(t, m.wrongs())

		time.Sleep(110 * time.Second)
		m.with(func() {
			for i, p := range m.people {
				require.Equal(t, pick(i < cost.repos, cost.busy, 0), asked[p.DID], "account %d", i)
			}
			clear(asked)
		})
		time.Sleep(5 * time.Minute)
		m.with(func() {
			for i, p := range m.people {
				require.Equal(t, cost.later, asked[p.DID], "account %d, later", i)
			}
			for i := budget; i < len(times); i++ {
				require.GreaterOrEqual(t, times[i].Sub(times[i-budget]), time.Second, "the time for %d requests", budget+1)
			}
		})
	})
}
