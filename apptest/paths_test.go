package apptest

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestEntriesUnderInvalidPathsAreLeftOutAndFreezeNothing(t *testing.T) {
	t.Parallel()
	const notes = "com.example.note"
	count := func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
		for op := range c.Ops {
			b.Add([]byte("records"), map[atmirror.Action]int64{atmirror.Create: 1, atmirror.Delete: -1}[op.Action])
		}
		return nil
	}
	m := Start(t, atmirror.Config{Apps: []atmirror.AppConfig{{Name: "count", App: atmirror.AppFunc(count)}}})
	note := func(key string) Write { return Write{notes + "/" + key, map[string]string{"text": key}} }
	a := m.Load("alice", note("a"))
	paths := func(name string, n int) (paths []string) {
		dialer := websocket.Dialer{NetDialContext: m.Client.Transport.(*http.Transport).DialContext}
		conn, resp, err := dialer.DialContext(t.Context(), "ws://"+m.Addr()+"/v1/feed/"+name, nil)
		require.NoError(t, err)
		defer resp.Body.Close()
		defer conn.Close()
		for len(paths) < n {
			var msg client.Message
			require.NoError(t, conn.ReadJSON(&msg))
			for _, c := range msg.Changes {
				for _, op := range c.Ops {
					paths = append(paths, op.Path)
				}
			}
		}
		return paths
	}
	paths("early", 1)
	requireCount := func(want int64) {
		sums, err := m.Reader("count").Sum(t.Context(), [][]byte{[]byte("records")})
		require.NoError(t, err)
		require.Equal(t, want, sums[0])
	}
	invalid := func(suffix string) (writes []verifytest.Write) {
		for _, path := range []string{notes + "/a@", notes + "/a/", notes, "/", "note/", notes + "/\x00", notes + "/" + strings.Repeat("k", 600)} {
			writes = append(writes, verifytest.Put(path+suffix, map[string]any{}))
		}
		return writes
	}

	m.server.send(a.repo.Commit(invalid("1")...).Frame)
	a.Commit(note("b"))
	a.repo.Commit(invalid("2")...)
	a.Repair(note("c"))
	requireCount(3)
	want := []string{notes + "/a", notes + "/b", notes + "/c"}
	require.Equal(t, want, paths("early", 3))
	require.Equal(t, want, paths("late", 3))
	var listed struct{ Records []struct{ URI string } }
	require.Equal(t, http.StatusOK, m.Get("/xrpc/com.atproto.repo.listRecords?collection="+notes+"&repo="+a.DID, &listed))
	require.Len(t, listed.Records, 3)
	require.Equal(t, http.StatusOK, m.Get("/xrpc/com.atproto.sync.getRepo?did="+a.DID, nil))

	a.SetStatus("deleted")
	requireCount(0)
}
