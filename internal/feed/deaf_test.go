package feed

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// deafNode has three idle shards, and its first few never answer.
type deafNode struct {
	Node
	hung    int
	unready error
}

func (deafNode) Shards() int    { return 3 }
func (n deafNode) Ready() error { return n.unready }

func (n deafNode) TailChanges(ctx context.Context, shard int, _ uint64, wait time.Duration) (changelog.Tail, error) {
	if shard < n.hung {
		<-ctx.Done()
	}
	syncx.Sleep(ctx, wait)
	return changelog.Tail{}, ctx.Err()
}

// outcome returns why a subscription has ended in a while, if it has.
func outcome(t *testing.T, node deafNode, while time.Duration) error {
	sub, err := NewService(node).Open(t.Context(), Options{})
	require.NoError(t, err)
	defer sub.Close()
	time.Sleep(while)
	return context.Cause(sub.Context())
}

func TestAFeedEndsOnlyWhenNoShardAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, outcome(t, deafNode{hung: 2}, time.Minute))
		require.ErrorContains(t, outcome(t, deafNode{hung: 3}, 4*time.Second), "try another")
	})
}

func TestAFeedOutlastsLeaderlessShardsButNotItsNodesIsolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.ErrorContains(t, outcome(t, deafNode{unready: errors.New("cut off")}, 3*time.Second), "try another")
		require.NoError(t, outcome(t, deafNode{unready: fmt.Errorf("3 of 64 %w", cluster.ErrLeaderless)}, time.Minute))
		require.ErrorIs(t, outcome(t, deafNode{unready: cluster.ErrUnfit}, 2*watchTick), cluster.ErrUnfit)
	})
}
