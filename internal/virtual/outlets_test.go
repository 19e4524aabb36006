package virtual

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/channel"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// listen reads a WebSocket at one node after another until ctx ends.
func (r *trio) listen(ctx context.Context, path string, take func(conn *websocket.Conn, message []byte)) {
	process := r.nodes.net.Process(clientMachine)
	context.AfterFunc(ctx, process.End)
	dialer := websocket.Dialer{HandshakeTimeout: 5 * time.Second, NetDialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return process.Dial(ctx, new(net.Dialer), address)
	}}
	urls := r.nodes.URLs()
	go func() {
		for turn := 0; syncx.Sleep(ctx, 100*time.Millisecond); turn++ {
			conn, resp, err := dialer.DialContext(ctx, strings.Replace(urls[turn%len(urls)], "http", "ws", 1)+path, nil)
			if err != nil {
				continue
			}
			resp.Body.Close()
			for _, message, err := conn.ReadMessage(); err == nil; _, message, err = conn.ReadMessage() {
				take(conn, message)
			}
			conn.Close()
		}
	}()
}

func TestTapGoesOnThroughAnUpgradeAndARollback(t *testing.T) {
	if needTwoVersions(t); testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	playSeeds(t, "TestTapUpgradeChild", 2)
}

// TestTapUpgradeChild has a webhook at even seeds, and a client of the channel at odd ones.
func TestTapUpgradeChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d, webhook := dice{rand.New(rand.NewPCG(*from, 49))}, *from%2 == 0
		p := Plan{Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 2}, Steps: []scenario.Step{{Do: "upgrade"}}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, oneOf(d, milli, 20*milli)
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 6, MaxRecords: 10, Active: 1, ActiveRecords: 5}}, func(r *trio) {
			if webhook {
				r.nodes.webhook = "http://127.251.0.1:80/"
			}
		})
		judge, ids := channel.NewJudge(r.world), new(sync.Map)
		take := func(event []byte) uint64 {
			var e struct{ ID uint64 }
			assert.NoError(t, json.Unmarshal(event, &e))
			first, _ := ids.LoadOrStore(e.ID, string(event))
			assert.Equal(t, first, string(event))
			judge.Take(event, time.Now())
			return e.ID
		}
		if webhook {
			app := http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
				if event, err := io.ReadAll(req.Body); err == nil {
					take(event)
				}
			})}
			listener, err := r.nodes.net.Process(clientMachine).Listen("127.251.0.1:80")
			require.NoError(t, err)
			go func() { _ = app.Serve(listener) }()
			defer app.Close()
		} else {
			r.listen(ctx, "/channel", func(conn *websocket.Conn, event []byte) {
				_ = conn.WriteJSON(map[string]any{"type": "ack", "id": take(event)})
			})
		}
		r.awaitTruth(ctx, convergence, r.repos(), "the start")

		roll := func(newer bool) {
			for _, i := range d.Perm(3) {
				r.awaitAnswer(ctx, i, "/restartz", nil)
				for _, repo := range r.repos() {
					r.inject(sim.Fault{Kind: "commits", Count: 4, For: 2 * second}, repo)
				}
				time.Sleep(d.upTo(second).D())
				r.nodes.nodes[i].Install(newer)
				require.NoError(t, r.nodes.nodes[i].Stop())
				require.NoError(t, r.nodes.nodes[i].Start())
				r.awaitAnswer(ctx, i, "/restartz", nil)
			}
			time.Sleep(tapTimeout + 30*time.Second)
			require.NoError(t, judge.Converged())
		}
		roll(true)
		roll(false)
		roll(true)
		r.awaitAnswer(ctx, 0, "/v1/cluster/raise-version", struct{}{})
		roll(true)
		problems, _ := judge.Violations()
		require.Empty(t, problems)
	})
}

func TestJetstreamHasTheDeletesFromBeforeALoad(t *testing.T) {
	playSeeds(t, "TestEarlyDeletesChild", 3)
}

// TestEarlyDeletesChild has the commits come while the load waits for its turn, while it is under way, or while the key is unknown.
func TestEarlyDeletesChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: 1}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, milli
		delay := sim.Fault{Kind: "host-down", Host: "all", Early: true, For: 20 * second}
		switch *from % 3 {
		case 0:
			delay.Kind, delay.Host = "directory-down", ""
		case 1:
			delay.Kind, delay.Delay = "host-slow", 8*second
		}
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 1, MaxRecords: 50, Active: 1, ActiveRecords: 50}, Faults: []sim.Fault{delay}})
		var told sync.Map
		r.listen(ctx, "/subscribe?cursor=1", func(_ *websocket.Conn, message []byte) {
			var e struct {
				Commit struct{ Operation, Collection, RKey string }
			}
			assert.NoError(t, json.Unmarshal(message, &e))
			told.Store(e.Commit.Collection+"/"+e.Commit.RKey, e.Commit.Operation)
		})
		time.Sleep(5 * time.Second)
		repo := r.world.Repo(0)
		r.inject(sim.Fault{Kind: "commits", Count: 400, For: 12 * second}, repo)
		time.Sleep(20 * time.Second)
		r.awaitTruth(ctx, convergence, r.repos(), "the commits")
		time.Sleep(5 * time.Second)

		actions, deletes := map[string]string{}, 0
		for _, event := range repo.History(0) {
			for _, op := range event.Ops {
				actions[op.Path] = op.Action
			}
		}
		for path, action := range actions {
			if action == "delete" {
				last, _ := told.Load(path)
				require.Equal(t, action, last, path)
				deletes++
			}
		}
		require.NotZero(t, deletes)
	})
}

func TestAHandleThatIsAnnouncedAgainIsToldOnce(t *testing.T) {
	playSeeds(t, "TestSameHandleChild", 1)
}

func TestSameHandleChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		p := Plan{Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 1, Shards: 1}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, milli
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Relay: sim.RelayConfig{WithSpare: true}, Directory: sim.DirectoryConfig{Handles: true}, Repos: sim.ReposConfig{Count: 1, MaxRecords: 5, Active: 1}})
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		var told atomic.Int32
		r.listen(ctx, "/subscribe", func(_ *websocket.Conn, message []byte) {
			if strings.Contains(string(message), `"kind":"identity"`) {
				told.Add(1)
			}
		})
		for want := range 3 {
			time.Sleep(30 * time.Second)
			require.EqualValues(t, want, told.Load())
			r.inject(sim.Fault{Kind: "announce-handle"}, r.world.Repo(0))
		}
	})
}
