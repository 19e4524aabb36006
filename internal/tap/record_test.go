package tap

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAFloatComesWholeHoweverOftenItsEventFails(t *testing.T) {
	r := newRig(t, 1)
	lookalike := put(t, atp.Create, "a.b.c/d", map[string]any{"a": map[string]any{"cid": ""}})
	r.append(0, app.Change{Kind: app.Snapshot, DID: alice, Since: 1, Rev: 2}, lookalike, put(t, atp.Create, "a.b.c/e", map[string]any{"n": 1.5}))
	r.read(0, 1)
	first := r.take(r.client)
	require.Contains(t, first[1].text, `"record_cbor":"oWFu+z/4AAAAAAAA","record":{"n":1.5}}}`)
	for range 5 {
		r.now = r.now.Add(time.Minute)
		r.queue.sweep(r.now)
		require.Equal(t, first, r.take(r.client))
	}
	require.Nil(t, forStrictClients([]byte(first[0].text)))
	require.Contains(t, string(forStrictClients([]byte(first[1].text))), `"record_cbor":"oWFu+z/4AAAAAAAA"}}`)
}

func TestAWebhookGetsFloatsUnlessItFailsOnThemAlone(t *testing.T) {
	const down, hangs = 0, 1
	var diedAt time.Duration
	var posts int
	strict := []bool{false, false, false}
	for name, c := range map[string]struct {
		answer func(at time.Duration, floats bool) int
		floats []bool // in what it takes
	}{
		"reads them":                {func(time.Duration, bool) int { return 200 }, []bool{true}},
		"fails on all":              {func(at time.Duration, _ bool) int { return failsIf(at < time.Minute, 500) }, []bool{true}},
		"is down":                   {func(at time.Duration, _ bool) int { return failsIf(at < time.Minute, down) }, []bool{true}},
		"is back between two posts": {func(time.Duration, bool) int { posts++; return failsIf(posts <= wholeTries, 502) }, []bool{false, true}},
		"fails on them":             {func(_ time.Duration, floats bool) int { return failsIf(floats, 500) }, strict},
		"hangs on them":             {func(_ time.Duration, floats bool) int { return failsIf(floats, hangs) }, strict},
		"dies of them": {func(at time.Duration, floats bool) int {
			if diedAt != 0 && at < diedAt+5*time.Second {
				return down
			} else if floats {
				diedAt = at + 1
			}
			return failsIf(floats, 502)
		}, strict},
	} {
		t.Run(name, func(t *testing.T) {
			r, taken := newRig(t, 1), []bool{}
			r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/d", map[string]any{"n": 1.5}))
			r.read(0, 1)
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
				defer cancel()
				p, began := newPoster(Config{Webhook: Webhook{URL: "http://app.test"}, Logger: slog.New(slog.DiscardHandler)}, r.queue, newOpenRequests()), time.Now()
				p.renewed.Store(new(began.Add(time.Hour)))
				p.client.Transport = roundTrip(func(req *http.Request) (*http.Response, error) {
					body, _ := io.ReadAll(req.Body)
					floats := bytes.Contains(body, []byte(`"record":{"n":1.5}`))
					status := c.answer(time.Since(began), floats)
					switch status {
					case down:
						return nil, &net.OpError{Op: "dial", Err: net.ErrClosed}
					case hangs:
						<-req.Context().Done()
						return nil, req.Context().Err()
					case 200:
						taken = append(taken, floats)
					}
					return &http.Response{StatusCode: status, Body: http.NoBody}, nil
				})
				p.run(ctx)
			})
			require.Equal(t, c.floats, taken)
			require.Zero(t, r.queue.unacked)
		})
	}
}

func failsIf(fails bool, status int) int {
	if fails {
		return status
	}
	return http.StatusOK
}

func TestOnlyAClientThatPingsFirstIsTakenForTheNPMClient(t *testing.T) {
	taken := make(chan bool)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := upgrader.Upgrade(w, r, nil); err == nil {
			defer conn.Close()
			p := newPacer(conn)
			p.notePings()
			go func() { _, _, _ = conn.NextReader() }()
			taken <- p.mayBeNPMClient(r.Context())
		}
	}))
	defer server.Close()
	for _, pings := range []bool{true, false} {
		conn, reply, err := new(websocket.Dialer).Dial("ws://"+server.Listener.Addr().String(), nil)
		require.NoError(t, err)
		if reply.Body.Close(); pings {
			require.NoError(t, conn.WriteMessage(websocket.PingMessage, nil))
		}
		go func() { _, _, _ = conn.NextReader() }()
		require.Equal(t, pings, <-taken)
		conn.Close()
	}
}

func TestARefusedRecordComesWithItsCIDAlone(t *testing.T) {
	r := newRig(t, 1)
	op := put(t, atp.Create, "a.b.c/d", map[string]any{})
	op.Record = atp.Record{}
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, op)
	require.Contains(t, r.drain()[0].text, `"cid":"`+op.CID.String()+`","refused":true}}`)
}
