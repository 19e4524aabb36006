package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestADatedExclusionDoesNotRaiseARestoredCluster(t *testing.T) {
	const did = "did:web:a.test"
	dated := func(status orders.Status) []orders.Order {
		return []orders.Order{{Status: status, Name: did, Place: 99}}
	}
	list, v := (&restoreList{given: query.Exclusions{Orders: dated(orders.Blocked)}}).left(version.PacksInColumns)
	require.Equal(t, version.PacksInColumns, v)
	require.Equal(t, query.Exclusions{Blocked: []string{did}}, list)

	for _, raised := range []*restoreList{{kept: dated(orders.Blocked)}, {given: query.Exclusions{Orders: dated(orders.Unblocked)}}} {
		list, v = raised.left(version.PacksInColumns)
		require.Equal(t, version.Sixth, v)
		require.Len(t, list.Orders, 1)
	}
}
