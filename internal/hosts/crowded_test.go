package hosts

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// See journal/bugs/full-table-of-hosts.md.
func TestHostsThatListInventedReposLeaveRoomForATrueOne(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, func(t *testing.T) {
		c := startCluster(t, 1, Config{AllowNet: loopback, Discover: true})
		s := c.nodes[0]
		s.maxHosts = testShards // Two for each shard.
		for _, name := range []string{"invented", "imagined", "true"} {
			host := ""
			for host == "" || c.ShardOf(host) != 0 {
				host = serve(t, func(w http.ResponseWriter, _ *http.Request) {
					fmt.Fprintf(w, `{"repos":[{"did":"did:web:%s.test","active":true}]}`, name)
				})
			}
			s.Add(host)
			require.Eventually(t, func() bool {
				sum, err := s.Hosts(t.Context(), Query{Host: host})
				return err == nil && len(sum.Hosts) == 1 && !sum.Hosts[0].LastSweep.IsZero()
			}, 5*time.Second, 10*time.Millisecond, "the host of the %s repo is not listed", name)
		}
	})
}
