package scenario

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/scenarios"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

func TestEveryScenarioLoads(t *testing.T) {
	top, _ := fs.Glob(scenarios.Files, "*.toml")
	below, _ := fs.Glob(scenarios.Files, "*/*.toml")
	require.NotEmpty(t, below)
	for _, file := range append(top, below...) {
		_, err := Builtin(strings.TrimSuffix(file, ".toml"))
		require.NoError(t, err)
	}
}

func loadText(t *testing.T, text string) (*Scenario, error) {
	dir := t.TempDir()
	base := "seed = 5\n[[network.hosts]]\ncount = 3\ntear = true\n[[network.hosts]]\ncount = 4\n[at_most]\na = 1\nb = 2\n"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "base.toml"), []byte(base), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s.toml"), []byte(text), 0o644))
	return Load(filepath.Join(dir, "s.toml"))
}

func TestExtendsReplacesListsAndMergesTables(t *testing.T) {
	for _, hosts := range []string{"[[network.hosts]]\r\ncount = 9", "[network]\r\nhosts = [{ count = 9 }]"} {
		s, err := loadText(t, "\uFEFFextends = 'base.toml'\r\n\r\nat_most = { b = 3 }\r\n"+hosts)
		require.NoError(t, err)
		require.EqualValues(t, 5, s.Seed)
		require.Equal(t, []sim.HostGroup{{Count: 9}}, s.Network.Hosts)
		require.Equal(t, map[string]float64{"a": 1, "b": 3}, s.AtMost)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"[cluster]\nnode = 3":                           "node = 3",
		"seed = ":                                       "s.toml",
		"extends = 's.toml'":                            "circle",
		"extends = 'absent.toml'":                       "absent.toml",
		"steps = [{ do = 'kil' }]":                      "want one of await-balanced",
		"steps = [{ do = 'kill', for = '5' }]":          "missing unit",
		"steps = [{ do = 'partition', for = '1s' }]":    "proxies = true",
		"network = { faults = [{ kind = 'dropped' }] }": "unknown kind",
	} {
		_, err := loadText(t, text)
		require.ErrorContains(t, err, want)
	}
}

func TestLimitsFailWhenMissedOrUnmeasured(t *testing.T) {
	var verdict check.Verdict
	limits := Limits{AtMost: map[string]float64{"high": 1, "fine": 2, "absent": 1}, AtLeast: map[string]float64{"fine": 2, "low": 1}}
	limits.enforce(check.Figures{"high": 1.5, "fine": 2, "low": 0.5}, map[string]string{"low": "host 3"}, &verdict)
	found, _ := verdict.Violations()
	require.Equal(t, []string{
		"absent must be at most 1, and was not measured", "high must be at most 1, and is 1.5", "low must be at least 1, and is 0.5: host 3",
	}, found)
}

func TestReportAlwaysHasTheHeadlines(t *testing.T) {
	line, err := json.Marshal(&Report{OK: true, Figures: check.Figures{"lag_max_s": 0.25}})
	require.NoError(t, err)
	var got map[string]any
	require.NoError(t, json.Unmarshal(line, &got))
	require.Equal(t, true, got["ok"])
	require.Equal(t, 0.25, got["lag_max_s"])
	require.Contains(t, got, "fault_lag_p99_s")
}

func TestANodeThatCannotStartFailsTheRunAndKeepsItsLog(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	bin := filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.WriteFile(bin, []byte("#!/bin/sh\necho 'panic: on purpose'\nexit 2\n"), 0o755))
	s, err := Builtin("smoke")
	require.NoError(t, err)
	report, err := Run(t.Context(), s, Options{Bin: bin})
	require.NoError(t, err)
	require.False(t, report.OK)
	require.Contains(t, report.Violations[0], "panic: on purpose")
	require.FileExists(t, filepath.Join(report.Logs, "node0.log"))
	require.FileExists(t, filepath.Join(report.Logs, "evidence.txt"))
}
