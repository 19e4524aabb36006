//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
	tapjudge "github.com/larkfeed/atmirror/sim/channel"
)

// loseSecondNode gives up the shards of a node that had their only copies.
func (s *simulated) loseSecondNode() client.Lost {
	require.NoError(s.t, s.nodes[1].Kill())
	var report struct {
		FromHosts []int `json:"from_hosts"`
	}
	s.await("the recovery", func() error {
		_, refusal := s.call(s.nodes[0], http.MethodPost, "/v1/cluster/recover", "{}")
		_, node, _ := strings.Cut(refusal, "name them as lost: ")
		node, _, _ = strings.Cut(node, `"`)
		code, reply := s.call(s.nodes[0], http.MethodPost, "/v1/cluster/recover", `{"lost":["`+node+`"],"no_backup":true,"exclusions":{},"confirmed":true}`)
		if code != http.StatusOK {
			return fmt.Errorf("%d %s", code, reply)
		}
		return json.Unmarshal([]byte(reply), &report)
	})
	return client.Lost{Shards: report.FromHosts, Of: 8}
}

func TestALostShardCostsTheSinkThatShardAloneAndTapItsTables(t *testing.T) {
	t.Parallel()
	tap := newTapApp(t, 2, "--replicas", "1")
	s, left := &sunk{tap.simulated, testenv.StartPostgres(t)}, tap.nodes[0]
	testenv.Start(t, s.sinkCommand("--workers", "3"))
	channel := tap.connect(left)
	s.await("the tables", s.compare)
	tap.converge()
	// These stand for accounts that came and went, so that no host tells of them again.
	const ghosts = 40
	s.exec(fmt.Sprintf("INSERT INTO repos SELECT 'did:web:' || n || '.test', '', 'active' FROM generate_series(1, %d) AS n", ghosts))
	const sample = 20
	var versions [sample]string
	for i := range sample {
		versions[i] = s.rowVersions(s.net.Repo(i))
	}

	lost := s.loseSecondNode()
	require.Len(t, lost.Shards, 4)
	for i := sample; i < 2*sample; i++ {
		require.NoError(t, s.net.Inject(sim.Fault{Kind: "empty-commit", Repo: fmt.Sprint(i)}))
	}
	for n := 1; n <= ghosts; n++ {
		did := fmt.Sprintf("did:web:%d.test", n)
		s.await("the lost shards' accounts to go, and no others", s.is("SELECT count(*) = 0 FROM repos WHERE did = '"+did+"'", lost.Has(did)))
	}
	s.await("the tables to match the network", s.compare)

	// Tap's client has no cursor, so it needs the operator's word.
	s.awaitReply(left, "/v1/status", "consumer tap may have had writes")
	_ = channel.Stop(syscall.SIGKILL)
	code, reply := s.call(left, http.MethodPost, "/v1/consumers/tap/resume", "")
	require.Equal(t, http.StatusBadRequest, code, reply)
	code, reply = s.call(left, http.MethodDelete, "/v1/consumers/tap", "")
	require.Less(t, code, 300, reply)
	tap.catchUp()
	tap.judge = tapjudge.NewJudge(s.net)
	tap.connect(left)
	for i := range sample {
		if repo := s.net.Repo(i); versions[i] != "0" {
			require.Equal(t, lost.Has(repo.DID()), s.rowVersions(repo) != versions[i])
		}
	}
	s.await("Tap's client to match the network", func() error { tap.catchUp(); return tap.judge.Converged() })
}

// Each worker has one shard, so some are refused and others are not.
func TestANewSinkLoadsAMirrorOfWhichSomeShardsWereRecovered(t *testing.T) {
	t.Parallel()
	s := &sunk{startSimulated(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 40, MaxRecords: 20}}, 2, "--replicas", "1"), testenv.StartPostgres(t)}
	s.awaitLoad()
	require.Len(t, s.loseSecondNode().Shards, 4)
	s.nodes = s.nodes[:1]
	s.awaitLoad()
	testenv.Start(t, s.sinkCommand("--workers", "8")).Await(t, s.compare)
}
