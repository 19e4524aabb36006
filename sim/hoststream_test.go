package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHostStreamsWhatTheRelayDropsAndNotWhatTheRelayAdds(t *testing.T) {
	n, err := Start(t.Context(), Config{Repos: ReposConfig{Count: 4, MaxRecords: 2}, Hosts: []HostGroup{{}, {NoStream: true}}})
	require.NoError(t, err)
	defer n.Close()
	relay := subscribe(t, n.RelayURL(), "")
	mustInject(t, n, Fault{Kind: "relay-hold", Repo: "0"})
	mustInject(t, n, Fault{Kind: "host-mute", Host: "0"})
	repo := mustInject(t, n, Fault{Kind: "commits", Repo: "1"})

	require.Len(t, relay.drain(n), 1)
	require.Equal(t, repo.State().Rev.String(), subscribe(t, n.hosts[0].URL, "?cursor=0").next().Rev)
	require.Equal(t, "FutureCursor", subscribe(t, n.hosts[0].URL, "?cursor=1000000").next().Error)
	require.Equal(t, 501, get(t, n.hosts[1].URL+syncPrefix+"subscribeRepos").status)
}

func TestALateRelayHoldsEachFrameBack(t *testing.T) {
	n, err := Start(t.Context(), Config{Repos: ReposConfig{Count: 4, MaxRecords: 2}})
	require.NoError(t, err)
	defer n.Close()
	const delay = 100 * time.Millisecond
	relay, began := subscribe(t, n.RelayURL(), ""), time.Now()
	mustInject(t, n, Fault{Kind: "relay-late", Delay: Duration(delay)})
	mustInject(t, n, Fault{Kind: "commits"})
	require.Equal(t, "#commit", relay.next().kind)
	require.GreaterOrEqual(t, time.Since(began), delay)
}
