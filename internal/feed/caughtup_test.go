package feed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConsumerIsToldOnceThatItHasCaughtUpInEveryShard(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 3)
	dial, dids := serve(t, node), node.load(40, 1)
	up := node.takeDown(1)
	conn, changes, quiet := dial("c"), 0, 0
	caughtUp := func(m wireMessage) bool { changes += len(m.Changes); return m.CaughtUp }
	fallsQuiet := func(m wireMessage) bool {
		if require.False(t, caughtUp(m)); len(m.Changes) == 0 {
			quiet++
		}
		return quiet > 2
	}
	until(t, conn, fallsQuiet)
	up()
	cursor := until(t, conn, caughtUp).Cursor
	require.Equal(t, len(dids), changes)
	until(t, conn, fallsQuiet)

	node.commitAll(dids)
	until(t, dial("c?cursor="+cursor), caughtUp)
	require.Equal(t, 2*len(dids), changes)
}

func TestActiveOnlyIsFixedAndNeedsHistory(t *testing.T) {
	t.Parallel()
	dial := serve(t, newMemNode(t, 1))
	until(t, dial("c?active_only=true"), hasCursor)
	for query, want := range map[string]string{"c": "ConsumerDiffers", "d?active_only=yes": "InvalidRequest", "d?active_only=true&from=now": "InvalidRequest"} {
		require.Equal(t, want, until(t, dial(query), hasError).Error, query)
	}
}
