package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// childArgs makes the test binary run the command line that it holds.
const childArgs = "LIMITED_NODE_ARGS"

func TestANodeKeepsWithinItsLimitOfOpenFiles(t *testing.T) {
	if args := os.Getenv(childArgs); args != "" {
		require.NoError(t, Program{}.Run(context.Background(), strings.Split(args, "\n"), os.Stdout, os.Stderr))
		return
	}
	t.Parallel()
	const count = files.Least + 100
	network, err := sim.Start(t.Context(), sim.Config{
		Seed: 1, Repos: sim.ReposConfig{Count: count, MedianRecords: 1, MaxRecords: 2, Active: 1},
		Hosts: []sim.HostGroup{{Count: count, Latency: sim.Duration(20 * time.Millisecond)}},
	})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	addr := fmt.Sprint("127.0.0.1:", testenv.FreePorts(t, 1))
	limited := func(limit int) *exec.Cmd {
		cmd := exec.Command("sh", "-c", `ulimit -n "$1" && exec "$0" -test.run "$2"`, os.Args[0], fmt.Sprint(limit), t.Name())
		cmd.Env = append(os.Environ(), childArgs+"="+strings.Join([]string{
			"run", "--data", t.TempDir(), "--listen", addr, "--shards", "4",
			"--relay", network.RelayURL(), "--plc", network.DirectoryURL(), "--allow-net", network.AllowNet(),
		}, "\n"))
		return cmd
	}
	out, err := limited(files.Least - 1).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "raise ulimit -n")

	node := testenv.Start(t, limited(files.Least))
	node.Await(t, func() error { _, err := command("status", "--node", addr); return err })
	for range count { // Clients that never ask for anything.
		conn, err := net.Dial("tcp", addr)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
	}
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		var status struct {
			Repos struct{ Synchronized int }
			Hosts struct{ Total, Unreachable int }
		}
		require.NoError(c, json.Unmarshal([]byte(must(c, "status", "--node", addr, "--json")), &status))
		assert.Zero(t, status.Hosts.Unreachable)
		require.Equal(c, []int{count, count}, []int{status.Repos.Synchronized, status.Hosts.Total})
	})
	require.NotContains(t, node.Log(), "too many")
	require.NotContains(t, node.Log(), "ERROR")
}
