package engine

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

func TestAListingGoesPastADamagedRepoAndSaysSo(t *testing.T) {
	const likes = "app.bsky.feed.like"
	network := sized(27, 4, 2000)
	network.Hosts = []sim.HostGroup{{Count: 1}}
	w := newWorld(t, network, quiet, func(c *Config) { c.Shards = 1 })
	w.converge()
	all, _, err := w.node.ListReposByCollection(t.Context(), likes, "", 100)
	require.NoError(t, err)
	w.flip(".blob")
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-down", Host: "0", For: forGood}))
	w.start(scrubbing)
	w.eventually(func() error { return w.node.Backups().Write(t.Context(), io.Discard, nil) }) // By then all damage is marked.
	var sound []string
	for _, did := range all {
		if !w.storedState(did).Damaged {
			sound = append(sound, did)
		}
	}
	require.Less(t, len(sound), len(all))
	ctx := query.ForRequest(t.Context())
	listed, _, err := w.node.ListReposByCollection(ctx, likes, "", 100)
	require.NoError(t, err)
	require.Equal(t, sound, listed)
	require.Equal(t, "parked", query.GapsOf(ctx).String())
}
