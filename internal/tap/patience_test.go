package tap

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAClientThatWorksThroughWhatItHasReadAheadKeepsItsEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &attachment{ReadCloser: http.NoBody}
		conn := backfillFrom(t, a, time.Minute, 2000)
		for half := range 2 {
			for range 1000 {
				_, _, err := conn.ReadMessage()
				require.NoError(t, err)
			}
			for id := range 1000 {
				time.Sleep(time.Second)
				require.NoError(t, conn.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, `{"type":"ack","id":%d}`, 1000*half+id)))
			}
			require.True(t, a.held())
		}
	})
}

func TestAnEventTimesOutOnlyOnceTheClientHasComeToIt(t *testing.T) {
	r := newRig(t, 1)
	for repo := range 3 {
		r.append(0, app.Change{Kind: app.Commit, DID: fmt.Sprintf("did:web:%d.test", repo), Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/d", map[string]any{}))
	}
	r.read(0, 3)
	events := r.take(r.client)
	r.now = r.now.Add(time.Hour)
	r.queue.ack([]uint64{events[1].ID})
	r.queue.sweep(r.now.Add(-time.Minute))
	require.Equal(t, events[:1], r.take(r.client), "the client has passed over the first, and has the last before it")
	r.queue.ack([]uint64{events[0].ID})
	r.queue.sweep(r.now.Add(time.Second))
	require.Equal(t, events[2:], r.take(r.client))
}
