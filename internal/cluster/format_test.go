package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestNodesOfAnotherFormatAreRefused(t *testing.T) {
	c := &Cluster{id: 1, boot: "mine", cfg: Config{Versions: version.Range{Oldest: 6, Newest: 7}}}
	c.publish(&layout{Active: 6, Required: 7})
	admit := func(oldest, newest int) error {
		return directory{c}.Admit(t.Context(), peer.Header{To: 1, Addr: "other:1", Versions: version.Range{Oldest: oldest, Newest: newest}})
	}
	vet := func(oldest, newest int) error {
		return c.vet([]greeting{{hello: hello{ID: 2, Format: oldest, Newest: newest}, at: "other:1"}, {at: "down:1", err: peer.ErrUnreachable}})
	}
	require.ErrorContains(t, admit(3, 3), "cannot be mixed")
	require.ErrorContains(t, vet(3, 0), "stop all nodes")
	require.ErrorContains(t, admit(8, 9), "run a newer version")
	require.ErrorContains(t, vet(8, 9), "run a newer version")
	require.ErrorContains(t, admit(5, 6), "run a newer version")
	require.NoError(t, vet(5, 6), "a program that was left behind must not stop the others' starts")
	require.NoError(t, vet(6, 7))
	require.NoError(t, vet(7, 8))
}
