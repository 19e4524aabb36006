//go:build interop

package interop

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/handles/handlestest"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestTheReferenceClientReadsByHandleFromACluster(t *testing.T) {
	t.Parallel()
	node, dns := testenv.InstallPackages(t, "testdata/api"), handlestest.StartDNS(t)
	s := startSimulated(t, sim.Config{Seed: 3, Directory: sim.DirectoryConfig{Handles: true}, Repos: sim.ReposConfig{Count: 6, Active: 6, ActiveRecords: 30}},
		3, "--dns", dns.Addr, "--public", "/xrpc/")
	s.awaitLoad()
	did := func(i int) string { return s.net.Repo(i).DID() }
	for handle, i := range map[string]int{"user0": 0, "user1": 0, "user3": 3, "user3-1": 3, "user4": 4, "user5": 5} {
		dns.Point(handle+".test", did(i))
	}
	dns.Set("user2.test", handlestest.Name{Fails: true})
	await := func(want map[string]string) {
		t.Helper()
		args, lines := []string{s.nodes[0].URL + "," + s.nodes[1].URL + "," + s.nodes[2].URL}, ""
		for name, line := range want {
			args, lines = append(args, name), lines+line+"\n"
		}
		s.await(lines, func() error {
			if out, err := node.Command(t, "testdata/api/handles.mjs", args...).CombinedOutput(); err != nil || string(out) != strings.Repeat(lines, 3) {
				return fmt.Errorf("the client printed:\n%s", out)
			}
			return nil
		})
	}
	await(map[string]string{
		"User0.test": did(0) + " user0.test verified", "user3.test": did(3) + " user3.test verified",
		"user4.test": did(4) + " user4.test verified", did(5): did(5) + " user5.test verified",
		"user1.test": "HandleNotFound", did(1): did(1) + " handle.invalid invalid", "nobody.test": "HandleNotFound",
		"user2.test": "HandleUnchecked", did(2): did(2) + " handle.invalid unchecked",
	})

	require.NoError(t, s.net.Inject(sim.Fault{Kind: "change-handle", Repo: "3"}))
	require.NoError(t, s.net.Inject(sim.Fault{Kind: "takedown", Repo: "4"}))
	code, reply := s.call(s.nodes[0], http.MethodPost, "/v1/repos/erase", fmt.Sprintf(`{"dids":[%q]}`, did(5)))
	require.Equal(t, http.StatusOK, code, reply)
	await(map[string]string{
		"user3.test": "HandleNotFound", "user3-1.test": did(3) + " user3-1.test verified",
		"user4.test": "HandleNotFound", did(4): "RepoTakendown", "user5.test": "HandleNotFound",
	})
}
