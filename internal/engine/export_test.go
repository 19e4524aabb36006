package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memory"
)

func TestAnExportFromAnotherNodeIsChargedForWhatArrivesUnread(t *testing.T) {
	w := newWorld(t, small(3, 2), quiet, func(c *Config) { c.Replicas, c.Shards = 1, 2 })
	nodes := w.grow(2)
	w.converge()
	did := w.net.Repo(0).DID()
	for _, n := range nodes {
		pool := memory.NewPool(64 << 20)
		car, err := n.node.Export(memory.WithClaim(t.Context(), pool.OpenForStranger()), did)
		require.NoError(t, err)
		_, local := n.node.cluster.Replicas().Status(uint16(n.node.ShardOf(did)))
		require.Equal(t, !local, pool.Stats().Held > 4<<20)
		require.NoError(t, car.Close())
		require.Zero(t, pool.Stats().Held)
	}
}
