package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
)

func TestNodesOfAnotherFormatAreRefused(t *testing.T) {
	c := &Cluster{id: 1, boot: "mine"}
	for _, theirs := range []int{format - 1, format + 1} {
		require.ErrorContains(t, directory{c}.Admit(t.Context(), peer.Header{To: 1, Addr: "other:1", Format: theirs}), "cannot be mixed")
		require.ErrorContains(t, c.vet([]greeting{{hello: hello{ID: 2, Format: theirs}, at: "other:1"}}), "stop all nodes")
	}
	require.NoError(t, c.vet([]greeting{{hello: hello{ID: 2, Format: format}, at: "other:1"}, {at: "down:1", err: peer.ErrUnreachable}}))
}
