//go:build interop

package interop

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestExportsTakenUnderWritesVerifyWithAtprotoRepo(t *testing.T) {
	t.Parallel()
	node := testenv.InstallNode(t)
	s := startSimulated(t, sim.Config{Seed: 1, Traffic: steady(1000), Repos: sim.ReposConfig{Count: 2, Active: 2, ActiveRecords: 3000}}, 1)
	repo := s.net.Active()[0]
	s.awaitReply(s.nodes[0], "/v1/repos/"+repo.DID(), `"loaded":true`)
	defer s.play()()

	const exports = 6
	cmd := node.Command(t, "testdata/verify.mjs", s.nodes[0].URL, s.net.DirectoryURL(), repo.DID(), fmt.Sprint(exports))
	cmd.Env = append(cmd.Environ(), "ATMIRROR_PASSWORD="+simPassword)
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	revs := map[sim.Rev]bool{}
	for line := range strings.Lines(string(out)) {
		text, got, _ := strings.Cut(strings.TrimSpace(line), " ")
		rev, _ := sim.ParseRev(text)
		records, ok := repo.Records(rev)
		require.True(t, ok, line)
		want := sha256.New()
		for r := range records {
			fmt.Fprintf(want, "%s %s\n", r.Path, r.CID)
		}
		require.Equal(t, fmt.Sprintf("%x", want.Sum(nil)), got)
		revs[rev] = true
	}
	require.Greater(t, len(revs), 1, "no write fell among the exports")
}
