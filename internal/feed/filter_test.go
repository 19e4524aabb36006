package feed

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
)

func TestAConsumerOfAllReposGetsEachFirstChangeWhateverItsCollections(t *testing.T) {
	t.Parallel()
	r, node := rand.New(rand.NewPCG(1, 2)), newMemNode(t, 1)
	held := node.load(2, 3)
	conn := serve(t, node)("c?collections=app.bsky.feed.post&repos=all")
	heard, _ := hear(t, conn, len(held))
	require.Equal(t, held, heard)
	for i, kind := range []app.Kind{app.Commit, app.Snapshot, app.Commit} {
		node.write(r, app.Commit, held[0], 1)
		node.write(r, kind, didOf(10+i), 1)
		changes := until(t, conn, hasChanges).Changes
		require.Equal(t, []any{1, didOf(10 + i), 0}, []any{len(changes), changes[0].DID, len(changes[0].Ops)})
	}
}
