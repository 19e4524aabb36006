package sim

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostsThatTurnRequestsAway(t *testing.T) {
	n := mustStart(t, small())
	ask := func(repo int) reply { return get(t, n.Repo(repo).url("getRepo")) }
	mustInject(t, n, Fault{Kind: "account-429", Repo: "1"})
	require.Equal(t, []int{429, 200}, []int{ask(1).status, ask(2).status})

	mustInject(t, n, Fault{Kind: "host-retry-after", Host: "0", For: Duration(30 * time.Second)})
	require.Equal(t, "30", ask(2).header.Get("Retry-After"))
	require.Equal(t, http.StatusOK, ask(2).status)

	mustInject(t, n, Fault{Kind: "host-parked", Host: "0"})
	require.Contains(t, string(ask(2).body), "for sale")
}
