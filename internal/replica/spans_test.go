package replica

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestAGroupsThreeSpansAreCopiedAndDropped(t *testing.T) {
	t.Parallel()
	const rows = 1200
	net := newNetwork(t)
	machines := net.add(2)
	source, joiner := machines[0].up(), machines[1].up()
	found(t, 1, machines[0])
	value := bytes.Repeat([]byte{7}, 500)
	count := func(n *node) (total int) {
		for _, span := range dataSpans(0) {
			it, err := n.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
			require.NoError(t, err)
			for it.First(); it.Valid(); it.Next() {
				total++
			}
			require.NoError(t, it.Close())
		}
		return total
	}
	_, l := net.leader(0)
	for _, span := range dataSpans(0) {
		var b pebble.Batch
		for i := range rows {
			must(b.Set(fmt.Appendf(slices.Clip(span.Start), "a%04d", i), value, nil))
		}
		l.Propose(b.Repr(), nil)
	}
	net.fill()
	held, release := net.holdStream()
	require.NoError(t, source.AddLearner(t.Context(), 0, joiner.ID()))
	<-held
	release()
	machines[1].showsBulk()
	require.Equal(t, 3*rows+bulkRows, count(joiner))

	net.onLeader(0, func(ctx context.Context, n *node) error { return n.Remove(ctx, 0, joiner.ID()) })
	require.NoError(t, joiner.Drop(0))
	require.Zero(t, count(joiner))

	var across pebble.Batch
	must(across.DeleteRange(dataSpans(0)[0].Start, dataSpans(0)[1].End, nil))
	require.ErrorContains(t, checkBatch(0, across.Repr()), "outside group 0")
}
