package virtual

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/channel"
	"github.com/larkfeed/atmirror/sim/scenario"
)

// tapTimeout is how long an app may take over an event.
const tapTimeout = time.Minute

func TestASlowTapClientEndsExactThoughNodesFail(t *testing.T) {
	playSeeds(t, "TestSlowTapChild", 8)
}

// TestSlowTapChild has an app take almost its whole timeout over one create of each repo, whose records then change.
// Meanwhile every node is killed or stopped in turn. The seed says whether there are one or three, and whether the app has a webhook.
// From seed 4 on no node fails, and the app outlasts its timeout: by minutes, if it has a connection to ack on.
func TestSlowTapChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		nodes, webhook, outlasts, takes := 1+2*int(*from%2), *from%4 >= 2, *from%8 >= 4, tapTimeout-5*time.Second
		if outlasts && webhook {
			takes += 30 * time.Second
		} else if outlasts {
			takes += 3 * time.Minute
		}
		p := Plan{Scenario: scenario.Scenario{Seed: 1, Cluster: scenario.Cluster{App: "atmirror", Nodes: nodes, Shards: 2}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, milli
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 12, MaxRecords: 2, Active: 12, ActiveRecords: 2}}, func(r *trio) {
			if webhook {
				r.nodes.webhook = "http://127.251.0.1:80/"
			}
		})
		var (
			judge   = channel.NewJudge(r.world)
			slowed  sync.Map // by DID
			writing sync.Mutex
			seen    sync.Map // by ID
			latest  sync.Map // by DID, the revision
		)
		handle := func(event []byte, done func(id uint64)) {
			var e struct {
				ID     uint64
				Record struct {
					DID, Rev string
					Live     bool
				}
			}
			assert.NoError(t, json.Unmarshal(event, &e))
			if _, again := seen.LoadOrStore(e.ID, nil); !again {
				before, _ := latest.LoadOrStore(e.Record.DID, "")
				assert.GreaterOrEqual(t, e.Record.Rev, before, "%s", event)
				latest.Store(e.Record.DID, e.Record.Rev)
			}
			apply := func() { judge.Take(event, time.Now()); done(e.ID) }
			if _, again := slowed.LoadOrStore([2]any{e.Record.DID, e.Record.Live}, nil); e.Record.Live && !again {
				time.AfterFunc(takes, apply)
			} else {
				apply()
			}
		}
		if webhook {
			app := http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
				answered := make(chan uint64, 1)
				if event, err := io.ReadAll(req.Body); err == nil {
					handle(event, func(id uint64) { answered <- id })
					<-answered
				}
			})}
			listener, err := r.nodes.net.Process(clientMachine).Listen("127.251.0.1:80")
			require.NoError(t, err)
			go func() { _ = app.Serve(listener) }()
			defer app.Close()
		}
		for i := 0; i < 2 && !webhook; i++ {
			r.listen(ctx, "/channel", func(conn *websocket.Conn, event []byte) {
				handle(event, func(id uint64) {
					writing.Lock()
					defer writing.Unlock()
					_ = conn.WriteJSON(map[string]any{"type": "ack", "id": id})
				})
			})
		}
		r.awaitTruth(ctx, convergence, r.repos(), "the start")
		time.Sleep(30 * time.Second)
		for _, repo := range r.repos() {
			r.inject(sim.Fault{Kind: "commits", Count: 1}, repo)
		}
		time.Sleep(time.Second)
		for _, repo := range r.repos() {
			r.inject(sim.Fault{Kind: "rewrite", Count: 30}, repo)
		}
		for i, n := range r.nodes.nodes {
			if outlasts {
				time.Sleep(takes - tapTimeout)
				break
			}
			time.Sleep(5 * time.Second)
			require.NoError(t, []func() error{n.Stop, n.Kill}[(i+int(*from/2))%2]())
			require.NoError(t, n.Start())
			r.awaitAnswer(ctx, i, "/restartz", nil)
		}
		time.Sleep(tapTimeout + 30*time.Second)
		require.NoError(t, judge.Converged())
	})
}
