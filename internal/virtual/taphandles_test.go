package virtual

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestTapGetsEachHandleThoughNodesFailDuringItsCheck(t *testing.T) {
	playSeeds(t, "TestTapHandlesChild", 2)
}

// TestTapHandlesChild has each lookup outlast the saved position's patience, and one or three nodes killed meanwhile.
func TestTapHandlesChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		const repos, lookup = 12, 80 * time.Second
		p := Plan{Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1 + 2*int(*from%2), Shards: 2}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, milli
		cfg := sim.Config{Seed: *from, Directory: sim.DirectoryConfig{Handles: true}, Repos: sim.ReposConfig{Count: repos, MaxRecords: 2, Active: 1}}
		r := startTrio(ctx, t, p, cfg, func(r *trio) {
			r.nodes.handleOwner = func(handle string) string {
				var index int
				_, err := fmt.Sscanf(handle, "user%d.test", &index)
				assert.NoError(t, err)
				time.Sleep(lookup)
				return r.world.Repo(index).DID()
			}
		})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		var handles, ids sync.Map
		r.listen(ctx, "/channel", func(conn *websocket.Conn, event []byte) {
			var e struct {
				ID       uint64
				Identity struct{ DID, Handle string }
			}
			assert.NoError(t, json.Unmarshal(event, &e))
			first, _ := ids.LoadOrStore(e.ID, string(event))
			assert.Equal(t, first, string(event))
			handles.Store(e.Identity.DID, e.Identity.Handle)
			_ = conn.WriteJSON(map[string]any{"type": "ack", "id": e.ID})
		})
		killAll := func() {
			var killing sync.WaitGroup
			for _, n := range r.nodes.nodes {
				killing.Go(func() { assert.NoError(t, n.Kill()) })
			}
			killing.Wait()
			for _, n := range r.nodes.nodes {
				require.NoError(t, n.Start())
			}
		}
		time.Sleep(lookup - 5*time.Second)
		killAll()
		time.Sleep(lookup + tapTimeout + 30*time.Second)
		for i, repo := range r.repos() {
			handle, _ := handles.LoadAndDelete(repo.DID())
			require.Equal(t, fmt.Sprintf("user%d.test", i), handle)
		}

		killAll()
		time.Sleep(lookup + 30*time.Second)
		for did := range handles.Range {
			require.Empty(t, did, "a check whose verdict was acked has been made again")
		}
	})
}
