// Package labelstest is a labeler on loopback, for tests.
package labelstest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/labeling"
	"github.com/fxamacker/cbor/v2"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var canonical, _ = cbor.CanonicalEncOptions().EncMode() // The options are the library's own.

// Label is indigo's, which encodes and signs it with none of the mirror's code.
type Label = labeling.Label

// Labeler serves its own did:web document and its stream. It ends with its test.
type Labeler struct {
	DID, Host string
	// Deaf has new connections answer no ping, and send their own each minute.
	Deaf atomic.Bool
	t    testing.TB

	mu         sync.Mutex
	key, shown atcrypto.PrivateKey
	frames     [][]byte // the first has the sequence number 1
	listed     []Label
	habits     Habits
	connected  atomic.Int32
	accepted   atomic.Int32
	down       bool
	hangUps    int
	changed    syncx.Broadcast
}

// Start returns a labeler that has labelled nothing.
func Start(t testing.TB, network machine.Network) *Labeler {
	socket, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(socket.Addr().String())
	l, mux := &Labeler{DID: "did:web:localhost%3A" + port, Host: "http://127.0.0.1:" + port, t: t}, http.NewServeMux()
	l.ChangeKey()()
	mux.HandleFunc("/xrpc/com.atproto.label.subscribeLabels", l.subscribe)
	mux.HandleFunc("/xrpc/com.atproto.label.queryLabels", l.list)
	mux.HandleFunc("/.well-known/did.json", func(w http.ResponseWriter, _ *http.Request) {
		l.mu.Lock()
		key, _ := l.shown.PublicKey()
		l.mu.Unlock()
		fmt.Fprintf(w, `{"id":%q,"verificationMethod":[{"id":"#atproto_label","type":"Multikey","publicKeyMultibase":%q}],
			"service":[{"id":"#atproto_labeler","type":"AtprotoLabeler","serviceEndpoint":%q}]}`, l.DID, key.Multibase(), l.Host)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(socket) }() // It ends at Close.
	t.Cleanup(func() {
		server.Close()
		l.SetDown(true)
	})
	return l
}

func (l *Labeler) update(fn func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fn()
	l.changed.Fire()
}

// ChangeKey signs with a new key from now on. The document has it after show.
func (l *Labeler) ChangeKey() (show func()) {
	key, err := atcrypto.GeneratePrivateKeyK256()
	require.NoError(l.t, err)
	l.update(func() { l.key = key })
	return func() { l.update(func() { l.shown = key }) }
}

// SetDown ends the connections, and says whether new ones are refused.
func (l *Labeler) SetDown(down bool) { l.update(func() { l.down, l.hangUps = down, l.hangUps+1 }) }

// Forget loses the history, and begins the sequence anew.
func (l *Labeler) Forget() { l.update(func() { l.frames, l.hangUps = nil, l.hangUps+1 }) }

// Send makes one frame of some labels. It fills in the source, the time and the signature, unless they are set.
func (l *Labeler) Send(labels ...Label) {
	l.SendSpoilt(func(frame []byte) []byte { return frame }, labels...)
}

func (l *Labeler) frameLocked(labels []Label) []byte {
	var encoded []cbor.RawMessage
	for _, label := range labels {
		label.Version, label.SourceDID = 1, cmp.Or(label.SourceDID, l.DID)
		if label.CreatedAt = cmp.Or(label.CreatedAt, In(0)); label.Sig == nil {
			require.NoError(l.t, label.Sign(l.key))
		}
		var out bytes.Buffer
		require.NoError(l.t, label.MarshalCBOR(&out))
		encoded, l.listed = append(encoded, out.Bytes()), append(l.listed, label)
	}
	body, err := canonical.Marshal(map[string]any{"seq": len(l.frames) + 1, "labels": encoded})
	require.NoError(l.t, err)
	return append([]byte("\xa2\x61t\x67#labels\x62op\x01"), body...)
}

// In returns the time after d, as a label has it.
func In(d time.Duration) string { return time.Now().Add(d).UTC().Format("2006-01-02T15:04:05.000Z") }

func (l *Labeler) subscribe(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	habits := l.habits
	l.mu.Unlock()
	defer l.connected.Add(-1)
	if l.connected.Add(1) > 1 && habits.Single {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	l.accepted.Add(1)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	var pings, beats <-chan time.Time
	if habits.Beats {
		beats = time.Tick(time.Second)
	}
	if l.Deaf.Load() {
		pings = time.Tick(time.Minute)
	} else {
		if habits.Mute {
			conn.SetPingHandler(func(string) error { return nil })
		}
		go func() {
			defer cancel()
			_, _, _ = conn.ReadMessage() // It answers pings until the client has gone.
		}()
	}
	sent, err := strconv.Atoi(r.FormValue("cursor"))
	if err != nil {
		l.update(func() { sent = len(l.frames) })
	} else if sent < habits.Oldest {
		sent = habits.Oldest
		_ = conn.WriteMessage(websocket.BinaryMessage, []byte("\xa2\x61t\x65#info\x62op\x01\xa1\x64name\x6eOutdatedCursor")) // The next write fails too.
	}
	for since, replay, replayed := -1, true, 0; ctx.Err() == nil; replay = false {
		l.mu.Lock()
		changed, frames, down, hangUps := l.changed.Wait(), l.frames, l.down, l.hangUps
		l.mu.Unlock()
		if down || since >= 0 && hangUps != since {
			return
		} else if since = hangUps; sent > len(frames) && !habits.Tolerant {
			_ = conn.WriteMessage(websocket.BinaryMessage, []byte("\xa1\x62op\x20\xa1\x65error\x6cFutureCursor")) // It hangs up anyway.
			return
		}
		for ; sent < len(frames); sent++ {
			if replay && frames[sent] != nil && habits.Replays > 0 {
				if replayed++; replayed > habits.Replays {
					continue
				}
			}
			if habits.Delay != nil && !syncx.Sleep(ctx, habits.Delay(sent+1)) {
				return
			} else if frames[sent] != nil && conn.WriteMessage(websocket.BinaryMessage, frames[sent]) != nil {
				return
			}
		}
		select {
		case <-changed:
		case <-beats:
			body, _ := canonical.Marshal(map[string]any{"seq": time.Now().UnixMicro()})
			_ = conn.WriteMessage(websocket.BinaryMessage, append([]byte("\xa2\x61t\x67#cursor\x62op\x01"), body...)) // The test's end hangs up.
		case <-pings:
			_ = conn.WriteMessage(websocket.PingMessage, nil) // The test's end hangs up.
		case <-ctx.Done():
		}
	}
}
