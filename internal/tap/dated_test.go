package tap

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// The next restore begins at the date, so such an id could be given again.
func TestARestoredMirrorGivesNoIDBeforeItsTime(t *testing.T) {
	t.Parallel()
	network, err := sim.Start(t.Context(), sim.Config{Seed: 8, Repos: sim.ReposConfig{Count: 20, MaxRecords: 5}})
	require.NoError(t, err)
	t.Cleanup(func() { network.Close() })
	old, dir := startOn(t, network, t.TempDir()), t.TempDir()
	old.awaitEvents(t)
	var backup bytes.Buffer
	require.NoError(t, old.node.Backups().Write(t.Context(), &backup, nil))
	require.NoError(t, engine.Restore(t.Context(), engine.Config{Dir: dir, Restore: &backup, Logger: slog.New(slog.DiscardHandler)}))
	s := startOn(t, network, dir)
	require.ErrorContains(t, s.node.ResumeConsumer(t.Context(), Consumer), "cannot be resumed")
	require.NoError(t, s.node.DropConsumer(t.Context(), Consumer))
	s.awaitEvents(t)
	s.hub.Load().stop(errNotHeld)
	s.hub.Load().done.Wait()

	era := changelog.Era{DatedShards: 2}
	date := func(ahead time.Duration) uint64 { return era.SlotAt(changelog.PositionAt(time.Now().Add(ahead))) }
	for shard := range 2 { // It has used a second more than it has had.
		opened, err := s.node.OpenConsumer(t.Context(), shard, changelog.Opening{Name: Consumer, Spec: consumerSpec(t, s), Numbered: true})
		require.NoError(t, err)
		at := changelog.Position{Log: opened.Head, Slot: date(time.Second) - opened.Consumer.SlotShift}
		require.NoError(t, s.node.Ack(t.Context(), shard, []changelog.Acked{{Name: Consumer, Connection: opened.Connection, Position: at}}))
	}
	server := httptest.NewServer(http.HandlerFunc(s.serveChannel))
	defer server.Close()
	conn, resp, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(server.URL, "http"), nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testenv.Patience)))
	var e struct{ ID uint64 }
	require.NoError(t, conn.ReadJSON(&e))
	require.Less(t, e.ID/2, date(0))
}
