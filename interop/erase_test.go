//go:build interop

package interop

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestSinkForgetsAnErasedPerson(t *testing.T) {
	t.Parallel()
	network := sim.Config{Seed: 8, Repos: sim.ReposConfig{Count: 2, MaxRecords: 50}}
	network.Directory.Handles = true
	s := startSunk(t, network, 1)
	testenv.Start(t, s.sinkCommand())
	s.await("the backfill", s.is("SELECT count(*) FROM repos WHERE handle != '' AND host != ''", 2))
	did := s.net.Repo(0).DID()
	erase := exec.Command(s.bin, "erase", "--no-wait", did, "--node", s.nodes[0].URL)
	erase.Env = append(erase.Environ(), "ATMIRROR_PASSWORD="+simPassword)
	out, err := erase.CombinedOutput()
	require.NoError(t, err, "%s", out)
	s.await("the erasure", s.is("SELECT status || handle || host FROM repos WHERE did = '"+did+"'", "erased"))
	require.NoError(t, s.is("SELECT string_agg(DISTINCT did, ' ') FROM records", s.net.Repo(1).DID())())
}
