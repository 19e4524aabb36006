package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASourceCanBeSaidToBeAHost(t *testing.T) {
	cfg := Config{Dir: "d", PLC: "http://127.0.0.1:1", Relays: []string{"http://127.0.0.1:2", "ws://127.0.0.1:3"}, RelayIsHost: []string{"http://127.0.0.1:3/"}}
	env, err := cfg.env()
	require.NoError(t, err)
	require.False(t, env.Sources[0].IsHost)
	require.True(t, env.Sources[1].IsHost)
	for _, cfg.RelayIsHost[0] = range []string{"http://127.0.0.1:4", "nonsense"} {
		_, err = cfg.env()
		require.ErrorContains(t, err, "not among the relays")
	}
}
