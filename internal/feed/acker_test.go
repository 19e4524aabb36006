package feed

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// leaderlessLog answers no save but the second, as if the shard's leader were gone until then.
type leaderlessLog struct {
	Log
	asked chan struct{}
	ended []error
	saved Cursor
}

func (*leaderlessLog) Shards() int { return 1 }

func (l *leaderlessLog) AckLog(ctx context.Context, _ string, c []uint64) error {
	if len(l.ended) == 0 {
		close(l.asked)
		<-ctx.Done()
		l.ended = append(l.ended, ctx.Err())
	} else if ctx.Err() == nil {
		l.saved = c
	}
	return ctx.Err()
}

func TestClosingAnAckerCutsAWaitingSaveShortAndSavesOnceMore(t *testing.T) {
	log := &leaderlessLog{asked: make(chan struct{})}
	a := NewAcker(log, "c")
	a.Ack(Cursor{7})
	<-log.asked
	a.Close()
	require.Equal(t, []error{context.Canceled}, log.ended)
	require.Equal(t, Cursor{7}, log.saved)
}
