package cluster_test

import (
	"context"
	"encoding/json"
	"io"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/clustertest"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/version"
)

func readNodeFile(t *testing.T, node *clustertest.Node) (file map[string]json.RawMessage) {
	f, err := node.FS.Open("/data/cluster.json")
	require.NoError(t, err)
	defer f.Close()
	text, err := io.ReadAll(f)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &file))
	return file
}

// An earlier program reads this file before it opens the Raft log, which it would cut.
func TestAnUpgradedNodeShutsEarlierProgramsOutBeforeItRuns(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		node := clustertest.Start(t, clustertest.Options{}).Nodes[0]
		node.Stop()
		file := readNodeFile(t, node)
		current := string(file["format"])
		file["format"] = json.RawMessage("2")
		require.NoError(t, replica.WriteJSON(node.FS, "/data", "cluster.json", file))

		node.Start()
		node.Kill()
		require.Equal(t, current, string(readNodeFile(t, node)["format"]))
	})
}

// A start that old peers refuse leaves the log's extent behind. Format 1 then trims the files that it names.
func TestAnUpgradeFromFormat1IgnoresWhatARefusedStartLeft(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		node := clustertest.Start(t, clustertest.Options{}).Nodes[0]
		node.Stop()
		// The extent of a later run also names a file that the log lacks.
		const extent = "/data/raft/synced"
		disk := node.CopyDisk()
		node.Start()
		node.Stop()
		require.NoError(t, vfs.CopyAcrossFS(node.FS, extent, disk, extent))
		node.FS = disk
		require.ErrorContains(t, node.TryStart(t.Context()), "is damaged", "in a later format that is damage")

		file := readNodeFile(t, node)
		file["format"] = json.RawMessage("1")
		require.NoError(t, replica.WriteJSON(node.FS, "/data", "cluster.json", file))
		for range 2 {
			node.Start()
			node.Stop()
		}
	})
}

func TestANodeThatNeverJoinedShutsNoEarlierProgramOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		net := clustertest.New(t, clustertest.Options{Nodes: 2})
		node := net.Nodes[0]
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorContains(t, node.TryStart(ctx), "not yet a member")
		require.Equal(t, "2", string(readNodeFile(t, node)["format"]))

		net.StartAll()
		node.Kill()
		require.Equal(t, strconv.Itoa(version.Newest), string(readNodeFile(t, node)["format"]))
	})
}
