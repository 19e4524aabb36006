package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConsumerThatIsBehindStillHearsOfATakeover(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 1)
	dial := serve(t, node)
	older := dial("c")
	cursor := until(t, older, hasCursor).Cursor
	newer := dial("c")
	until(t, newer, hasCursor)
	ackNext(t, node, newer)
	for range 30 { // It works through what it has been sent.
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, older.WriteJSON(map[string]string{"ack": cursor}))
	}
	require.Equal(t, "TakenOver", until(t, older, hasError).Error)
}
