package atmirror_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/memory"
)

func TestALargePageOfCountersDoesNotCostAPageFromEveryShard(t *testing.T) {
	t.Parallel()
	const repos, each = 32, 5000
	many := atmirror.AppConfig{Name: "many", App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
		for range c.Ops {
			for i := range each {
				b.Add(fmt.Append(nil, i, c.DID), 1)
			}
		}
		return nil
	})}
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{many}, Shards: 64})
	for i := range repos {
		m.Load(fmt.Sprint("repo", i), keyedRecord("a", 1))
	}
	claim := memory.NewPool(64 << 20).Open() // the least that a node has
	defer claim.Close()
	page, _, err := m.Reader(many.Name).Counters(memory.WithClaim(t.Context(), claim), atmirror.Range{Limit: each})
	require.NoError(t, err)
	require.Len(t, page, each)
}
