package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestCollectionsAreChangedOnlyAsAsked(t *testing.T) {
	t.Parallel()
	const posts, likes = "app.bsky.feed.post", "app.bsky.feed.like"
	m := mirrortest.Start(t, mirrortest.Small(3, 0), atmirror.Config{Collections: []string{posts}})
	node := "--node=" + m.Addr()
	shows := func(want string) {
		mirrortest.Eventually(t, func(c *assert.CollectT) { require.Regexp(c, want, must(c, "collections", node)) })
	}
	shows("^Collections " + posts + "$")
	fails(t, "add --drop", "collections", "set", node, likes)
	fails(t, "neither a collection", "collections", "set", node, "likes")
	fails(t, "name at least one", "collections", "set", node, "")

	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "all", Name: "down"}))
	must(t, "collections", "set", node, "app.bsky.feed.*")
	shows(`Changing 100% of the repos checked, [1-9]\d* to fetch again`)
	require.Contains(t, must(t, "status", node), "Changing 100%")
	require.Equal(t, "NotFetchedYet", m.Refusal("/xrpc/com.atproto.repo.listRecords?collection="+likes+"&repo="+m.Net.Active()[0].DID()))
	require.NoError(t, m.Net.End("down"))
	shows(`^Collections app.bsky.feed.\*$`)

	must(t, "collections", "set", node, "--drop", likes)
	shows("^Collections " + likes + "$")
	require.Equal(t, "CollectionNotMirrored", m.Refusal("/xrpc/com.atproto.repo.listRecords?collection="+posts+"&repo="+m.Net.Active()[0].DID()))
}
