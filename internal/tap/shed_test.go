package tap_test

import (
	"fmt"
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

const (
	shedShards = 64
	// shedCommits are more than a shard's window holds.
	shedCommits = 20
)

func startShedding(t *testing.T) (*apptest.Mirror, channel) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{Shards: shedShards, TapAckTimeout: 200 * time.Millisecond})
	dialer := websocket.Dialer{NetDialContext: m.Client.Transport.(*http.Transport).DialContext}
	conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(m.URL, "http")+"/channel", nil)
	require.NoError(t, err)
	t.Cleanup(func() { resp.Body.Close(); conn.Close() })
	return m, channel{conn, t}
}

// withhold has an account write, and returns the event of that without its ack.
func (c channel) withhold(a *apptest.Account) event {
	a.Create("app.test.note", `{}`)
	for {
		if e := c.next(); e.Record.DID == a.DID {
			return e
		} else if e.Record.DID == "" {
			c.ack(e)
		}
	}
}

// shed has an account write over a window's worth, so that only shedding leaves just the events without an ack in memory.
func (c channel) shed(m *apptest.Mirror, a *apptest.Account, unacked int) {
	for range shedCommits {
		a.Create("app.test.note", map[string]any{"text": strings.Repeat("x", 500_000)})
	}
	var stats struct {
		Events int `json:"outbox_buffer"`
	}
	for deadline, seen := time.Now().Add(testenv.Patience), 0; seen < 5*unacked; {
		if e := c.next(); e.Record.DID == "" {
			c.ack(e)
		}
		require.True(c.t, time.Now().Before(deadline), "%d events are held", stats.Events)
		if m.Get("/stats/outbox-buffer", &stats); stats.Events == unacked {
			seen++
		}
	}
}

func TestEventsThatWereShedComeOnceTheLateOneIsAcked(t *testing.T) {
	m, c := startShedding(t)
	alice := m.Account("alice")
	c.withhold(alice)
	c.shed(m, alice, 1)
	for got := map[uint64]bool{}; len(got) < 1+shedCommits; {
		e := c.next()
		if c.ack(e); e.Record.DID != "" {
			got[e.ID] = true
		}
	}
}

// An older event without an ack keeps the shard's position before the late one.
func TestALateEventNeedsOnlyOneAck(t *testing.T) {
	m, c := startShedding(t)
	var account *apptest.Account
	var late event
	shards := map[uint64]bool{}
	for ; ; shards[late.ID%shedShards] = true {
		account = m.Account(fmt.Sprint("user", len(shards)))
		if late = c.withhold(account); shards[late.ID%shedShards] {
			break
		}
	}
	c.shed(m, account, len(shards)+1)
	c.ack(late)
	for got, deadline := map[uint64]bool{}, time.Now().Add(testenv.Patience); len(got) < shedCommits; {
		require.True(t, time.Now().Before(deadline), "%d of the later events have come", len(got))
		if e := c.next(); e.ID != late.ID && (e.Record.DID == account.DID || e.Record.DID == "") {
			if c.ack(e); e.Record.DID != "" {
				got[e.ID] = true
			}
		}
	}
}
