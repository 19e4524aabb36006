package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

func command(args ...string) (string, error) {
	var out bytes.Buffer
	err := Program{Name: "atmirror"}.Run(context.Background(), args, &out, io.Discard)
	return strings.Join(strings.Fields(out.String()), " "), err
}

func must(t require.TestingT, args ...string) string {
	out, err := command(args...)
	require.NoError(t, err, args)
	return out
}

func fails(t *testing.T, want string, args ...string) {
	t.Helper()
	_, err := command(args...)
	require.ErrorContains(t, err, want, args)
}

func TestCommands(t *testing.T) {
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{})
	t.Setenv("ATMIRROR_NODE", m.Addr())
	did, host := m.Net.Repo(0).DID(), m.Net.Hosts()[0].URL

	require.Contains(t, must(t), "Commands:")
	require.Contains(t, must(t, "help", "cluster", "drain"), "Usage: atmirror cluster drain")
	require.Equal(t, must(t, "--version"), must(t, "version"))
	require.Contains(t, must(t, "status", "--host", "pds.test"), "knows no host")
	fails(t, "is that a node's HTTP address?", "status", "--node", m.Net.RelayURL())
	fails(t, "is a directory", "backup", "--force", t.TempDir())
	require.Contains(t, must(t, "status"), "RECORDS 40 40 0")
	require.Contains(t, must(t, "status", "--json"), `"known":40`)
	require.Contains(t, must(t, "status", "--host", host), "1 shown")
	require.Contains(t, must(t, "cluster"), "4 shards")
	require.Contains(t, must(t, "repo", did), "State synchronized")
	fails(t, "no account has this handle", "repo", "alice.test")
	fails(t, "does not know", "repo", alice)
	fails(t, "does not know", "resync", alice)
	fails(t, "no repo on https://pds.test", "resync", "pds.test")
	fails(t, "there is no node", "cluster", "drain", "elsewhere:1")

	must(t, "track", alice)
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		_, err := command("repo", alice)
		assert.ErrorContains(c, err, "the DID does not resolve")
	})

	exports := m.Net.Stats().Exports
	must(t, "resync", did)
	mirrortest.Eventually(t, func(c *assert.CollectT) { assert.Greater(c, m.Net.Stats().Exports, exports) })

	must(t, "resync", host)
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		assert.GreaterOrEqual(c, m.Net.Stats().Exports, exports+int64(m.Net.Hosts()[0].Repos))
	})

	must(t, "untrack", did)
	mirrortest.Eventually(t, func(c *assert.CollectT) { assert.Contains(c, must(c, "repo", did), "Account untracked") })
	must(t, "track", "--file", write(t, did+"\r\n"))
	m.Converge()

	feed, resp, err := websocket.DefaultDialer.Dial("ws://"+m.Addr()+"/v1/feed/mine?detail=heads", nil)
	require.NoError(t, err)
	resp.Body.Close()
	defer feed.Close()
	var message struct{ Cursor, Error string }
	for message.Cursor == "" {
		require.NoError(t, feed.ReadJSON(&message))
	}
	require.Regexp(t, `mine +(loading, \d+ repos left|following) +local +.* never +heads +all +all`, must(t, "consumers"))
	fails(t, "none named", "consumers", "drop", "mien")
	must(t, "consumers", "drop", "mine")
	for message.Error == "" {
		require.NoError(t, feed.ReadJSON(&message))
	}
	require.Equal(t, "UnknownConsumer", message.Error)

	require.NoError(t, m.Close())
	fails(t, "is a node running there?", "status")
}

func TestBackupAndRestoreBehindAPassword(t *testing.T) {
	m := mirrortest.Start(t, mirrortest.Small(2, 0), atmirror.Config{Password: "sesame"})
	dir := t.TempDir()
	file, data := filepath.Join(dir, "backup"), filepath.Join(dir, "data")
	t.Setenv("ATMIRROR_LISTEN", m.Addr())
	fails(t, "ATMIRROR_PASSWORD", "backup", file)
	require.NoFileExists(t, file)
	t.Setenv("ATMIRROR_PASSWORD", "sesame")
	must(t, "backup", file)
	fails(t, "--force", "backup", file)

	whole, err := os.ReadFile(file)
	require.NoError(t, err)
	_, err = command("restore", write(t, string(whole[:len(whole)-1])), "--data", data, "--no-exclusions")
	require.Error(t, err)
	require.NoDirExists(t, data, "a damaged file is refused before anything is written")
	fails(t, "--no-exclusions", "restore", file, "--data", data)
	must(t, "restore", file, "--data", data, "--no-exclusions")
	fails(t, "empty", "restore", file, "--data", data, "--no-exclusions")

	// With the network gone, all that the new node knows comes from the backup.
	require.NoError(t, m.Close())
	m.Net.Close()
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- Program{}.Run(ctx, []string{"run", "--data", data, "--relay", m.Net.RelayURL(), "--plc", m.Net.DirectoryURL()}, io.Discard, io.Discard)
	}()
	mirrortest.Eventually(t, func(c *assert.CollectT) { assert.Contains(c, must(c, "status"), "RECORDS 40 40 0") })
	stop()
	require.NoError(t, <-ended)
}
