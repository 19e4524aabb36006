package check

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// scriptedNode expects a consumer with the given cursor, sends it messages, and
// waits for the ack. Then it hangs up, or says no more.
func scriptedNode(t *testing.T, cursor, ack string, hangUp bool, messages ...string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, cursor, r.URL.Query().Get("cursor"))
		conn, err := (&websocket.Upgrader{}).Upgrade(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		defer conn.Close()
		for _, m := range messages {
			assert.NoError(t, conn.WriteMessage(websocket.TextMessage, []byte(m)))
		}
		var got struct{ Ack string }
		if ack != "" && assert.NoError(t, conn.ReadJSON(&got)) {
			assert.Equal(t, ack, got.Ack)
		}
		for !hangUp && conn.ReadJSON(&got) == nil {
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestConsumerTakesEachChangeOnceAcrossNodes(t *testing.T) {
	const (
		firstPart = `{"changes":[{"kind":"snapshot","did":"b","rev":"2","ops":[{"path":"x"}],"more":true}]}`
		lastPart  = `{"changes":[{"kind":"snapshot","did":"b","rev":"2","ops":[{"path":"y"}]}],"cursor":"c2"}`
	)
	urls := []string{
		scriptedNode(t, "", "c1", true, `{"changes":[{"kind":"commit","did":"a","rev":"1"}],"cursor":"c1"}`, firstPart),
		"http://127.0.0.1:1", // The port of a closed server could be given to the next.
		scriptedNode(t, "c1", "", false, firstPart),
		scriptedNode(t, "c1", "", false, firstPart, lastPart),
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var got []Change
	c := &Consumer{Name: "test", Detail: Ops, Client: NewClient(func() []string { return urls }, ""), Fail: func(err error) { t.Error(err) }}
	c.Deliver = func(changes []Change) {
		if got = append(got, changes...); len(got) >= 2 {
			cancel()
		}
	}
	c.Run(ctx, 0)
	require.Len(t, got, 2)
	require.Equal(t, []FeedOp{{Path: "x"}, {Path: "y"}}, got[1].Ops)
	require.Equal(t, 3, c.Connections())
}

func TestPartsMustBeConsecutiveAndUncursored(t *testing.T) {
	open := Change{Kind: KindSnapshot, DID: "a", More: true}
	_, err := join(nil, &message{Changes: []Change{open}, Cursor: "c"})
	require.ErrorContains(t, err, "a cursor came in the middle")
	_, err = join([]Change{open}, &message{Changes: []Change{{Kind: KindCommit, DID: "b"}}})
	require.ErrorContains(t, err, "broken off")
}
