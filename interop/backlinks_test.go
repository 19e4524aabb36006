//go:build interop

package interop

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestAnXRPCClientReadsBacklinksFromACluster(t *testing.T) {
	t.Parallel()
	const follows = "app.bsky.graph.follow"
	node := testenv.InstallNode(t)
	s := startSimulated(t, sim.Config{Seed: 3, Repos: sim.ReposConfig{Count: 40, Active: 40, ActiveRecords: 1500}}, 3, "--backlinks", "--public", "/xrpc/")
	s.awaitLoad()
	var want, got struct {
		Total                   int
		DIDs, Records, Filtered []string
	}
	subject := s.net.Repo(0).DID()
	for i := range s.net.NumRepos() {
		repo := s.net.Repo(i)
		records, _ := repo.Records(repo.State().Rev)
		for r := range records {
			if r.Collection == follows && string(r.Subject) == subject {
				want.DIDs, want.Records = append(want.DIDs, repo.DID()), append(want.Records, repo.DID()+"/"+string(r.Path))
			}
		}
	}
	slices.Sort(want.DIDs)
	slices.Sort(want.Records)
	want.Total, want.DIDs, want.Filtered = len(want.Records), slices.Compact(want.DIDs), want.Records
	require.Greater(t, len(want.DIDs), 4, "they fit one page")

	out, err := node.Command(t, "testdata/backlinks.mjs", subject, follows+":subject", s.nodes[0].URL, s.nodes[1].URL, s.nodes[2].URL).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.NoError(t, json.Unmarshal(out, &got), "%s", out)
	require.Equal(t, want, got)
}
