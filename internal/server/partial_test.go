package server_test

import (
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func TestAPartialMirrorRefusesWhatItDoesNotKeep(t *testing.T) {
	t.Parallel()
	const post, like = "app.bsky.feed.post", "app.bsky.feed.like"
	m := mirrortest.Start(t, mirrortest.Small(9, 0), atmirror.Config{Collections: []string{post}})
	query := "?repo=" + m.Net.Repo(0).DID() + "&rkey=3jzfcijpj2z2a&collection="
	require.Equal(t, "RecordNotFound", m.Refusal(repoAPI+"getRecord"+query+post))
	require.Equal(t, "CollectionNotMirrored", m.Refusal(repoAPI+"getRecord"+query+like))
	require.Equal(t, "CollectionNotMirrored", m.Refusal(repoAPI+"listRecords"+query+like))

	conn, resp, err := websocket.DefaultDialer.Dial(strings.Replace(m.URL, "http", "ws", 1)+"/v1/feed/likes?collections="+post+","+like, nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	defer conn.Close()
	var message struct{ Error, Message string }
	for message.Error == "" {
		require.NoError(t, conn.ReadJSON(&message))
	}
	require.Equal(t, "InvalidRequest", message.Error)
	require.Contains(t, message.Message, "nothing of "+like)
	require.Empty(t, mirrortest.JSON[[]server.Consumer](m, "/v1/consumers"))

	cfg := atmirror.Config{Dir: "unused", Relays: []string{m.URL}, PLC: m.URL, Collections: []string{post}, TapCollections: []string{like}}
	require.ErrorContains(t, cfg.Validate(), "nothing of "+like)
}
