package atmirror_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
)

// recordCounter is a consumer that keeps nothing but a sum and a cursor.
type recordCounter struct {
	*mirrortest.Mirror
	t      *testing.T
	cursor string
	sum    int64
}

// requireExact connects, reads until it has caught up, and compares its sum with the active accounts' records.
func (c *recordCounter) requireExact() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testenv.Patience)
	defer cancel()
	conn, err := client.Feed{Name: "counter", Detail: "ops", ActiveOnly: true}.Dial(ctx, c.Addr(), c.cursor)
	require.NoError(c.t, err)
	defer conn.Close()
	for msg := (client.Message{}); !msg.CaughtUp; c.cursor = msg.Cursor {
		msg, err = conn.Next()
		require.NoError(c.t, err)
		for _, change := range msg.Changes {
			for _, op := range change.Ops {
				c.sum += map[string]int64{"create": 1, "delete": -1}[op.Action]
			}
		}
	}
	require.NoError(c.t, conn.Ack(c.cursor))
	var want int64
	for i := range c.Net.NumRepos() {
		repo, err := c.Reader("").Repo(ctx, c.Net.Repo(i).DID())
		if require.NoError(c.t, err); repo.Active {
			want += repo.Records
		}
	}
	require.Positive(c.t, want)
	require.Equal(c.t, want, c.sum)
}

func (c *recordCounter) order(verb, did string) {
	resp, err := http.Post(c.URL+"/v1/repos/"+verb, "application/json", strings.NewReader(`{"dids": ["`+did+`"]}`))
	require.NoError(c.t, err)
	resp.Body.Close()
	require.Equal(c.t, http.StatusOK, resp.StatusCode, verb)
}

func TestACounterIsExactAtEachCatchingUp(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it needs many shards")
	}
	c := &recordCounter{t: t, Mirror: mirrortest.Start(t, mirrortest.Small(5, 0), atmirror.Config{Shards: 320})}
	c.requireExact()
	require.Greater(t, len(c.cursor), 4<<10, "so it goes in a message")
	for _, verb := range []string{"hide", "unhide"} {
		c.order(verb, c.Net.Repo(0).DID())
		c.requireExact()
	}
}

func TestAnErasureWaitsForACounterUntilItIsHurried(t *testing.T) {
	t.Parallel()
	c := &recordCounter{t: t, Mirror: mirrortest.Start(t, mirrortest.Small(5, 0), atmirror.Config{})}
	c.requireExact()
	did := c.Net.Repo(0).DID()
	report := func() erasure.Report { return mirrortest.JSON[erasure.Report](c.Mirror, "/v1/repos/"+did+"/erasure") }
	c.order("erase", did)
	mirrortest.Eventually(t, func(c *assert.CollectT) { require.Equal(c, []string{"counter"}, report().Consumers) })
	c.order("hurry-erasure", did)
	mirrortest.Eventually(t, func(c *assert.CollectT) { require.True(c, report().Done) })
}
