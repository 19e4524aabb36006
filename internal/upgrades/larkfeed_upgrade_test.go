package upgrades_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/larkfeed"
)

func TestAnOldLarkfeedIsBuiltAgainAndGivesNoAnswerMeanwhile(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"1", "2", "3"} {
		t.Run(format, func(t *testing.T) { requireRebuilt(t, "testdata/formats/"+format) })
	}
}

func requireRebuilt(t *testing.T, fixture string) {
	t.Parallel()
	const likes, posts = "app.bsky.feed.like", "app.bsky.feed.post"
	engine := startOffline(t.Context(), t, contents{Larkfeed: larkfeed.Config.Version}.config(copyNode(t, fixture)))
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		_, _, err := engine.Reader("larkfeed").Counters(t.Context(), atmirror.Range{})
		if err != nil {
			assert.ErrorIs(t, err, atmirror.ErrLoading)
		}
		require.NoError(c, err)
	})
	get := func(t require.TestingT, path string, reply any) {
		resp, err := http.Get("http://" + engine.Addr() + path)
		require.NoError(t, err)
		defer resp.Body.Close()
		require.Equal(t, http.StatusOK, resp.StatusCode, path)
		require.NoError(t, json.NewDecoder(resp.Body).Decode(reply))
	}
	counted := func(t require.TestingT) map[string]int {
		var reply struct{ Collections map[string]int }
		get(t, "/larkfeed/counts?collection="+likes+"&collection="+posts, &reply)
		return reply.Collections
	}
	var listing struct {
		Repos []struct {
			DID    string
			Active bool
		}
	}
	get(t, "/xrpc/com.atproto.sync.listRepos", &listing)
	shown := map[string]int{}
	for _, repo := range listing.Repos {
		for _, collection := range []string{likes, posts} {
			records, err := engine.Reader("").ListRecords(t.Context(), repo.DID, collection, "", 10_000, false)
			require.Equal(t, repo.Active, err == nil, err)
			shown[collection] += len(records)
		}
	}
	require.Equal(t, shown, counted(t), "the first answer is whole, and has no hidden account")

	require.NoError(t, engine.SetCollections(t.Context(), []string{posts}))
	shown[likes] = 0
	mirrortest.Eventually(t, func(c *assert.CollectT) { require.Equal(c, shown, counted(c)) })
}
