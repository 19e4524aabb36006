package server_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/server"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// Two nodes apply nothing for the same stretch. One has nothing to apply; the
// other's app is stuck.
func TestAStallRaisesAnAlertAndAQuietStreamDoesNot(t *testing.T) {
	t.Parallel()
	unstick := make(chan struct{})
	stuck := atmirror.AppFunc(func(ctx context.Context, c *atmirror.Change, _ *atmirror.Batch) error {
		if c.Kind == atmirror.Commit {
			select {
			case <-unstick:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	quiet := mirrortest.Start(t, mirrortest.Small(2, 200*time.Millisecond), atmirror.Config{})
	stalled := mirrortest.Start(t, mirrortest.Small(3, 200*time.Millisecond), atmirror.Config{Apps: []atmirror.AppConfig{{Name: "stuck", App: stuck}}})
	require.NoError(t, quiet.Net.Play(t.Context()))
	quiet.Converge()
	require.NoError(t, stalled.Net.Play(t.Context()))

	const metric = `atmirror_alert{name="Stalled",severity="critical"} `
	awaitMetric := func(m *mirrortest.Mirror, line string) {
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			_, metrics := m.Get("/metrics")
			assert.True(c, strings.Contains(string(metrics), line+"\n"), line)
		})
	}
	awaitMetric(stalled, metric+"1")
	require.Equal(t, "Stalled", mirrortest.JSON[server.Status](stalled, "/v1/status").Alerts[0].Name)

	status := mirrortest.JSON[server.Status](quiet, "/v1/status")
	require.Empty(t, status.Alerts)
	require.True(t, status.Balanced)
	require.EqualValues(t, quiet.Net.NumRepos(), status.Repos.Synchronized)
	require.Equal(t, quiet.Net.Stats().Commits, status.Nodes["local"].Commits)
	awaitMetric(quiet, `atmirror_cluster_repos{state="synchronized"} 40`)
	for _, stage := range []string{"read", "queue", "apps", "entry", "raft", "apply"} {
		awaitMetric(quiet, fmt.Sprintf(`atmirror_stage_seconds_count{stage=%q} %d`, stage, quiet.Net.Stats().Commits))
	}

	close(unstick)
	awaitMetric(stalled, metric+"0")
}
