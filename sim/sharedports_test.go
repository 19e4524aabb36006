package sim

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostsAnswerOrAreDeadAsTheirGroupSays(t *testing.T) {
	for _, count := range []int{2, 7499} {
		shared := count > maxOwnPorts
		if shared && runtime.GOOS != "linux" {
			continue
		}
		n := mustStart(t, Config{
			Repos: ReposConfig{Count: 100 + 5*count, MaxRecords: 2, Active: 50},
			Hosts: []HostGroup{
				{}, {Count: count, Repos: 2}, {Count: count, Repos: 1, Dead: DeadRefuses},
				{Count: count, Repos: 1, Dead: DeadHangs}, {Count: count, Repos: 1, Dead: DeadSilent},
			},
		})
		require.Equal(t, 100+2*count, n.Reachable())
		for _, r := range n.Active() {
			require.False(t, r.State().Unreachable)
		}
		hosts := n.Hosts()
		for _, h := range []*Host{hosts[1], hosts[count]} {
			page := decode[repoPage](t, get(t, h.URL+syncPrefix+"listRepos"))
			require.Len(t, page.Repos, 2)
			require.Equal(t, n.Repo(h.first).DID(), page.Repos[0].DID)
			require.Equal(t, http.StatusOK, h.Requests()[0].Status)
		}

		_, err := fetch(t.Context(), hosts[2*count].URL)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)

		ctx, giveUp := context.WithCancel(t.Context())
		go func() {
			for len(hosts[3*count].Requests()) == 0 && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			giveUp()
		}()
		_, err = fetch(ctx, hosts[3*count].URL)
		require.ErrorIs(t, err, context.Canceled)

		if shared {
			_, err = net.DialTimeout("tcp", strings.TrimPrefix(hosts[4*count].URL, "http://"), 100*time.Millisecond)
			require.ErrorContains(t, err, "timeout")
		}
	}
}

func TestAFaultKeepsToItsRangeOfHosts(t *testing.T) {
	n := mustStart(t, Config{Repos: ReposConfig{Count: 200, MaxRecords: 2, Active: 10}, Hosts: []HostGroup{{Count: 3}, {Dead: DeadHangs}, {}}})
	repos, err := n.InjectOnRepos(Fault{Kind: "gap", Host: "1-3", Count: 30})
	require.NoError(t, err)
	hit := map[int]bool{}
	for _, index := range repos {
		hit[n.Repo(index).State().Host] = true
	}
	require.Equal(t, map[int]bool{1: true, 2: true}, hit)

	mustInject(t, n, Fault{Kind: "host-slow", Host: "1-2", Delay: Duration(50 * time.Millisecond)})
	require.Equal(t, []int{1, 2}, lastReport(n).Hosts)
	began := time.Now()
	get(t, n.Hosts()[2].URL+syncPrefix+"listRepos")
	require.GreaterOrEqual(t, time.Since(began), 50*time.Millisecond)

	for _, bad := range []string{"2-1", "0-5", "-1", "1-"} {
		require.ErrorContains(t, n.Inject(Fault{Kind: "host-slow", Host: bad}), "range")
	}
}
