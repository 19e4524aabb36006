package larkfeed

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestSearchFindsPostsWithNULOrAFalseDate(t *testing.T) {
	m := start(t, mirrortest.Small(1, time.Second))
	m.Converge()
	repo := m.Net.Active()[0]
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "odd-record", Repo: strconv.Itoa(repo.Index), Count: 5}))
	m.Converge()
	records, _ := repo.Records(repo.State().Rev)
	legal := 0
	for r := range records {
		if !r.Odd || r.Malformed {
			continue
		}
		legal++
		uri := "at://" + repo.DID() + "/" + string(r.Path)
		q := url.Values{"q": {strings.Join(first(slices.Collect(words(string(r.Text))), 3), " ")}, "limit": {"1000"}}
		mirrortest.Eventually(t, func(c *assert.CollectT) {
			found := mirrortest.JSON[results](m, "/larkfeed/search?"+q.Encode()).Posts
			require.True(c, slices.ContainsFunc(found, func(p *post) bool { return p.URI == uri }), "%q", r.Text)
		})
	}
	require.Equal(t, 2, legal)
}
