package cluster_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The second node passes every lead on, as one does whose data is damaged.
func TestALeadIsNotGivenBackToANodeThatCouldNotUseIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var damaged atomic.Pointer[cluster.Cluster]
		s := newStore(t, clustertest.Options{
			Nodes: 2, Shards: 2,
			Register: func(n *clustertest.Node) {
				if n.Index == 1 {
					damaged.Store(n.Cluster)
				}
			},
			Configure: func(n *clustertest.Node, cfg *cluster.Config) {
				cfg.OnLead = func(shard int, lead *replica.Lead) {
					for ctx := lead.Context(); n.Index == 1 && syncx.Sleep(ctx, 10*time.Millisecond); {
						_ = damaged.Load().Replicas().Transfer(ctx, uint16(shard), 0)
					}
				}
			},
		})
		s.StartAll()
		status := s.Await("the leads to come to rest", func(status cluster.Status) bool {
			return status.Balanced && nodeStatus(status, s.Nodes[1]).Leads == 0
		})
		require.Equal(t, 2, nodeStatus(status, s.Nodes[1]).Replicas)
	})
}

func TestANodeIsResumedWhileItsRemovalWaitsForDamage(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		removing, waits := context.WithCancel(t.Context())
		s := startStore(t, clustertest.Options{Nodes: 2, Configure: func(_ *clustertest.Node, cfg *cluster.Config) {
			cfg.ReadWhole = func(context.Context, int) error {
				waits()
				return errors.New("the copy is damaged")
			}
		}})
		require.ErrorIs(t, s.Nodes[0].Remove(removing, s.Nodes[1].Addr), context.Canceled)
		require.NoError(t, s.Nodes[0].Resume(s.Context(), s.Nodes[1].Addr))
		require.Equal(t, 4, nodeStatus(s.AwaitBalance(), s.Nodes[1]).Replicas)
	})
}
