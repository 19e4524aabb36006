package check

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

// BenchmarkJudge measures a consumer and its ledger, from socket to verdict, on
// a backfill and on live commits. Run it with GOMAXPROCS=1 for the cost of one core.
func BenchmarkJudge(b *testing.B) {
	net, err := sim.Start(b.Context(), sim.Config{
		Repos:   sim.ReposConfig{Count: 1000, MaxRecords: 2000, Active: 500, ActiveRecords: 200},
		Traffic: []sim.Phase{{Rate: 50000, For: sim.Duration(time.Second)}},
	})
	require.NoError(b, err)
	defer net.Close()
	require.NoError(b, net.Play(b.Context()))
	var loads, commits []Change
	for i := range net.NumRepos() {
		feed := rightFeed(net.Repo(i))
		loads, commits = append(loads, feed[0]), append(commits, feed[1:]...)
	}
	for i := range net.NumRepos() { // Empty loads, so that the second run costs only its commits.
		commits = append([]Change{{Kind: KindSnapshot, DID: loads[i].DID, Rev: loads[i].Rev}}, commits...)
	}
	records := 0
	for _, c := range loads {
		records += len(c.Ops)
	}
	b.Run("backfill", func(b *testing.B) { benchmarkFeed(b, net, Ops, loads, 4, records, "records/s") })
	for i := range commits {
		commits[i].Ops = nil
	}
	b.Run("heads", func(b *testing.B) { benchmarkFeed(b, net, Heads, commits, 50, len(commits), "commits/s") })
}

func benchmarkFeed(b *testing.B, net *sim.Network, detail Detail, changes []Change, perMessage, items int, unit string) {
	var messages [][]byte
	for part := range slices.Chunk(changes, perMessage) {
		data, err := json.Marshal(message{Changes: part, Cursor: "c"})
		require.NoError(b, err)
		messages = append(messages, data)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := (&websocket.Upgrader{}).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer conn.Close()
		for _, data := range messages {
			_ = conn.WriteMessage(websocket.TextMessage, data)
		}
		for conn.ReadJSON(new(any)) == nil {
		}
	}))
	defer server.Close()
	for b.Loop() {
		var verdict Verdict
		ledger := NewLedger(net, "bench", detail, &verdict)
		ctx, cancel := context.WithCancel(b.Context())
		left := len(changes)
		c := &Consumer{Name: "bench", Detail: detail, Client: NewClient(func() []string { return []string{server.URL} }, ""), Fail: verdict.Fail}
		c.Deliver = func(changes []Change) {
			ledger.Deliver(changes)
			if left -= len(changes); left == 0 {
				cancel()
			}
		}
		c.Run(ctx, 0)
		cancel()
		ledger.Close()
		found, _ := verdict.Violations()
		require.Empty(b, found)
	}
	b.ReportMetric(float64(b.N*items)/b.Elapsed().Seconds(), unit)
}

// BenchmarkMemory gives the heap for each repo that has been fetched, has come on two feeds, and has had its requests judged.
func BenchmarkMemory(b *testing.B) {
	const count = 500_000
	for b.Loop() {
		net, err := sim.Start(b.Context(), sim.Config{
			Repos:   sim.ReposConfig{Count: count, MedianRecords: 1, MaxRecords: 3, Active: count / 40},
			Hosts:   []sim.HostGroup{{Share: 0.7}, {Count: 99}},
			Traffic: []sim.Phase{{For: 1}},
		})
		require.NoError(b, err)
		var verdict Verdict
		client, ledgers := NewClient(nil, ""), []*Ledger{NewLedger(net, "a", Heads, &verdict), NewLedger(net, "b", Heads, &verdict)}
		require.NoError(b, each(b.Context(), count, func(i int) error {
			repo := net.Repo(i)
			for _, l := range ledgers {
				l.Deliver([]Change{{Kind: KindSnapshot, DID: repo.DID(), Rev: repo.State().Rev.String(), At: time.Now()}})
			}
			return client.Call(b.Context(), net.Hosts()[repo.State().Host].URL+"/xrpc/com.atproto.sync.getRepo?did="+repo.DID(), nil, nil)
		}))
		for _, l := range ledgers {
			l.Close()
		}
		log := ReadRequests(net)
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc)/count, "B/repo")
		for _, l := range ledgers {
			log.Waste(l, Figures{})
		}
		net.Close()
	}
}
