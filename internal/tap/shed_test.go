package tap_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestEventsThatWereShedComeOnceTheLateOneIsAcked(t *testing.T) {
	t.Parallel()
	const commits = 20
	m := apptest.Start(t, atmirror.Config{Shards: 64, TapAckTimeout: 200 * time.Millisecond})
	dialer := websocket.Dialer{NetDialContext: m.Client.Transport.(*http.Transport).DialContext}
	conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(m.URL, "http")+"/channel", nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	defer conn.Close()
	c, alice := channel{conn, t}, m.Account("alice")
	alice.Create("app.test.note", `{}`)
	late := c.next()
	for ; late.Record.DID == ""; late = c.next() {
		c.ack(late)
	}
	for range commits {
		alice.Create("app.test.note", map[string]any{"text": strings.Repeat("x", 500_000)})
	}
	// Over a window's worth is in the log, so only shedding leaves a single event in memory.
	var stats struct {
		Events int `json:"outbox_buffer"`
	}
	for deadline, seen := time.Now().Add(testenv.Patience), 0; seen < 5; c.next() {
		require.True(t, time.Now().Before(deadline), "%d events are held", stats.Events)
		if m.Get("/stats/outbox-buffer", &stats); stats.Events == 1 {
			seen++
		}
	}
	for got := map[uint64]bool{}; len(got) < 1+commits; {
		e := c.next()
		if c.ack(e); e.Record.DID != "" {
			got[e.ID] = true
		}
	}
}
