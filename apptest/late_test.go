package apptest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// Only this package can have a download overtake the stream.
func TestJetstreamSendsABackdatedCommitThatItsFirstLoadOvertook(t *testing.T) {
	m := Start(t, atmirror.Config{Shards: 1})
	a := &Account{DID: DID("late"), m: m, repo: verifytest.NewRepo(DID("late")), handle: "handle.invalid"}
	commit := a.sign([]Write{{"app.test.note/" + m.NewKey(), `{"text": "backdated"}`}})
	m.server.update(func() { m.server.accounts[a.DID] = a })
	require.NoError(t, m.Track(t.Context(), []string{a.DID}))
	a.awaitMirror()
	m.server.send(commit.Frame)
	a.Create("app.test.note", `{"text": "next"}`)

	dialer := websocket.Dialer{NetDialContext: m.Client.Transport.(*http.Transport).DialContext}
	conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(m.URL, "http")+"/subscribe?cursor=1", nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	defer conn.Close()
	_, first, err := conn.ReadMessage()
	require.NoError(t, err)
	require.Contains(t, string(first), "backdated")
}
