package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/labels"
	"github.com/larkfeed/atmirror/internal/labels/labelstest"
)

// serveOnlyTheDate replaces the relay and the directory. A bubble has one clock, so theirs differ from it instead of the nodes'.
func (a *archived) serveOnlyTheDate(nodesAhead func() time.Duration) {
	outside := a.net.Process(worldMachine)
	a.t.Cleanup(outside.End)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Now().Add(-nodesAhead()).UTC().Format(http.TimeFormat))
		w.WriteHeader(http.StatusNotFound)
	})}
	a.t.Cleanup(func() { server.Close() })
	start := func() string {
		socket, err := outside.Listen("127.0.0.1:0")
		require.NoError(a.t, err)
		go func() { _ = server.Serve(socket) }() // It ends at Close.
		return "http://" + socket.Addr().String()
	}
	a.cfg.Relays, a.cfg.PLC, a.cfg.Chosen = []string{start()}, start(), true
}

func TestARecoveryOnWrongClocksWaitsForItsLabelsAndNoLonger(t *testing.T) {
	playSeeds(t, "TestRecoveryDateChild", 2)
}

func TestRecoveryDateChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		outside := a.net.Process(worldMachine)
		a.t.Cleanup(outside.End)
		labeler, skew := labelstest.Start(a.t, outside), pick(*from%2 == 0, time.Hour, -time.Hour)
		a.cfg.Replicas, a.cfg.Shards, a.cfg.Labelers = 1, 3, []string{labeler.DID}
		a.serveOnlyTheDate(func() time.Duration { return skew })
		a.found("")
		served := func() int {
			found, err := a.nodes[0].FindLabels(a.ctx, labels.Query{Starts: []string{""}, Limit: 100})
			return pick(err == nil, len(found.Labels), -1)
		}
		a.within(5*time.Minute, "the labeler's history", func() bool { return served() == 0 })
		time.Sleep(2 * time.Minute)
		a.save()
		labeler.Send(labelstest.Label{URI: a.did(0)[0], Val: "spam"})
		a.within(time.Minute, "the label", func() bool { return served() == 1 })

		labeler.SetDown(true)
		order := a.loseShardOf(0, folder)
		_, err := a.nodes[0].Recover(a.ctx, order)
		require.NoError(a.t, err)
		time.Sleep(2 * time.Minute)
		require.Equal(a.t, -1, served())
		labeler.SetDown(false)
		a.within(5*time.Minute, "the label's return", func() bool { return served() == 1 })
	})
}
