package engine

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/version"
)

func TestARecoverysListIsPassedOnAsEveryNodeReadsIt(t *testing.T) {
	const did = "did:web:a.test"
	exported := query.Exclusions{Orders: []orders.Order{{Status: orders.Erased, Name: did, Place: orders.Earliest}}}
	for newest, want := range map[int]query.Exclusions{version.PacksInColumns: {Erased: []string{did}}, version.Sixth: exported} {
		t.Run(strconv.Itoa(newest), func(t *testing.T) {
			n := newWorld(t, small(89, 1), quiet, func(c *Config) { c.Versions = version.Range{Oldest: version.Oldest, Newest: newest} }).node
			n.recovery = rpc.RegisterNode(n.cluster.Calls(), "test.recover", func(_ context.Context, order Recovery) (RecoveryReport, error) {
				return RecoveryReport{Unfinished: assert.Equal(t, want, *order.Exclusions)}, nil
			})
			report, err := n.Recover(t.Context(), Recovery{Exclusions: &exported})
			require.NoError(t, err)
			require.True(t, report.Unfinished)
		})
	}
}
