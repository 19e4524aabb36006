package upgrades_test

import (
	"context"
	"encoding/json"
	"flag"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/backlinks"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/larkfeed"
	"github.com/larkfeed/atmirror/sim"
)

// opCounter counts each repo's ops in a private key, which outlives a purge.
var opCounter = atmirror.AppConfig{Name: "keeper", Version: 1, KeepPrivateKeys: true, App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	var ops int
	_ = json.Unmarshal(b.Get([]byte("ops")), &ops)
	for range c.Ops {
		ops++
		b.Add([]byte("ops"), 1)
	}
	text, err := json.Marshal(ops)
	b.Put([]byte("ops"), text)
	return err
})}

// withAllApps is the program of the fixtures from format 6 on.
func withAllApps(dir string) atmirror.Config {
	return atmirror.Config{Dir: dir, Apps: []atmirror.AppConfig{larkfeed.Config, backlinks.Config, opCounter}, Routes: func(mux *http.ServeMux, e *atmirror.Engine) {
		larkfeed.Routes(mux, e)
		backlinks.Routes(mux, e)
		mux.HandleFunc("GET /keeper", func(w http.ResponseWriter, r *http.Request) {
			values, err := e.Reader("keeper").Get(r.Context(), []atmirror.Key{{DID: r.FormValue("did"), Key: []byte("ops")}})
			if err != nil {
				http.Error(w, "", http.StatusServiceUnavailable)
				return
			}
			_, _ = w.Write(values[0])
		})
	}}
}

var writeFormat = flag.String("write-format", "", "write a data directory to testdata/formats/NAME; once released it never changes")

func writeFixture(t *testing.T, dir string) {
	require.NoDirExists(t, dir)
	network := sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: 8, MaxRecords: 200, Active: 4}}
	network.Traffic = []sim.Phase{{Rate: 40, For: sim.Duration(time.Second)}}
	m := mirrortest.Start(t, network, withAllApps(filepath.Join(dir, "node")))
	backlog(t, m.Engine, 0)
	require.NoError(t, m.Net.Play(t.Context()))
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "deactivate", Repo: "1"}))
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "delete", Repo: "2"}))
	m.Converge()

	paths := []string{"/xrpc/com.atproto.sync.listRepos"}
	for i := range m.Net.NumRepos() {
		repo := m.Net.Repo(i)
		paths = append(paths, "/xrpc/com.atproto.sync.getRepo?did="+repo.DID(), "/xrpc/com.atproto.sync.getRepoStatus?did="+repo.DID(), "/keeper?did="+repo.DID())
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
	want := contents{Version: version.Newest, Larkfeed: larkfeed.Config.Version, AllApps: true, Replies: map[string]string{}, Feed: backlog(t, m.Engine, 0)}
	for _, path := range paths {
		want.Replies[path] = reply(t, m.Engine, path)
	}
	require.NoError(t, m.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(dir, "node", "raft", "mark")), "it would give a checkout away as a copy")
	text, err := json.MarshalIndent(want, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "contents.json"), append(text, '\n'), 0o644))
}
