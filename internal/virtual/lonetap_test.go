package virtual

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestASlowTapClientIsMadeUpForAfterTheOnlyNodeRestarts(t *testing.T) {
	playSeeds(t, "TestLoneTapChild", 2)
}

// TestLoneTapChild leaves the restart out at even seeds.
func TestLoneTapChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: 1}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, milli
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 1, MaxRecords: 5, Active: 1, ActiveRecords: 5}})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		var (
			mu     sync.Mutex
			slow   uint64
			acked  int
			newest *websocket.Conn
		)
		ack := func(id uint64) { _ = newest.WriteJSON(map[string]any{"type": "ack", "id": id}) }
		for range 2 {
			r.listen(ctx, "/channel", func(conn *websocket.Conn, event []byte) {
				var e struct{ ID uint64 }
				assert.NoError(t, json.Unmarshal(event, &e))
				mu.Lock()
				defer mu.Unlock()
				if newest = conn; slow == 0 && strings.Contains(string(event), `"live":true`) {
					slow = e.ID
				} else {
					acked++
					ack(e.ID)
				}
			})
		}
		ackedWithin := func(d time.Duration) (n int) {
			time.Sleep(d)
			mu.Lock()
			defer mu.Unlock()
			n, acked = acked, 0
			return n
		}
		ackedWithin(30 * time.Second)
		r.inject(sim.Fault{Kind: "commits", Count: 3}, r.world.Repo(0))
		require.Greater(t, ackedWithin(3*time.Minute), 2)

		restarts := *from%2 == 1
		if restarts {
			require.NoError(t, r.nodes.nodes[0].Stop())
			require.NoError(t, r.nodes.nodes[0].Start())
			ackedWithin(time.Minute)
		}
		r.inject(sim.Fault{Kind: "commits", Count: 1}, r.world.Repo(0))
		require.Positive(t, ackedWithin(time.Minute))
		mu.Lock()
		ack(slow)
		mu.Unlock()
		if repeated := ackedWithin(5 * time.Second); restarts {
			testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Positive(t, repeated) })
		} else {
			require.Positive(t, repeated)
		}
	})
}
