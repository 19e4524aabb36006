package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The node has nothing but its queue, so a read that went any further would panic.
func TestAFullNodeRefusesBeforeItReservesOrAsks(t *testing.T) {
	full := newCrowd(t).turns
	for full.mean = time.Second; full.queue.Len() < leastQueue; {
		full.queue.PushBack(make(chan struct{}))
	}
	ctx, reader := ForRequest(t.Context()), (&Service{turns: full, cfg: Config{Apps: []AppRef{{Name: "app"}}}}).Reader("app")
	_, err := reader.Sum(ctx, [][]byte{{1}})
	require.ErrorIs(t, err, ErrOverloaded)
	_, err = reader.Scan(ctx, Range{})
	require.ErrorIs(t, err, ErrOverloaded)
	_, err = sizedMethod[none, none]{turns: full, effort: costly}.Call(ctx, 0, none{})
	require.ErrorIs(t, err, ErrOverloaded)
}
