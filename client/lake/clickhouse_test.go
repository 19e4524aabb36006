//go:build interop

package lake

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// ClickHouse goes by a page index, which DuckDB ignores.
func TestClickHouseFindsRowsByEveryColumn(t *testing.T) {
	t.Parallel()
	engine, dir := testenv.StartClickHouse(t), t.TempDir()
	s := idleSession(t, dir)
	addAccount(t, s, 1)
	for _, where := range []string{"cid = 'e'", "cid <> ''", "toString(record) LIKE '{%'", "cbor IS NULL", "did = 'did:web:1'", "rkey > '1'"} {
		count, err := engine.Query("default", fmt.Sprintf("SELECT count() FROM file('%s') WHERE %s", folder(dir).path(s.state.Load().Files[0].Name), where))
		require.NoError(t, err)
		require.Equal(t, "20", count, where)
	}
}
