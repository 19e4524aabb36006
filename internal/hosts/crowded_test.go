package hosts

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// crowdedTable is a shard with room for two hosts that are only named.
type crowdedTable struct {
	*testCluster
	t *testing.T
	s *Service
}

func newCrowdedTable(t *testing.T) crowdedTable {
	c := startCluster(t, 1, Config{AllowNet: loopback, Discover: true})
	c.nodes[0].maxHosts = testShards
	return crowdedTable{c, t, c.nodes[0]}
}

func (c crowdedTable) host(handler http.HandlerFunc) (host string) {
	for host == "" || c.ShardOf(host) != 0 {
		host = serve(c.t, handler)
	}
	return host
}

// list adds a host with one repo, and waits for its listing.
func (c crowdedTable) list(add func(string), name string) string {
	host := c.host(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"repos":[{"did":"did:web:%s.test","active":true}]}`, name)
	})
	add(host)
	require.Eventually(c.t, func() bool {
		sum, err := c.s.Hosts(c.t.Context(), Query{Host: host})
		return err == nil && len(sum.Hosts) == 1 && !sum.Hosts[0].LastSweep.IsZero()
	}, patience, 10*time.Millisecond, "the host of the %s repo is not listed", name)
	return host
}

func (c crowdedTable) known() []string {
	c.s.mu.RLock()
	defer c.s.mu.RUnlock()
	if c.s.owners[0] == nil {
		return nil
	}
	return slices.Collect(maps.Keys(c.s.owners[0].hosts()))
}

func TestHostsThatListInventedReposLeaveRoomForATrueOne(t *testing.T) {
	t.Parallel()
	c := newCrowdedTable(t)
	for _, name := range []string{"invented", "imagined", "true"} {
		c.list(c.s.Add, name)
	}
	require.Len(t, c.known(), 2)
}

func TestHostsThatNeverEndTheirListingLeaveRoomForATrueOne(t *testing.T) {
	t.Parallel()
	c := newCrowdedTable(t)
	for range 2 {
		c.s.Add(c.host(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(50 * time.Millisecond)
			fmt.Fprintf(w, `{"repos":[{"did":"did:web:invented.test","active":true}],"cursor":"%s1"}`, r.URL.Query().Get("cursor"))
		}))
	}
	require.Eventually(t, func() bool { return len(c.known()) == 2 }, patience, 10*time.Millisecond)
	c.list(c.s.Add, "true")
}

func TestHostsThatAreVouchedForNeitherFillTheTableNorLoseTheirPlace(t *testing.T) {
	t.Parallel()
	c := newCrowdedTable(t)
	kept := []string{c.list(func(host string) { c.s.Found(0, host, true) }, "loaded"), c.list(c.s.addFound, "relayed")}
	for range 5 {
		c.list(c.s.Add, "named")
	}
	require.Subset(t, c.known(), kept)
	require.Len(t, c.known(), 4)
}
