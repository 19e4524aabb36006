package feed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

// checkpoint is a cursor, and the revisions that its holder had.
type checkpoint struct {
	cursor string
	revs   map[string]atp.Rev
}

// A consumer that began now goes back to any cursor that it has had, while shards come and go.
// From each, every repo's commits must follow on without a hole or a repeat.
func TestEveryChangeFollowsAnyEarlierCursor(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, node := rand.New(rand.NewPCG(seed, 0)), newMemNode(t, 4)
			dids, dial := node.load(12, 1), serve(t, node)
			truth := func() map[string]atp.Rev {
				revs := map[string]atp.Rev{}
				for _, did := range dids {
					revs[did] = node.of(did).State(did).Rev
				}
				return revs
			}
			conn := dial("c?from=now")
			points := []checkpoint{{until(t, conn, hasCursor).Cursor, truth()}}
			conn.Close()

			for range 12 {
				for range 1 + r.IntN(10) {
					node.write(r, app.Commit, dids[r.IntN(len(dids))], []int{1, 1, 3, 200}[r.IntN(4)])
				}
				up := func() {}
				if r.IntN(3) == 0 {
					up = node.takeDown(r.IntN(4))
				}
				from, want := points[r.IntN(len(points))], truth()
				revs := maps.Clone(from.revs)
				conn = dial("c?cursor=" + from.cursor)
				until(t, conn, func(m wireMessage) bool {
					require.Empty(t, m.Error, m.Message)
					for _, c := range m.Changes {
						require.Equal(t, []any{"commit", revs[c.DID]}, []any{c.Kind, c.Since}, c.DID)
						if !c.More {
							revs[c.DID] = c.Rev
						}
					}
					if m.Cursor == "" {
						return false
					}
					up()
					up, points = func() {}, append(points, checkpoint{m.Cursor, maps.Clone(revs)})
					return maps.Equal(revs, want)
				})
				conn.Close()
			}
		})
	}
}
