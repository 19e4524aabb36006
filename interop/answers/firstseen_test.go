//go:build interop

package answers

import (
	"context"
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

var _ = register(subject{app: arrivalsApp, routes: arrivalsRoutes, compare: compareArrivals})

// arrivalsApp keys each record that it gets by the time at which it was first seen, so a delete with another time leaves an entry.
func arrivalsApp(version int) atmirror.AppConfig {
	apply := func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
		for op := range c.Ops {
			if key := fmt.Appendf(nil, "%016d %s/%s", max(op.FirstSeen.UnixMicro(), 0), c.DID, op.Path); op.Action == atmirror.Delete {
				b.Unindex(key)
			} else {
				b.Index(key, nil)
			}
		}
		return nil
	}
	return atmirror.AppConfig{Name: "arrivals", Version: version, Collections: []string{posts, "app.bsky.graph.*"}, App: atmirror.AppFunc(apply)}
}

func arrivalsRoutes(mux *http.ServeMux, engine *atmirror.Engine) {
	mux.Handle("GET /arrivals", httpjson.Handler(func(r *http.Request) (any, error) {
		var keys []string
		for rg := (atmirror.Range{Limit: 1000}); ; {
			entries, next, err := engine.Reader("arrivals").ScanPage(r.Context(), rg)
			for _, e := range entries {
				keys = append(keys, string(e.Key))
			}
			if rg.After = next; next == nil || err != nil {
				return keys, err
			}
		}
	}))
}

func compareArrivals(t *trial) {
	var rows []struct{ Key string }
	t.sql(&rows, `SELECT printf('%%016d %%s/%%s/%%s', coalesce(epoch_us(first_seen_at), 0), did, collection, rkey) AS key FROM records
		WHERE collection = '%s' OR collection LIKE 'app.bsky.graph.%%' ORDER BY key`, posts)
	var want, have []string
	for _, row := range rows {
		want = append(want, row.Key)
	}
	t.ask("/arrivals", nil, &have)
	require.NotEmpty(t, want)
	require.Equal(t, want, have)
}
