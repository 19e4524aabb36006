package virtual

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestTheDeletesOfAHiddenAccountThatIsNotLoadedWaitUntilItIsShown(t *testing.T) {
	playSeeds(t, "TestHiddenDeletesChild", 2)
}

// TestHiddenDeletesChild kills the node while they wait, at odd seeds.
func TestHiddenDeletesChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: 1}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, milli
		down := sim.Fault{Kind: "host-down", Host: "all", Early: true, For: 30 * second}
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 1, MaxRecords: 50, Active: 1, ActiveRecords: 50}, Faults: []sim.Fault{down}})
		var told sync.Map
		var shown atomic.Bool
		r.listen(ctx, "/subscribe?cursor=1", func(_ *websocket.Conn, message []byte) {
			var e struct {
				Commit *struct{ Operation, Collection, RKey string }
			}
			if assert.NoError(t, json.Unmarshal(message, &e)); e.Commit != nil {
				assert.True(t, shown.Load(), "%s", message)
				told.Store(e.Commit.Collection+"/"+e.Commit.RKey, e.Commit.Operation)
			}
		})
		time.Sleep(5 * time.Second)
		repo := r.world.Repo(0)
		order := map[string]any{"dids": []string{repo.DID()}}
		r.awaitAnswer(ctx, 0, "/v1/repos/hide", order)
		r.inject(sim.Fault{Kind: "commits", Count: 400, For: 12 * second}, repo)
		if time.Sleep(time.Minute); *from%2 == 1 {
			require.NoError(t, r.nodes.nodes[0].Kill())
			require.NoError(t, r.nodes.nodes[0].Start())
			time.Sleep(10 * time.Second)
		}
		shown.Store(true)
		r.awaitAnswer(ctx, 0, "/v1/repos/unhide", order)
		r.awaitTruth(ctx, convergence, r.repos(), "the commits")
		time.Sleep(5 * time.Second)

		actions, deletes := map[string]string{}, 0
		for _, event := range repo.History(0) {
			for _, op := range event.Ops {
				actions[op.Path] = op.Action
			}
		}
		for path, action := range actions {
			last, _ := told.Load(path)
			require.NotNil(t, last, path)
			if require.Equal(t, action == "delete", last == "delete", path); action == "delete" {
				deletes++
			}
		}
		require.NotZero(t, deletes)
	})
}
