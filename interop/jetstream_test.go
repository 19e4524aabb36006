//go:build interop

package interop

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// jetstreamApp begins with the network's records, and applies what one npm client has written down.
type jetstreamApp struct {
	t       *testing.T
	journal string
	deflate bool

	read   int // bytes of the journal
	held   heldRecords
	kinds  map[string]int
	byNode map[int]int // events
	node   int
	stamp  int64
}

func (a *jetstreamApp) catchUp() {
	text, _ := os.ReadFile(a.journal) // It appears with the first connection.
	for line := range bytes.Lines(text[a.read:]) {
		if !bytes.HasSuffix(line, []byte("\n")) {
			return
		}
		a.read += len(line)
		var e struct {
			Kind, DID, Extensions string
			Node                  int
			TimeUS                int64 `json:"time_us"`
			Commit                struct{ Collection, RKey, CID string }
		}
		require.NoError(a.t, json.Unmarshal(line, &e))
		if a.kinds[e.Kind]++; e.Kind == "open" {
			require.Equal(a.t, a.deflate, strings.Contains(e.Extensions, "permessage-deflate"))
			a.node = e.Node
			continue
		}
		require.Greater(a.t, e.TimeUS, a.stamp, "time_us rises, also from one node to the next")
		a.stamp = e.TimeUS
		if a.byNode[a.node]++; e.Kind == "commit" {
			a.held.put(e.DID, e.Commit.Collection+"/"+e.Commit.RKey, e.Commit.CID)
		}
	}
}

func TestJetstreamClientMissesNothingAcrossAFailover(t *testing.T) {
	t.Parallel()
	node := testenv.InstallPackages(t, "testdata/jetstream")
	s := startSimulated(t, sim.Config{Seed: 5, Traffic: steady(300), Directory: sim.DirectoryConfig{Handles: true}, Repos: sim.ReposConfig{Count: 60, MaxRecords: 200, Active: 30, ActiveRecords: 50}}, 3, "--public", "/subscribe,/xrpc/")
	s.awaitLoad()
	time.Sleep(time.Second) // A seq from the mirror's first second is too old.
	var apps []*jetstreamApp
	for _, frames := range []string{"plain", "deflated", "zstd"} {
		a := &jetstreamApp{t: t, journal: filepath.Join(t.TempDir(), "events"), deflate: frames == "deflated", held: heldRecords{}, kinds: map[string]int{}, byNode: map[int]int{}}
		for i := range s.net.NumRepos() {
			records, _ := s.net.Repo(i).Records(s.net.Repo(i).State().Rev)
			for r := range records {
				a.held.put(s.net.Repo(i).DID(), string(r.Path), r.CID.String())
			}
		}
		args := []string{a.journal, frames, fmt.Sprint(time.Now().UnixMicro())}
		for _, n := range s.nodes {
			args = append(args, strings.Replace(n.URL, "http", "ws", 1)+"/subscribe")
		}
		script := "testdata/jetstream/client.mjs"
		if frames == "zstd" {
			script = "testdata/jetstream/v2.mjs"
		}
		testenv.Start(t, node.Command(t, script, args...))
		apps = append(apps, a)
	}
	awaitAll := func(what string, check func(*jetstreamApp) error) {
		for _, a := range apps {
			s.await(what, func() error { a.catchUp(); return check(a) })
		}
	}
	awaitEvents := func(from func(*jetstreamApp) int) {
		awaitAll("events", func(a *jetstreamApp) error {
			if from(a) < 300 {
				return fmt.Errorf("there are only %v", a.byNode)
			}
			return nil
		})
	}

	stop := s.play()
	awaitEvents(func(a *jetstreamApp) int { return a.byNode[0] })
	require.NoError(t, s.nodes[0].Kill())
	for i, f := range []sim.Fault{{Kind: "rewrite", Count: 60}, {Kind: "big-commit"}, {Kind: "change-handle"}, {Kind: "delete"}, {Kind: "sync-reset"}} {
		f.Repo = fmt.Sprint(i)
		require.NoError(t, s.net.Inject(f))
	}
	require.NoError(t, s.net.Inject(sim.Fault{Kind: "drop", Count: 5}))
	awaitEvents(func(a *jetstreamApp) int { return a.byNode[1] + a.byNode[2] })
	stop()
	awaitAll("the app to match the network", func(a *jetstreamApp) error {
		if a.kinds["account"] == 0 || a.kinds["identity"] == 0 {
			return fmt.Errorf("it has had only %v", a.kinds)
		}
		return a.held.differs(s.net)
	})
}
