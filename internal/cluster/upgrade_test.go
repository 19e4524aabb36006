package cluster_test

import (
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
)

// An earlier program reads this file before it opens the Raft log, which it would cut.
func TestAnUpgradedNodeShutsEarlierProgramsOutBeforeItRuns(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, clustertest.Options{}).Nodes[0]
	read := func() (file map[string]json.RawMessage) {
		f, err := node.FS.Open("/data/cluster.json")
		require.NoError(t, err)
		defer f.Close()
		text, err := io.ReadAll(f)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &file))
		return file
	}
	node.Stop()
	file := read()
	current := string(file["format"])
	file["format"] = json.RawMessage("2")
	require.NoError(t, replica.WriteJSON(node.FS, "/data", "cluster.json", file))

	node.Start()
	node.Kill()
	require.Equal(t, current, string(read()["format"]))
}
