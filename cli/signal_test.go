package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTapsSignalCollectionChoosesRepos(t *testing.T) {
	config := write(t, required)
	t.Setenv("TAP_FULL_NETWORK", "false")
	t.Setenv("TAP_SIGNAL_COLLECTION", "xyz.statusphere.status")
	cfg, err := settings("--config", config)
	require.NoError(t, err)
	require.True(t, cfg.Chosen)
	require.Equal(t, "xyz.statusphere.status", cfg.SignalCollection)

	_, err = settings("--config", config, "--signal-collection", "xyz.statusphere.*")
	require.ErrorContains(t, err, "is not one name")
}
