//go:build interop

package clickhouse

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
)

const oneCommit = `{"cursor": "new", "changes": [{"kind": "commit", "did": "a", "status": "active", "ops": [{"action": "create", "path": "c/1", "record": {}}]}]}`

// feed returns a node that sends one message on each connection.
func (f *fixture) feed(message func(*http.Request) any, hungUp func(*http.Request)) string {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !websocket.IsWebSocketUpgrade(r) {
			fmt.Fprint(w, "[]")
		} else if conn, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			defer conn.Close()
			for err = conn.WriteJSON(message(r)); err == nil; {
				_, _, err = conn.ReadMessage()
			}
			hungUp(r)
		}
	}))
	f.Cleanup(node.Close)
	return node.URL
}

func (f *fixture) uncleanStop() {
	f.sql("CREATE MATERIALIZED VIEW failing ENGINE = Memory AS SELECT throwIf(sign > 0) FROM changes")
	node := f.feed(func(*http.Request) any { return json.RawMessage(oneCommit) }, func(*http.Request) {})
	ctx, stop := context.WithCancel(f.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- Sink{Database: f.server.URL + "/" + f.database, Nodes: []string{node}, Consumer: "a", Logger: slog.New(slog.DiscardHandler)}.Run(ctx)
	}()
	require.Eventually(f, func() bool { return f.sql(`SELECT count() FROM atmirror_commits WHERE state LIKE '%batches%'`) != "0" }, testenv.Patience, 100*time.Millisecond)
	require.Eventually(f, func() bool { return f.sql(`SELECT count() FROM atmirror_run`) != "0" }, testenv.Patience, 100*time.Millisecond)
	stop()
	require.ErrorIs(f, <-ended, errHalfPublished)
}

// One worker is refused after the other has committed, and then that one's publishing fails.
func (f *fixture) rewindBesideABatch() {
	publishing, refused := make(chan struct{}), make(chan struct{})
	node := f.feed(func(r *http.Request) any {
		if r.FormValue("part")[0] == '1' {
			return json.RawMessage(oneCommit)
		}
		<-publishing
		return map[string]any{"error": "Restored", "lost": client.Lost{Shards: []int{1}, Of: 2}}
	}, func(r *http.Request) {
		if r.FormValue("part")[0] == '1' { // The refusal has ended all workers.
			close(refused)
		}
	})
	s := f.newSession()
	s.Workers, s.Feed.Replace = 2, true
	require.NoError(f, f.begin(s))
	require.NoError(f, s.log.commit(f.Context(), func(next *state, _ uint64) { next.Cursors = []string{"old", "old"} }))
	var once sync.Once
	beforeWrites(s, func(_ *http.Request, body []byte) error {
		if !bytes.HasPrefix(body, []byte("INSERT INTO atmirror_records")) {
			return nil
		}
		once.Do(func() { close(publishing) })
		<-refused
		return io.ErrUnexpectedEOF
	})
	_, err := s.follow(f.Context(), f.Context(), node)
	require.ErrorContains(f, err, "lost writes")
	require.Equal(f, "new", s.log.current().Cursors[0])
}

func (f *fixture) stopBeforeTakingOver() {
	stopped, stop := context.WithCancel(f.Context())
	stop()
	run := func(server string) error {
		return Sink{Database: server + "/" + f.database, Nodes: []string{f.node}, Consumer: "a", Logger: slog.New(slog.DiscardHandler)}.Run(stopped)
	}
	other := f.begun()
	require.NoError(f, run(f.server.URL))
	require.NoError(f, other.commit(f.Context(), &batch{Steps: 1}, func(*state) {}))
	require.ErrorIs(f, run(f.server.URL), errHalfPublished)

	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer down.Close()
	require.ErrorContains(f, run(down.URL), "cannot tell")

	standby := f.newSession()
	direct := standby.db.client.Transport
	standby.db.client.Transport = transport(func(r *http.Request) (*http.Response, error) {
		require.NoError(f, other.log.commit(f.Context(), func(*state, uint64) {}))
		return direct.RoundTrip(r)
	})
	require.NoError(f, standby.db.checkNoneAbandoned(stopped), "the other is at work")
}
