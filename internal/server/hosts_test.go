package server_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestAHostOfATestNetworkIsFoundByItsBareName(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{})
	host := mirrortest.JSON[struct{ Host string }](m, "/v1/repos/"+m.Net.Repo(0).DID()).Host
	code, reply := m.Get("/v1/hosts?host=" + strings.TrimPrefix(host, "http://"))
	require.Equal(t, http.StatusOK, code)
	require.Contains(t, string(reply), `"host":"`+host+`"`)
}

// slowHost is a network whose first load takes 400 s.
func slowHost(seed uint64) sim.Config {
	network := mirrortest.Small(seed, 0)
	network.Repos.Count = 4000
	network.Hosts = []sim.HostGroup{{Limits: sim.Limits{Limit: 10, Window: sim.Duration(time.Second)}}}
	return network
}

func TestStatusGivesAFinishTimeOnlyWhileTheHostAnswers(t *testing.T) {
	t.Parallel()
	m := mirrortest.Launch(t, slowHost(11), atmirror.Config{})
	await := func(decidedBy string) (s server.Status) {
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			s = mirrortest.JSON[server.Status](m, "/v1/status")
			require.True(c, s.Load != nil && s.Directory != nil && s.Repos.Known == 4000)
			require.True(c, s.Hosts.Repos == 4000 && s.Hosts.Listing == 0, "the host's time is for the repos that are listed so far")
			require.Equal(c, decidedBy, s.Load.DecidedBy)
			require.Equal(c, identity.Following, s.Directory.State)
		})
		return s
	}
	s := await("host")
	require.Equal(t, m.Net.Hosts()[0].URL, s.Load.Host)
	require.InEpsilon(t, float64(s.Repos.Pending)/10, s.Load.FinishSeconds, 0.1)

	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0"}))
	s = await("unreachable")
	require.Zero(t, s.Load.FinishSeconds)
	require.Zero(t, s.Hosts.Hosts[0].FinishSeconds)
	require.Contains(t, s.Hosts.Hosts[0].Error, "503")
}
