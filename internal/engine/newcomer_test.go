package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeWhoseSettingsAreRefusedNeverJoins(t *testing.T) {
	w := newWorld(t, sized(41, 4, 10), quiet, joinable(t))
	w.converge()
	for refusal, mistake := range map[string]func(*Config){
		"chosen repos":                func(c *Config) { c.Chosen = true },
		"created for the collections": func(c *Config) { c.Collections = []string{"app.bsky.feed.post"} },
	} {
		cfg := w.cfg
		cfg.Dir, cfg.PeerListen = t.TempDir(), freeAddress(t)
		mistake(&cfg)
		_, err := Start(t.Context(), cfg)
		require.ErrorContains(t, err, refusal)
		require.Equal(t, 1, w.node.cluster.Size())
	}
}
