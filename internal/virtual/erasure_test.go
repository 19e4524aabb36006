package virtual

import (
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario"
)

func TestCounterSeeds(t *testing.T) { playSeeds(t, "TestCounterChild", 1) }

// counter is a consumer that keeps one number and its cursor.
type counter struct {
	records int
	cursor  string
}

// read goes on until the feed has been quiet for some messages.
func (c *counter) read(ctx context.Context, r *trio, node int) {
	process := r.nodes.net.Process(clientMachine)
	defer process.End()
	dialer := websocket.Dialer{NetDialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return process.Dial(ctx, new(net.Dialer), address)
	}}
	conn, resp, err := dialer.DialContext(ctx, strings.Replace(r.nodes.URLs()[node], "http", "ws", 1)+"/v1/feed/counter?cursor="+c.cursor, nil)
	require.NoError(r.t, err)
	defer resp.Body.Close()
	defer conn.Close()
	for quiet := 0; quiet < 10; quiet++ {
		var msg struct {
			client.Message
			Reason string `json:"message"`
		}
		require.NoError(r.t, conn.ReadJSON(&msg))
		require.Empty(r.t, msg.Reason)
		for _, change := range msg.Changes {
			for _, op := range change.Ops {
				c.records, quiet = c.records+map[string]int{"create": 1, "delete": -1}[op.Action], 0
			}
		}
		if msg.Cursor != "" {
			c.cursor = msg.Cursor
			require.NoError(r.t, conn.WriteJSON(map[string]string{"ack": c.cursor}))
		}
	}
}

// TestCounterChild erases accounts while a counter is away, and kills a node before, while or after their entries are set aside.
func TestCounterChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 5))}
		p := Plan{Machines: Machines{Delay: milli}, Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "atmirror", Nodes: 3, Shards: 3}}}
		r := orderedRun{startTrio(ctx, t, p, sim.Config{Seed: *from, Hosts: []sim.HostGroup{{Count: 2}}, Repos: sim.ReposConfig{Count: 8, MaxRecords: 20, BigRecords: 500}})}
		r.awaitBalance(ctx)
		r.awaitTruth(ctx, time.Minute, r.repos(), "at first")
		var c counter
		c.read(ctx, r.trio, 0)
		var dids []string
		for _, repo := range r.repos()[:5] {
			r.inject(sim.Fault{Kind: "commits", Count: 3}, repo)
			dids = append(dids, repo.DID())
		}
		r.awaitTruth(ctx, time.Minute, r.repos(), "before the erasure")
		require.NoError(t, r.call(ctx, 0, "/v1/repos/erase", map[string]any{"dids": dids}, nil))
		time.Sleep(28*time.Second + time.Duration(d.IntN(4000))*time.Millisecond)
		victim := d.IntN(3)
		require.NoError(t, r.nodes.nodes[victim].Kill())
		time.Sleep(20 * time.Second)
		report := func(did string) (report erasure.Report) {
			require.NoError(t, r.call(ctx, victim+1, "/v1/repos/"+did+"/erasure", nil, &report))
			return report
		}
		for _, did := range dids {
			require.Equal(t, []string{"counter"}, report(did).Consumers)
			require.False(t, report(did).Done)
		}

		c.read(ctx, r.trio, (victim+1)%3)
		var mirror struct {
			Records int `json:"record_count"`
		}
		require.NoError(t, r.call(ctx, victim+1, "/stats/record-count", nil, &mirror))
		require.Equal(t, mirror.Records, c.records)
		require.NoError(t, r.nodes.nodes[victim].Start())
		for _, did := range dids {
			for !report(did).Done {
				time.Sleep(time.Second)
			}
		}
	})
}
