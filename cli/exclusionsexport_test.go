package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestTheExportOfExclusionsOutlastsASlowShard(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	node := httptest.NewServer(httpjson.Handler(func(*http.Request) (any, error) {
		if !asked.Swap(true) {
			return nil, context.DeadlineExceeded
		}
		return query.Exclusions{Erased: []string{"did:web:a.example"}}, nil
	}))
	defer node.Close()
	require.Contains(t, must(t, "exclusions", "export", "--node", node.URL), "erased,did:web:a.example")
}
