package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// See journal/bugs/removed-node-keeps-the-secret.md.
func TestARemovedMachineCannotComeBackByItself(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, func(t *testing.T) {
		s := startStore(t, clustertest.Options{Nodes: 4, Shards: 1})
		removed := s.Nodes[3]
		removed.Kill()
		require.NoError(t, s.Nodes[0].Remove(s.Context(), removed.Addr))
		removed.Wipe()
		require.Error(t, removed.TryStart(s.Context()), "it is a member again, with nothing but the secret that it had")
	})
}
