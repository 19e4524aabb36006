package atmirror_test

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/larkfeed"
	"github.com/larkfeed/atmirror/sim"
)

var writeFormat = flag.String("write-format", "", "write a data directory to testdata/formats/NAME; once released it never changes")

// contents is what a stored mirror must serve.
type contents struct {
	Replies map[string]string // a digest of the reply to each GET
	Feed    []string          // the changes that its consumer has not acknowledged, sorted
}

func withLarkfeed(dir string) atmirror.Config {
	return atmirror.Config{Dir: dir, Apps: []atmirror.AppConfig{larkfeed.Config}, Routes: larkfeed.Routes}
}

func TestOpensReleasedData(t *testing.T) {
	if *writeFormat != "" {
		writeFixture(t, filepath.Join("testdata", "formats", *writeFormat))
	}
	fixtures, err := filepath.Glob("testdata/formats/*")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			var want contents
			text, err := os.ReadFile(filepath.Join(fixture, "contents.json"))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &want))
			cfg := withLarkfeed(t.TempDir())
			require.NoError(t, os.CopyFS(cfg.Dir, os.DirFS(filepath.Join(fixture, "node"))))
			cfg.Listen, cfg.Relays, cfg.PLC, cfg.Logger = "127.0.0.1:0", []string{down.URL}, down.URL, slog.New(slog.DiscardHandler)
			engine, err := atmirror.Start(t.Context(), cfg)
			require.NoError(t, err)
			defer engine.Close()
			mirrortest.Eventually(t, func(c *assert.CollectT) { require.NoError(c, engine.Ready()) })
			for path, digest := range want.Replies {
				require.Equal(t, digest, reply(t, engine, path), path)
			}
			require.Equal(t, want.Feed, backlog(t, engine))
		})
	}
}

func reply(t *testing.T, engine *atmirror.Engine, path string) string {
	res, err := http.Get("http://" + engine.Addr() + path)
	require.NoError(t, err)
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	require.NoError(t, err)
	return fmt.Sprintf("%d %d %.8x", res.StatusCode, len(body), sha256.Sum256(body))
}

// backlog reads the consumer's feed until it falls quiet, and acknowledges nothing.
func backlog(t *testing.T, engine *atmirror.Engine) (changes []string) {
	conn, res, err := websocket.DefaultDialer.DialContext(t.Context(), "ws://"+engine.Addr()+"/v1/feed/kept", nil)
	require.NoError(t, err)
	defer res.Body.Close()
	defer conn.Close()
	for empty := 0; empty < 4; {
		var message struct {
			Changes []struct {
				Kind, DID, Since, Rev string
				Ops                   []json.RawMessage
			}
		}
		require.NoError(t, conn.ReadJSON(&message))
		if empty++; len(message.Changes) > 0 {
			empty = 0
		}
		for _, c := range message.Changes {
			changes = append(changes, fmt.Sprintf("%s %s %s..%s %d", c.DID, c.Kind, c.Since, c.Rev, len(c.Ops)))
		}
	}
	slices.Sort(changes)
	return changes
}

func writeFixture(t *testing.T, dir string) {
	require.NoDirExists(t, dir)
	network := sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: 8, MaxRecords: 200, Active: 4}}
	network.Traffic = []sim.Phase{{Rate: 40, For: sim.Duration(time.Second)}}
	m := mirrortest.Start(t, network, withLarkfeed(filepath.Join(dir, "node")))
	backlog(t, m.Engine)
	require.NoError(t, m.Net.Play(t.Context()))
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "deactivate", Repo: "1"}))
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "delete", Repo: "2"}))
	m.Converge()

	paths := []string{"/xrpc/com.atproto.sync.listRepos"}
	for i := range m.Net.NumRepos() {
		repo := m.Net.Repo(i)
		paths = append(paths, "/xrpc/com.atproto.sync.getRepo?did="+repo.DID(), "/xrpc/com.atproto.sync.getRepoStatus?did="+repo.DID())
		records, _ := repo.Records(repo.State().Rev)
		seen := map[string]bool{}
		for r := range records {
			if seen[r.Collection] {
				continue
			}
			seen[r.Collection] = true
			paths = append(paths, "/larkfeed/counts?collection="+r.Collection+"&post="+url.QueryEscape(string(r.Subject)))
			if word, _, _ := strings.Cut(string(r.Text), " "); word != "" {
				paths = append(paths, "/larkfeed/search?q="+url.QueryEscape(word))
			}
		}
	}
	want := contents{Replies: map[string]string{}, Feed: backlog(t, m.Engine)}
	for _, path := range paths {
		want.Replies[path] = reply(t, m.Engine, path)
	}
	require.NoError(t, m.Close())
	text, err := json.MarshalIndent(want, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "contents.json"), append(text, '\n'), 0o644))
}
