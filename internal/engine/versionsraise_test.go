package engine

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/version"
)

// An upgraded node must neither draw the leads to itself, nor build what the others' program lacks.
func TestAnAppsVersionWaitsForTheClusters(t *testing.T) {
	upTo := func(newest int) func(*Config) {
		return func(c *Config) { c.Versions = version.Range{Oldest: version.Oldest, Newest: newest} }
	}
	w := newWorld(t, small(88, 8), quiet, versions(ledgerAt(1)), upTo(version.Newest-1))
	nodes := w.trio()
	w.converge()
	allHave := func(want string) {
		var status cluster.Status
		w.eventually(func() (err error) {
			status, err = w.node.cluster.Status(t.Context())
			silent := slices.ContainsFunc(status.Nodes, func(m cluster.NodeStatus) bool { return m.Health == nil })
			return errors.Join(err, unless(!silent, "a node does not answer"))
		})
		for _, m := range status.Nodes {
			require.Contains(t, m.Apps, want)
		}
	}
	next := ledgerAt(2)
	next.Previous, next.ClusterVersion = new(ledgerAt(1)), version.Newest
	nodes[1].start(versions(next), upTo(version.Newest))
	nodes[2].start(versions(next), upTo(version.Newest))
	w.start(versions(next), upTo(version.Newest))
	w.converge()
	allHave("ledger@1")
	w.awaitApps(1, "ledger 1 complete")
	require.ErrorIs(t, w.node.DropApp(t.Context(), "ledger", 1), ErrInvalid)

	w.eventually(func() error {
		_, err := w.node.cluster.RaiseVersion(t.Context())
		return err
	})
	allHave("ledger@2")
	w.awaitApps(2, "ledger 2 complete")
	w.audit()
}
