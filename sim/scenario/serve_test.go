//go:build interop && linux

package scenario

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// signalNode does to one of this process's nodes what a user would from another terminal.
func signalNode(t *testing.T, url string, sig syscall.Signal) {
	all, err := procfs.AllProcs()
	require.NoError(t, err)
	i := slices.IndexFunc(all, func(p procfs.Proc) bool {
		stat, _ := p.Stat() // One that has ended matches nothing.
		args, _ := p.CmdLine()
		return stat.PPID == os.Getpid() && slices.Contains(args, strings.TrimPrefix(url, "http://"))
	})
	require.NoError(t, syscall.Kill(all[i].PID, sig))
}

func TestServingOutlastsAStoppedNode(t *testing.T) {
	s, err := loadText(t, "cluster = { shards = 2 }\ncheck = { settle = '100ms' }\n[network]\nrepos = { count = 10, max_records = 20, active = 4 }\ntraffic = [{ rate = 20, for = '500ms' }]")
	require.NoError(t, err)
	events := make(chan string, 100)
	serve := func(ctx context.Context, _ *Report, urls []string) {
		for len(events) > 0 {
			<-events
		}
		signalNode(t, urls[0], syscall.SIGTERM)
		require.Equal(t, "node 0 has stopped. The others carry on, at "+urls[1]+" and "+urls[2], <-events)
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			resp, err := http.Get(urls[1] + "/xrpc/com.atproto.sync.listRepos")
			require.NoError(c, err)
			resp.Body.Close()
			require.Equal(c, http.StatusOK, resp.StatusCode)
		}, testenv.Patience, 20*time.Millisecond)
		signalNode(t, urls[1], syscall.SIGKILL)
		require.Contains(t, <-events, "Without a majority")
		require.NoError(t, ctx.Err())
		signalNode(t, urls[2], syscall.SIGKILL)
		<-ctx.Done()
	}
	_, err = Run(t.Context(), s, Options{Untimed: true, Serve: serve, Event: func(_ time.Duration, text string) { events <- text }})
	require.ErrorContains(t, err, "no node is left")
}
