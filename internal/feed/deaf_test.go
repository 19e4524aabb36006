package feed

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/engine"
)

// deafLog is idle, and its first few shards never answer.
type deafLog struct {
	Log
	hung int
}

func (l deafLog) ReadLog(ctx context.Context, _ string, shard int, after uint64, _ int, wait time.Duration) (engine.LogPage, error) {
	if shard < l.hung {
		<-ctx.Done()
	} else {
		time.Sleep(wait)
	}
	return engine.LogPage{After: after, Head: after}, ctx.Err()
}

func TestAMergeEndsOnlyWhenNoShardAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next := func(hung int, patience time.Duration) error {
			m := Follow(t.Context(), deafLog{hung: hung}, "c", Cursor{1, 1, 1}, renderChunk)
			defer m.Close()
			_, _, err := m.Next(time.After(patience))
			return err
		}
		require.NoError(t, next(2, time.Minute))
		require.ErrorContains(t, next(3, 4*time.Second), "try another")
	})
}

type unreadyLog struct {
	Log
	why error
}

func (l unreadyLog) Ready() error { return l.why }

func TestAFeedOutlastsLeaderlessShardsButNotItsNodesIsolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorContains(t, WatchReady(ctx, unreadyLog{why: errors.New("cut off")}), "try another")
		require.ErrorIs(t, WatchReady(ctx, unreadyLog{why: fmt.Errorf("3 of 64 %w", cluster.ErrLeaderless)}), context.DeadlineExceeded)
	})
}
