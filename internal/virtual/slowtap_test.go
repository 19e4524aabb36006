package virtual

import (
	"context"
	"encoding/json"
	"net"
	"strings"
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

func TestASlowTapClientIsMadeUpForAfterTheHubsNodeIsKilled(t *testing.T) {
	playSeeds(t, "TestSlowTapChild", 3)
}

// TestSlowTapChild kills the two nodes that the slow client is not on. The seed says which, so that some seeds kill the hub's.
func TestSlowTapChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 2}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, milli
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 1, MaxRecords: 5, Active: 1, ActiveRecords: 5}})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		time.Sleep(30 * time.Second)
		var writing sync.Mutex
		ack := func(conn *websocket.Conn, event []byte) {
			var e struct{ ID uint64 }
			assert.NoError(t, json.Unmarshal(event, &e))
			writing.Lock()
			defer writing.Unlock()
			_ = conn.WriteJSON(map[string]any{"type": "ack", "id": e.ID})
		}

		process, stays := r.nodes.net.Process(clientMachine), int(*from%3)
		defer process.End()
		dialer := websocket.Dialer{NetDialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return process.Dial(ctx, new(net.Dialer), address)
		}}
		slow, resp, err := dialer.DialContext(ctx, strings.Replace(r.nodes.URLs()[stays], "http", "ws", 1)+"/channel", nil)
		require.NoError(t, err)
		resp.Body.Close()
		time.AfterFunc(10*time.Second, func() { r.inject(sim.Fault{Kind: "commits", Count: 3}, r.world.Repo(0)) })
		_, first, err := slow.ReadMessage()
		for ; err == nil && !strings.Contains(string(first), `"live":true`); _, first, err = slow.ReadMessage() {
			ack(slow, first)
		}
		require.NoError(t, err)

		var got atomic.Int32
		r.listen(ctx, "/channel", func(conn *websocket.Conn, event []byte) {
			got.Add(1)
			ack(conn, event)
		})
		go func() {
			for _, event, err := slow.ReadMessage(); err == nil; _, event, err = slow.ReadMessage() {
				if string(event) != string(first) {
					ack(slow, event)
					got.Add(1)
				}
			}
		}()
		for range 100 {
			if got.Load() == 0 {
				time.Sleep(5 * time.Second)
			}
		}
		time.Sleep(5 * time.Second)
		require.Greater(t, got.Load(), int32(1))

		for _, i := range []int{(stays + 1) % 3, (stays + 2) % 3} {
			require.NoError(t, r.nodes.nodes[i].Kill())
			time.Sleep(10 * time.Second)
			require.NoError(t, r.nodes.nodes[i].Start())
			r.awaitAnswer(ctx, i, "/restartz", nil)
			time.Sleep(30 * time.Second)
		}
		before := got.Load()
		ack(slow, first)
		time.Sleep(5 * time.Second)
		require.Greater(t, got.Load(), before)
	})
}
