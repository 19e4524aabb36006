package identity

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// oneConn is a listener with a single connection.
type oneConn struct {
	net.Listener
	conn net.Conn
}

func (l *oneConn) Close() error { return nil }

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, errors.New("no more")
	}
	return conn, nil
}

// dialer streams a log whose seqs start at 1. send may garble a line, or hold it back with "".
func (d *longDirectory) dialer(send func(exportLine) string) Dial {
	return func(ctx context.Context, url string) (*websocket.Conn, error) {
		near, far := net.Pipe()
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
			if err != nil {
				return
			}
			defer conn.Close()
			for sent, _ := strconv.Atoi(r.FormValue("cursor")); err == nil && syncx.Sleep(ctx, 10*time.Millisecond); {
				d.mu.Lock()
				log := d.log
				d.mu.Unlock()
				for ; sent < len(log) && err == nil; sent++ {
					if text := send(log[sent]); text != "" {
						err = conn.WriteMessage(websocket.TextMessage, []byte(text))
					}
				}
			}
		})}
		_ = server.Serve(&oneConn{conn: far})                                                                                                // It ends after that connection.
		conn, _, err := (&websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return near, nil }}).DialContext(ctx, url, nil) //nolint:bodyclose // A handshake has no body.
		return conn, err
	}
}

func TestTheStreamBringsEntriesAtOnceAndItsFaultsLoseNone(t *testing.T) {
	from := func(seq int64, text string) func(exportLine) string {
		return func(l exportLine) string {
			if l.Seq >= seq {
				return text
			}
			return l.text()
		}
	}
	for name, c := range map[string]struct {
		send     func(exportLine) string
		late     time.Duration
		requests int
	}{
		"sound":              {exportLine.text, 1300 * time.Millisecond, 6}, // An entry may wait for a poll to end.
		"stalled":            {from(30, ""), 12 * time.Second, 20},
		"garbled":            {from(30, "<html>"), 3 * time.Second, 70},
		"numbered otherwise": {func(l exportLine) string { l.DID += "x"; return l.text() }, 3 * time.Second, 70},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, rng := newLongDirectory(1000), rand.New(rand.NewPCG(1, 1))
				d.add(10, rng, dense)
				r := NewResolver("http://plc.test", d.get)
				r.Dial = d.dialer(c.send)
				var got []string
				var arrived, logged []time.Time
				ctx, cancel := context.WithCancel(t.Context())
				var following sync.WaitGroup
				following.Go(func() {
					_ = r.Follow(ctx, "", func(_ context.Context, p Page) error {
						for _, e := range p.Entries {
							got, arrived = append(got, e.DID), append(arrived, time.Now())
						}
						return nil
					})
				})
				time.Sleep(10 * time.Second)
				for range 100 {
					logged = append(logged, time.Now())
					d.add(1, rng, dense)
					time.Sleep(time.Second)
				}
				time.Sleep(c.late)
				cancel()
				following.Wait()
				time.Sleep(time.Second)

				require.Len(t, got, len(d.log))
				for i, at := range logged {
					require.Equal(t, d.log[10+i].DID, got[10+i])
					require.Less(t, arrived[10+i].Sub(at), c.late)
				}
				require.LessOrEqual(t, d.requests, c.requests)
			})
		})
	}
}
