package cluster_test

// Each of these asks for what would be wrong in another run that the node cannot tell from this one.
// journal/bugs/stops-that-safety-demands.md has those runs.

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func (s *store) putInTime(node int) error {
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Second)
	defer cancel()
	return s.put(ctx, node)
}

func TestALoneNodeServesWhileItsFuturePeersAreAbsent(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Shards: 1})
		s.Add()
		s.Add()
		s.ListAll()
		s.Nodes[0].Stop()
		s.Nodes[0].Start()
		err := s.putInTime(0)
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}

func TestARemovedMachineCannotJoinFromAnotherAddress(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Shards: 1})
		s.Nodes[3].Kill()
		require.NoError(t, s.Nodes[0].Remove(s.Context(), s.Nodes[3].Addr))
		err := s.Add().TryStart(s.Context()) // It has kept nothing but the secret.
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
	})
}

func TestNodesThatARecoveryGaveUpConfirmNoWrite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 3, Shards: 1})
		s.write(0, 10)
		s.Isolate(s.Nodes[0])
		s.Await("the shard to stop", func(status cluster.Status) bool {
			return status.Controller == "" && !slices.ContainsFunc(status.Shards, func(s cluster.ShardStatus) bool { return s.Leader != "" })
		})
		plan, err := s.Nodes[0].PlanRecovery(s.Context(), []string{s.Nodes[1].Addr, s.Nodes[2].Addr})
		require.NoError(t, err)
		require.NoError(t, s.Nodes[0].BeginRecovery(s.Context(), plan))
		err = s.put(s.Context(), 1)
		testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
	})
}
