//go:build interop

package interop

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// allAcked is what /v1/consumers says of a consumer that has acked everything.
const allAcked = `"backlog_bytes":0,"behind_seconds":0,"repos_left":0`

var recoveryNetwork = sim.Config{Seed: 8, Traffic: steady(200), Repos: sim.ReposConfig{Count: 40, MaxRecords: 1000, Active: 10, ActiveRecords: 400}}

// rowVersions changes whenever a row of a repo is written again.
func (s *sunk) rowVersions(repo sim.Repo) string {
	versions, err := s.value("SELECT coalesce(sum(xmin::text::bigint), 0) FROM records WHERE did = '" + repo.DID() + "'")
	require.NoError(s.t, err)
	return versions
}

// idleRepo returns one that has records and gets no commits.
func (s *sunk) idleRepo() sim.Repo {
	active := map[int]bool{}
	for _, repo := range s.net.Active() {
		active[repo.Index] = true
	}
	i := s.net.NumRepos() - 1
	for active[i] || s.rowVersions(s.net.Repo(i)) == "0" {
		i--
	}
	return s.net.Repo(i)
}

func TestSinkRecoversByItselfAfterItLapses(t *testing.T) {
	t.Parallel()
	s := &sunk{pg: testenv.StartPostgres(t), simulated: startSimulated(t, recoveryNetwork, 1, "--feed-keep", "2s")}
	sink := testenv.Start(t, s.sinkCommand())
	s.await("the tables", s.compare)
	s.awaitReply(s.nodes[0], "/v1/consumers", allAcked)
	require.NoError(t, sink.Stop(syscall.SIGTERM))
	idle := s.idleRepo()
	before := s.rowVersions(idle)

	stop := s.play()
	require.NoError(t, s.net.Inject(sim.Fault{Kind: "delete", Repo: "0"}))
	s.awaitReply(s.nodes[0], "/v1/consumers", `"lapsed":true`)
	testenv.Start(t, s.sinkCommand())
	s.awaitReply(s.nodes[0], "/v1/consumers", `"lapsed":false`)
	stop()
	s.await("the tables to match the network", s.compare)
	require.Equal(t, before, s.rowVersions(idle), "a repo that has not changed is not sent again")
}

func TestSinkRecoversByItselfAfterTheMirrorIsRestored(t *testing.T) {
	t.Parallel()
	sinkRecoversFromARestore(t, func(*sunk) {})
}

func TestSinkStartsAgainIfItMayHoldAnAccountThatTheRestoredMirrorLacks(t *testing.T) {
	t.Parallel()
	const unknown = "did:web:unknown.test"
	s := sinkRecoversFromARestore(t, func(s *sunk) {
		require.NoError(t, s.net.Inject(sim.Fault{Kind: "create"}))
		s.await("the new account", s.is("SELECT count(*) FROM repos", s.net.NumRepos()))
		// It stands for one that is deleted before the restored mirror looks.
		s.exec("INSERT INTO repos VALUES ('" + unknown + "', '', 'active')")
	}, "--workers", "3")
	s.await("the account to go", s.is("SELECT count(*) FROM repos WHERE did = '"+unknown+"'", 0))
	s.await("the tables to match the network", s.compare)
}

func sinkRecoversFromARestore(t *testing.T, afterBackup func(*sunk), flags ...string) *sunk {
	s := startSunk(t, recoveryNetwork, 1)
	n := s.nodes[0]
	testenv.Start(t, s.sinkCommand(flags...))
	s.await("the tables", s.compare)
	s.awaitReply(n, "/v1/consumers", allAcked)
	file := filepath.Join(t.TempDir(), "backup")
	run := func(args ...string) {
		out, err := exec.CommandContext(t.Context(), s.bin, args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	run("backup", "--node", n.URL, "--password", simPassword, file)

	// The sink gets ahead of the backup.
	afterBackup(s)
	stop := s.play()
	require.NoError(t, s.net.Inject(sim.Fault{Kind: "delete", Repo: "0"}))
	s.await("the deletion", s.is("SELECT count(*) FROM repos WHERE status = 'deleted'", 1))
	s.await("some commits", s.is("SELECT count(DISTINCT xmin::text) > 30 FROM records", true))
	require.NoError(t, n.Kill())
	require.NoError(t, n.WipeDisk())
	run("restore", "--no-exclusions", "--data", n.Dir, file)
	require.NoError(t, n.Start())
	s.awaitReply(n, "/v1/consumers", `"restored":false`)
	stop()
	s.await("the tables to match the network", s.compare)
	return s
}
