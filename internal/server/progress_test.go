package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestALoadingConsumerThatDoesNotAckIsBehind(t *testing.T) {
	state := func(behind float64, acked time.Time) string {
		return stateOf(engine.Consumer{Loading: true, Connections: map[string]int{"a": 1}, Behind: behind, AckedAt: acked})
	}
	require.Equal(t, "loading", state(1, time.Time{}))
	require.Equal(t, "loading", state(140, time.Now()))
	require.Equal(t, "behind", state(140, time.Time{}))
	require.Equal(t, "behind", state(0, time.Now().Add(-time.Hour)))
}

func TestAResyncDoesNotShortenTheFirstLoad(t *testing.T) {
	resynced := Host{hosts.HostStatus{Host: "a", State: "loading", FetchRate: 10, Repos: 4000, Fetches: 4000}, query.Counts{Pending: 2000}}
	down := Host{hosts.HostStatus{Host: "b", State: "unreachable", FetchRate: 1}, query.Counts{Pending: 2000}}
	all := Hosts{Hosts: []Host{resynced, down}}
	all.finishAfterPending()
	require.Equal(t, []int{200, 0, 200}, []int{int(all.Hosts[0].FinishSeconds), int(all.Hosts[1].FinishSeconds), int(all.Slowest.FinishSeconds)})
}
