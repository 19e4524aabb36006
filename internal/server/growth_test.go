package server_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestEachOutletGivesAFloatAndSaysThatARecordIsRefused(t *testing.T) {
	t.Parallel()
	const notes = "app.test.note"
	m := apptest.Start(t, atmirror.Config{Shards: 1})
	dialer := websocket.Dialer{NetDialContext: m.Client.Transport.(*http.Transport).DialContext}
	alice := m.Account("alice")
	alice.Commit(
		apptest.Write{Path: notes + "/float", Record: `{"stars":4.5}`},
		apptest.Write{Path: notes + "/large", Record: map[string]any{"text": strings.Repeat("a", 1<<20)}},
	)
	get := func(path string, status int, parts ...string) {
		var reply json.RawMessage
		require.Equal(t, status, m.Get(path+alice.DID, &reply), path)
		for _, part := range parts {
			require.Contains(t, string(reply), part, path)
		}
	}
	get("/xrpc/com.atproto.repo.getRecord?collection="+notes+"&rkey=float&repo=", http.StatusOK, `"value":{"stars":4.5}`)
	get("/xrpc/com.atproto.repo.getRecord?collection="+notes+"&rkey=large&repo=", http.StatusBadRequest, "RecordRefused")
	get("/xrpc/com.atproto.repo.listRecords?collection="+notes+"&repo=", http.StatusOK, `"value":{"stars":4.5}`, `"value":{},"refused":true`)
	get("/xrpc/com.atproto.sync.getRepo?did=", http.StatusBadRequest, "RepoIncomplete")
	get("/v1/repos/", http.StatusOK, `"records":2,"refused":1`, `"state":"synchronized"`)

	for _, path := range []string{"/v1/feed/a", "/subscribe?cursor=1"} {
		conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(m.URL, "http")+path, nil)
		require.NoError(t, err, path)
		var all string
		for !strings.Contains(all, notes+"/large") && !strings.Contains(all, `"rkey":"large"`) {
			_, message, err := conn.ReadMessage()
			require.NoError(t, err, path)
			all += string(message)
		}
		require.Contains(t, all, `"record":{"stars":4.5}`, path)
		require.Equal(t, 1, strings.Count(all, `"refused":true`), all)
		require.NoError(t, conn.Close())
		require.NoError(t, resp.Body.Close())
	}
}
