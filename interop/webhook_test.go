//go:build interop

package interop

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

func TestTapsWebhookHelpersTakeEveryEvent(t *testing.T) {
	t.Parallel()
	port := fmt.Sprint(testenv.FreePorts(t, 1))
	a := newTapApp(t, 1, "--tap-webhook", "http://127.0.0.1:"+port, "--tap-password", webhookPassword)
	cmd := a.node.Command(t, "testdata/webhook.mjs", port, webhookPassword, a.journal)
	app := testenv.Start(t, cmd)
	c := &tapClient{app, a, cmd.Process.Pid}
	c.awaitMore(2000)
	a.restart(a.nodes[0], (*nodes.Node).Kill)
	a.converge()
	require.NoError(t, a.net.Inject(sim.Fault{Kind: "commits", Count: 20, Repo: "0"}))
	require.NoError(t, a.net.Inject(sim.Fault{Kind: "odd-record", Count: 8, Repo: "1"}))
	require.NoError(t, a.net.Inject(sim.Fault{Kind: "takedown", Repo: "2"}))
	a.converge()
	a.awaitReply(a.nodes[0], "/v1/consumers", allAcked)

	code, reply := a.call(a.nodes[0], http.MethodGet, "/channel", "")
	require.Equal(t, http.StatusBadRequest, code)
	require.Contains(t, reply, "webhook")
}

// BenchmarkWebhook times an app that parses each event, from its start until it has all that a mirror holds.
func BenchmarkWebhook(b *testing.B) {
	for _, repos := range []int{50, 3000} {
		b.Run(fmt.Sprint(repos), func(b *testing.B) {
			port := fmt.Sprint(testenv.FreePorts(b, 1))
			s := startSimulated(b, sim.Config{Seed: uint64(time.Now().Unix()), Repos: sim.ReposConfig{Count: repos, MaxRecords: 1000}}, 1, "--tap-webhook", "http://127.0.0.1:"+port, "--tap-password", webhookPassword)
			s.awaitReply(s.nodes[0], "/stats/record-count", fmt.Sprintf(":%d}", s.net.Records()))
			began := time.Now()
			testenv.Start(b, testenv.InstallNode(b).Command(b, "testdata/webhook.mjs", port, webhookPassword))
			s.awaitReply(s.nodes[0], "/v1/consumers", allAcked)
			b.ReportMetric(time.Since(began).Seconds(), "s")
			b.ReportMetric(float64(s.net.Records()), "records")
		})
	}
}

// webhookPassword is the one that the app expects, which is not the node's own.
const webhookPassword = "for-the-app"
