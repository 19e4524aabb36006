package hosts

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// No host's listing brings a signalled repo back.
func TestARecoveredShardWaitsForANewListOfTheSignalledRepos(t *testing.T) {
	t.Parallel()
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"hosts":[],"repos":[{"did":"did:web:a.test"},{"did":"nonsense"}]}`)
	}))
	t.Cleanup(relay.Close)
	listed := make(chan []string)
	c := startCluster(t, 1, Config{AllowNet: loopback, Relays: []string{relay.URL}, Chosen: true, Signal: "xyz.statusphere.status",
		Signalled: func(ctx context.Context, dids []string) error {
			select {
			case listed <- dids:
			case <-ctx.Done():
			}
			return ctx.Err()
		}})
	awaitRelays := func(key string, read, reading int) {
		require.Eventually(t, func() bool {
			r, err := c.nodes[0].Relisted(t.Context(), c.ShardOf(relay.URL), key, false)
			return err == nil && r.RelaysRead == read && r.RelaysReading == reading
		}, patience, 10*time.Millisecond)
	}
	require.Equal(t, []string{"did:web:a.test"}, <-listed)
	awaitRelays("recovery", 0, 1)
	<-listed
	awaitRelays("recovery", 1, 0)
}
