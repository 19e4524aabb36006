package apptest

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// startOvertaken loads an account, and returns the frame of a commit that the load had. Only this package can have a download overtake the stream.
func startOvertaken(t *testing.T) (*Mirror, *Account, func(atp.Seq) []byte) {
	m := Start(t, atmirror.Config{Shards: 1})
	a := &Account{DID: DID("late"), m: m, repo: verifytest.NewRepo(DID("late")), handle: "handle.invalid"}
	commit := a.sign([]Write{{"app.test.note/" + m.NewKey(), `{"text": "backdated"}`}})
	m.server.update(func() { m.server.accounts[a.DID] = a })
	require.NoError(t, m.Track(t.Context(), []string{a.DID}))
	a.awaitMirror()
	return m, a, commit.Frame
}

func TestJetstreamSendsABackdatedCommitThatItsFirstLoadOvertook(t *testing.T) {
	m, a, frame := startOvertaken(t)
	m.server.send(frame)
	a.Create("app.test.note", `{"text": "next"}`)

	require.Contains(t, subscribe(t, m)(), "backdated")
}

func TestJetstreamSendsAnOvertakenCommitThatComesAfterARepair(t *testing.T) {
	m, a, frame := startOvertaken(t)
	m.server.update(func() { a.sign([]Write{{"app.test.note/" + m.NewKey(), `{"text": "repaired"}`}}) })
	m.server.send(a.repo.SyncFrame)
	a.awaitMirror()
	m.server.send(frame)
	a.Create("app.test.note", `{"text": "last"}`)

	next, sent := subscribe(t, m), ""
	for !strings.Contains(sent, `"last"`) {
		sent += next()
	}
	require.Contains(t, sent, "backdated")
}

// subscribe returns a function that reads Jetstream's next message, from the start.
func subscribe(t *testing.T, m *Mirror) (next func() string) {
	dialer := websocket.Dialer{NetDialContext: m.Client.Transport.(*http.Transport).DialContext}
	conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(m.URL, "http")+"/subscribe?cursor=1", nil)
	require.NoError(t, err)
	resp.Body.Close()
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(testenv.Patience)))
	return func() string {
		_, message, err := conn.ReadMessage()
		require.NoError(t, err)
		return string(message)
	}
}

func TestJetstreamTellsOfAnAccountThatWasNeverLoaded(t *testing.T) {
	m := Start(t, atmirror.Config{Shards: 1})
	a := &Account{DID: DID("away"), m: m, repo: verifytest.NewRepo(DID("away")), handle: "handle.invalid", status: "deactivated"}
	a.sign(nil)
	m.server.update(func() { m.server.accounts[a.DID] = a })
	require.NoError(t, m.Track(t.Context(), []string{a.DID}))
	a.awaitMirror()
	next := subscribe(t, m)
	await := func(word string) {
		for !strings.Contains(next(), word) {
		}
	}
	await(`"status":"deactivated"`)
	a.SetHandle("away.example.com")
	await(`"handle":"away.example.com"`)
	a.SetStatus("takendown")
	await(`"status":"takendown"`)
}

func TestJetstreamHasAClientForgetAnUntrackedAccount(t *testing.T) {
	m := Start(t, atmirror.Config{Shards: 1})
	require.NoError(t, m.Untrack(t.Context(), []string{m.Load("gone").DID}))
	next := subscribe(t, m)
	message := next()
	for !strings.Contains(message, `"active":false`) {
		message = next()
	}
	require.Contains(t, message, `"status":"deleted"`)
}

func TestJetstreamSendsAllOfAnAccountThatWasGoneBeforeItsFirstLoad(t *testing.T) {
	for _, how := range []string{"deleted", "untracked"} {
		t.Run(how, func(t *testing.T) {
			m := Start(t, atmirror.Config{Shards: 1})
			a := &Account{DID: DID("away"), m: m, repo: verifytest.NewRepo(DID("away")), handle: "handle.invalid", status: "deactivated"}
			a.sign([]Write{{"app.test.note/" + m.NewKey(), `{"text": "backdated"}`}})
			m.server.update(func() { m.server.accounts[a.DID] = a })
			require.NoError(t, m.Track(t.Context(), []string{a.DID}))
			a.awaitMirror()
			if how == "deleted" {
				a.SetStatus("deleted")
			} else {
				require.NoError(t, m.Untrack(t.Context(), []string{a.DID}))
				require.NoError(t, m.Track(t.Context(), []string{a.DID}))
			}
			a.SetStatus("")
			a.Create("app.test.note", `{"text": "last"}`)

			next, sent := subscribe(t, m), ""
			for !strings.Contains(sent, `"last"`) {
				sent += next()
			}
			require.Regexp(t, `(?s)"status":"deleted".*"active":true.*backdated`, sent)
			require.Equal(t, 1, strings.Count(sent, `"active":true`), sent)
		})
	}
}
