package archive

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/orders"
)

func keptIn(t *testing.T, a *Archive) Kept {
	kept, err := a.KeptOrders(t.Context(), "c", 0)
	require.NoError(t, err)
	return kept[0]
}

func TestAnUploadThatIsLateOrBlindUndoesNoOrder(t *testing.T) {
	a, ctx := &Archive{Bucket: new(membucket.Bucket)}, t.Context()
	shown, hidden := []orders.Order{{Status: orders.Unblocked, Name: "did:web:a.example", Place: 5}}, []orders.Order{{Status: orders.Blocked, Name: "did:web:a.example", Place: 6}}
	require.NoError(t, a.ReplaceOrders(ctx, "c", 0, shown, Kept{}))
	stale := keptIn(t, a)
	require.NoError(t, a.ReplaceOrders(ctx, "c", 0, hidden, Kept{})) // Its listing was empty.
	require.NoError(t, a.ReplaceOrders(ctx, "c", 0, shown, stale))
	require.NoError(t, a.AddOrders(ctx, "c", 0, shown))
	require.Equal(t, hidden, keptIn(t, a).Orders.Sorted())
}

func TestOrdersAreNotWholeIfAnObjectIsMissingOrDamaged(t *testing.T) {
	a, ctx := &Archive{Bucket: new(membucket.Bucket)}, t.Context()
	var all []orders.Order
	for i := range ordersPerObject + 1 {
		all = append(all, orders.Order{Status: orders.Added, Name: fmt.Sprint("did:web:", i), Place: 2})
	}
	require.NoError(t, a.ReplaceOrders(ctx, "c", 0, all, Kept{}))
	kept := keptIn(t, a)
	require.True(t, kept.Whole && len(kept.Orders) == len(all))
	stray := shardOrdersDir("c", 0) + "damaged.json"
	require.NoError(t, a.Put(ctx, stray, strings.NewReader("{")))
	require.False(t, keptIn(t, a).Whole)
	require.NoError(t, a.Delete(ctx, stray, kept.keys[0]))
	require.False(t, keptIn(t, a).Whole)
}
