package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/identity"
)

func TestAnExportThatKeepsFailingIsAnAlert(t *testing.T) {
	raised := func(seconds float64) []Alert {
		var node NodeStats
		node.Directory = &identity.Progress{Error: "no export", FailingSeconds: seconds}
		return alerts(&Status{Nodes: map[string]NodeStats{"a": node}})
	}
	require.Empty(t, raised(10))
	require.Equal(t, "ExportDown", raised(70)[0].Name)
}
