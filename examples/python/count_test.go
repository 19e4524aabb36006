//go:build interop

package python_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// faultyDuckDB stands before the real one, and does harm at a save.
const faultyDuckDB = `#!/bin/sh
case "$FAULT $5" in
before*BEGIN*) kill -9 $PPID ;;
after*BEGIN*) "$REAL" "$@"; kill -9 $PPID ;;
late*BEGIN*) printf %s "$5" >late.sql; cat >late.json; kill -9 $PPID ;;
overtaken*BEGIN*) "$REAL" -bail "$4" "$(cat late.sql)" <late.json; exec "$REAL" "$@" ;;
*) exec "$REAL" "$@" ;;
esac
`

func TestThePythonExampleCountsExactlyThroughKills(t *testing.T) {
	t.Parallel()
	python, duckdb, dir := testenv.FindPython(t, "websocket"), testenv.FindDuckDB(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "duckdb"), []byte(faultyDuckDB), 0o700))
	network := mirrortest.Small(1, time.Second)
	network.Repos.BigRecords = 10_000 // It comes in parts, with no cursor between them.
	m := mirrortest.Start(t, network, atmirror.Config{})
	run := func(fault string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
		defer cancel()
		cmd := exec.CommandContext(ctx, python, filepath.Join(testenv.Root(t), "examples/python/count.py"), "--once", m.Addr(), "counts.duckdb")
		cmd.Dir, cmd.Env = dir, append(cmd.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "REAL="+duckdb.Bin, "FAULT="+fault, "no_proxy=127.0.0.1")
		out, err := cmd.CombinedOutput()
		require.NoError(t, ctx.Err(), "%s", out)
		return string(out), err
	}
	repo := func(i int) string { return strconv.Itoa(m.Net.Active()[i].Index) }
	for _, faults := range [][]sim.Fault{
		nil,
		{{Kind: "takedown", Repo: "big"}, {Kind: "delete", Repo: repo(0)}, {Kind: "drop", Repo: repo(1)}},
	} {
		for _, f := range faults {
			require.NoError(t, m.Net.Inject(f))
		}
		if faults != nil {
			require.NoError(t, m.Net.Play(t.Context()))
		}
		for _, kill := range []string{"before", "after", "late"} {
			require.NoError(t, m.Net.Inject(sim.Fault{Kind: "commits", Repo: repo(1), Count: 20}))
			m.Converge()
			out, err := run(kill)
			require.ErrorContains(t, err, "killed", out)
		}
		out, err := run("overtaken") // The save of the last one that was killed ends only now.
		require.NoError(t, err, out)

		var rows []struct {
			Collection string
			N          int
		}
		duckdb.Query(t, dir, "ATTACH 'counts.duckdb' AS saved; FROM saved.counts WHERE n != 0", &rows)
		got := map[string]int{}
		for _, row := range rows {
			got[row.Collection] = row.N
		}
		require.Equal(t, activeRecords(m.Net), got)
		require.Contains(t, out, "another process has saved since")
	}
}

// activeRecords counts the active accounts' records by collection.
func activeRecords(net *sim.Network) map[string]int {
	counts := map[string]int{}
	for i := range net.NumRepos() {
		if state := net.Repo(i).State(); state.Status == sim.StatusActive {
			records, _ := net.Repo(i).Records(state.Rev)
			for r := range records {
				counts[r.Collection]++
			}
		}
	}
	return counts
}
