package firehose

import (
	"net/http"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/wire"
)

func refuseWith(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
}

func acceptThen(fn func(*websocket.Conn)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if ws, err := new(websocket.Upgrader).Upgrade(w, req, nil); err == nil {
			fn(ws)
			ws.Close()
		}
	}
}

func writing(kind int, data []byte) http.HandlerFunc {
	return acceptThen(func(ws *websocket.Conn) { _ = ws.WriteMessage(kind, data) })
}

func TestARefusedCursorIsDropped(t *testing.T) {
	errorFrame := func(name string) []byte { return wire.AppendField([]byte("\xa1\x62op\x20\xa1"), "error", name) }
	for name, c := range map[string]struct {
		refusal http.HandlerFunc
		slow    bool // it may be the relay's trouble, and gets the longer wait
	}{
		"OutdatedCursor": {refusal: writing(websocket.BinaryMessage, errorFrame("OutdatedCursor"))},
		"another error":  {refusal: writing(websocket.BinaryMessage, errorFrame("InvalidRequest"))},
		"a notice alone": {refusal: writing(websocket.BinaryMessage, wire.AppendField(message("#info", 1), "name", "OutdatedCursor"))},
		"a close frame":  {refusal: writing(websocket.CloseMessage, websocket.FormatCloseMessage(1000, "OutdatedCursor"))},
		"hanging up":     {refusal: acceptThen(func(*websocket.Conn) {})},
		"HTTP 400":       {refusal: refuseWith(http.StatusBadRequest)},
		"HTTP 500":       {refusal: refuseWith(http.StatusInternalServerError), slow: true},
		"no reply":       {refusal: func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, slow: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			impatient := func(s *Source) {
				if s.time.refused = soon; c.slow {
					s.time.giveUp = soon
				}
			}
			r := newRelay(t)
			_, running := following(t, r, impatient)
			r.do(func() { r.disconnect(); r.add(20); r.oldest, r.refusal = 110, c.refusal })
			restarted := lead(t, startSource(t, r, impatient), 1, 100)
			// The stream stays quiet until both have ordered their sweeps.
			running.awaitLoss()
			restarted.awaitLoss()
			r.emit(20)
			for _, l := range []*leader{running, restarted} {
				require.Equal(t, r.seqs(l.shard, 120), l.reach(140).seqs)
			}
		})
	}
}

func TestARelayThatRefusesOldCursorsIsAskedForItsWindow(t *testing.T) {
	impatient := func(s *Source) { s.time.refused = soon }
	r := newRelay(t)
	_, running := following(t, r, impatient)
	r.do(func() {
		r.disconnect()
		r.add(20)
		r.oldest, r.refusal, r.servesWindow = 110, refuseWith(http.StatusBadRequest), true
	})
	restarted := lead(t, startSource(t, r, impatient), 1, 100)
	for _, l := range []*leader{running, restarted} {
		require.Equal(t, r.seqs(l.shard, 110), l.awaitLoss().reach(120).seqs)
	}
}

func TestACursorThatIsMetWithSilenceIsDropped(t *testing.T) {
	r := newRelay(t)
	s, l := following(t, r, func(s *Source) { s.time.giveUp, s.time.quiet, s.time.maxQuiet = soon, soon, soon })
	silence := acceptThen(func(ws *websocket.Conn) { _, _, _ = ws.ReadMessage() })
	r.do(func() { r.disconnect(); r.add(20); r.oldest, r.refusal = 110, silence })
	await(t, s, "it goes live", func(st Status) bool {
		r.emit(1)
		return st.Seq > 120
	})
	l.awaitLoss().reach(r.head())
}

func TestAnOutageCostsNoCursor(t *testing.T) {
	r := newRelay(t)
	s, l := following(t, r, func(s *Source) { s.time.giveUp, s.time.refused = ms, ms })
	r.do(func() { r.disconnect(); r.down = true; r.add(20) })
	await(t, s, "it has tried many times, with and without", func(Status) (enough bool) {
		r.do(func() { enough = r.turnedAway > 20 })
		return enough
	})
	r.do(func() { r.down = false })
	l.requireExact(r, 100)
}
