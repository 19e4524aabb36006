package virtual

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/channel"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestOneNodeAtATimePostsToTheWebhook(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	playSeeds(t, "TestWebhookChild", 1)
}

func TestWebhookChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 5))}
		p := Plan{Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 2}}}
		p.Machines.CacheBytes, p.Machines.Delay = 1<<20, oneOf(d, milli, 20*milli)
		r := startTrio(ctx, t, p, sim.Config{Seed: *from, Repos: sim.ReposConfig{Count: 12, MaxRecords: 20, Active: 1, ActiveRecords: 5}},
			func(r *trio) { r.nodes.webhook = "http://127.251.0.1:80/" })

		judge := channel.NewJudge(r.world)
		var failing atomic.Bool
		var sender, changes atomic.Int64
		app := http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if node, _ := strconv.ParseInt(req.URL.Path[1:], 10, 64); sender.Swap(node) != node {
				changes.Add(1)
			}
			if event, err := io.ReadAll(req.Body); err != nil || failing.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				judge.Take(event, time.Now())
			}
		})}
		listener, err := r.nodes.net.Process(clientMachine).Listen("127.251.0.1:80")
		require.NoError(t, err)
		go func() { _ = app.Serve(listener) }()
		defer app.Close()
		converges := func(after string) {
			time.Sleep(tapTimeout + 30*time.Second)
			require.NoError(t, judge.Converged(), after)
		}
		commit := func() {
			for _, repo := range r.repos() {
				r.inject(sim.Fault{Kind: "commits", Count: 3}, repo)
			}
		}
		converges("the start")

		for _, fault := range []string{"a cut", "a pause", "a kill"} {
			failing.Store(true) // The sender is left with events to try again.
			commit()
			time.Sleep(2 * time.Second)
			n, mend := r.nodes.nodes[sender.Load()], func() error { r.nodes.Heal(0); return nil }
			switch changes.Store(0); fault {
			case "a cut":
				for _, other := range []int{(n.index + 1) % 3, (n.index + 2) % 3} {
					_, _ = r.nodes.Cut(n.index, other), r.nodes.Cut(other, n.index)
				}
			case "a pause":
				err, mend = n.Pause(), n.Resume
			case "a kill":
				err, mend = n.Kill(), func() error { return n.Start() }
			}
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
			failing.Store(false)
			commit()
			converges(fault)
			require.EqualValues(t, 1, changes.Load(), fault)
			require.NoError(t, mend())
			converges("the end of " + fault)
		}
		problems, _ := judge.Violations()
		require.Empty(t, problems)
	})
}
