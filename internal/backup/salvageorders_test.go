package backup

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/store"
)

func TestAnyShardsCopyGivesTheHiddenHosts(t *testing.T) {
	w, dated := store.Shard(1).NewWrites(), orders.Order{Status: orders.Blocked, Name: "https://a.test", Place: 100}
	w.PutOrder(dated)
	w.PutOrder(orders.Order{Status: orders.Blocked, Name: "https://b.test", Place: orders.Earliest})
	list, err := ordersAmong(func(write func([]byte) error) error { return write(w.Repr()) }, 1, false)
	require.NoError(t, err)
	require.Equal(t, []orders.Order{dated}, list)
}

func TestNoSalvageIsWrittenWithMoreOrdersThanCanBeRead(t *testing.T) {
	many := slices.Repeat([]orders.Order{{Status: orders.Erased, Name: "did:web:a.test", Place: 100}}, 20_000)
	out := newWriter(io.Discard, Info{Orders: map[int][]orders.Order{0: many}})
	require.ErrorIs(t, out.shard(func() error { return nil }), errTooManyOrders)
}
