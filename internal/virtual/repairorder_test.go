package virtual

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARepairThatACommitWaitsForOvertakesTheOthers(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestRepairOrderChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
}

func TestRepairOrderChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.grow(200)
		m.cfg.HostLimits = []string{m.hosts[0].url + "=1/1s"}
		m.load()
		behind := slices.DeleteFunc(slices.Clone(m.people), func(p *person) bool { return p.host != m.hosts[0] })
		slices.SortFunc(behind, func(a, b *person) int { return strings.Compare(b.DID, a.DID) })
		commitAll := func(people []*person) func() {
			return func() {
				for _, p := range people {
					m.commit(p)
				}
			}
		}
		exports := func() (n int) {
			m.with(func() { n = m.hosts[0].asked["getRepo"] })
			return n
		}
		m.inGap(commitAll(behind))
		time.Sleep(15 * time.Second)
		for i, interruption := range []func(){func() {}, m.start} {
			awaited := behind[5*i:][:5]
			before := exports()
			m.with(commitAll(awaited))
			time.Sleep(time.Second)
			interruption()
			for _, p := range awaited {
				m.promised(func() error { return m.differs(p) })
			}
			require.Less(t, exports()-before, 20, "in order of DID, over fifty come first")
		}
		require.Error(t, m.wrongs(), "nothing was overtaken")
		m.converge()
	})
}
