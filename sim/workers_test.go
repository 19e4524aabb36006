package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWorkerBuildsExportsWhoseClientsHaveLeft(t *testing.T) {
	const build, abandoned = 50 * time.Millisecond, 3
	cfg := small()
	cfg.Hosts = []HostGroup{{Workers: 1, BuildTime: Duration(build)}}
	n := mustStart(t, cfg)
	host, began := n.Hosts()[0], time.Now()
	for i := range abandoned {
		ctx, leave := context.WithCancel(t.Context())
		go fetch(ctx, n.Repo(i).url("getRepo")) //nolint:errcheck // It is abandoned.
		require.Eventually(t, func() bool { return host.Log().Len() > i }, time.Minute, time.Millisecond)
		leave()
	}
	requireExportIsTruth(t, n.Repo(abandoned))
	for i := range abandoned {
		require.Eventually(t, func() bool { return host.Log().At(i).Took > 0 }, time.Minute, time.Millisecond)
		require.NotZero(t, host.Log().At(i).Rev)
	}
	require.GreaterOrEqual(t, time.Since(began), (abandoned+1)*build)
}

func TestIndigoRefusesJustTheMalformedExports(t *testing.T) {
	cfg := small()
	cfg.Hosts[0].Malformed, cfg.Hosts[0].Large = 0.5, []int{777}
	n := mustStart(t, cfg)
	met, large := map[malformation]bool{}, 0
	for i := range n.NumRepos() {
		r := n.Repo(i)
		_, _, err := loadExport(t.Context(), n, get(t, r.url("getRepo")).body)
		require.Equal(t, r.State().Unreachable, err != nil, "repo %d: %v", i, err)
		met[n.malformation(i)] = true
		if _, size := r.Base(); size == 777 {
			large++
		}
	}
	require.Len(t, met, 1+int(malformations))
	require.Equal(t, len(n.Hosts()), large)
	require.EqualValues(t, n.Reachable(), n.Stats().LoadedRepos)
}
