package tap

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// hijacked hands a connection to the upgrader.
type hijacked struct {
	http.ResponseWriter
	net.Conn
	r *bufio.Reader
}

func (h hijacked) Write(p []byte) (int, error) { return h.Conn.Write(p) }

func (h hijacked) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.Conn, bufio.NewReadWriter(h.r, bufio.NewWriter(h.Conn)), nil
}

// roomyConn takes any amount at once, as a socket's buffers do for megabytes.
type roomyConn struct {
	net.Conn
	writes chan []byte
}

func (c roomyConn) Write(p []byte) (int, error) {
	c.writes <- append([]byte(nil), p...)
	return len(p), nil
}

func roomy(t *testing.T, conn net.Conn) net.Conn {
	c := roomyConn{conn, make(chan []byte, 1<<16)}
	go func() {
		defer conn.Close()
		for {
			select {
			case p := <-c.writes:
				_, _ = conn.Write(p)
			case <-t.Context().Done():
				return
			}
		}
	}()
	context.AfterFunc(t.Context(), func() { conn.Close() })
	return c
}

// backfill returns a client that is being sent so many events.
func backfill(t *testing.T, events int) *websocket.Conn {
	return backfillFrom(t, &attachment{ReadCloser: http.NoBody}, time.Hour, events)
}

func backfillFrom(t *testing.T, a *attachment, ackTimeout time.Duration, events int) *websocket.Conn {
	near, far := net.Pipe()
	go func() {
		r := bufio.NewReader(far)
		req, _ := http.ReadRequest(r)
		conn, _ := upgrader.Upgrade(hijacked{httptest.NewRecorder(), roomy(t, far), r}, req, nil)
		c := &connection{Service: &Service{cfg: Config{AckTimeout: ackTimeout}}, conn: conn, acks: make(chan uint64, events), pacer: newPacer(conn)}
		c.written.ledger, c.written.patience = oldLedger(), ackTimeout
		go c.readAcks() //nolint:errcheck // It ends with the test.
		var batch []byte
		for id := range events {
			batch = appendFrame(batch, fmt.Appendf(nil, `{"id":%d,"x":"%s"}`, id, strings.Repeat("x", 280)))
		}
		lasting := time.Now().Add(1000 * time.Hour)
		a.renewed.Store(&lasting)
		_ = c.sendBatch(t.Context(), a, batch)
	}()
	dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return roomy(t, near), nil }}
	conn, resp, err := dialer.Dial("ws://node/channel", nil)
	require.NoError(t, err)
	resp.Body.Close()
	return conn
}

func TestAClientReadsAPongWithinItsHeartbeatHoweverSlowItsHandler(t *testing.T) {
	for name, c := range map[string]struct {
		events  int
		handler func(event int) time.Duration
	}{
		"2 ms":          {20_000, func(int) time.Duration { return 2 * time.Millisecond }},
		"500 ms":        {500, func(int) time.Duration { return 500 * time.Millisecond }},
		"it slows down": {8000, func(event int) time.Duration { return time.Duration(event/5000) * 50 * time.Millisecond }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, ponged := backfill(t, c.events), time.Now()
				conn.SetPongHandler(func(string) error { ponged = time.Now(); return nil })
				for event := range c.events {
					_, _, err := conn.ReadMessage()
					require.NoError(t, err)
					require.Less(t, time.Since(ponged), 10*time.Second, "at event %d", event)
					time.Sleep(c.handler(event))
					require.NoError(t, conn.WriteMessage(websocket.TextMessage, []byte(`{"type":"ack","id":1}`)))
				}
			})
		})
	}
}

func TestPacingNeedsNeitherAcksNorPongs(t *testing.T) {
	for name, answers := range map[string]func(ping int) bool{
		"no acks":       func(int) bool { return true },
		"no pongs":      func(int) bool { return false },
		"one pong lost": func(ping int) bool { return ping != 5 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, pings, began := backfill(t, 2000), 0, time.Now()
				answer := conn.PingHandler()
				conn.SetPingHandler(func(text string) error {
					if pings++; answers(pings) {
						return answer(text)
					}
					return nil
				})
				for range 2000 {
					_, _, err := conn.ReadMessage()
					require.NoError(t, err)
				}
				require.LessOrEqual(t, time.Since(began), pongPatience)
			})
		})
	}
}

func TestAClientThatStopsReadingGivesItsEventsUpAfterTheAckTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		a := &attachment{ReadCloser: http.NoBody}
		conn := backfillFrom(t, a, timeout, 100)
		for read := range 20 {
			_, _, err := conn.ReadMessage()
			require.NoError(t, err)
			if read > leastRound {
				time.Sleep(time.Second)
			}
		}
		require.True(t, a.held(), "it is only slow")
		time.Sleep(timeout)
		require.False(t, a.held())
	})
}
