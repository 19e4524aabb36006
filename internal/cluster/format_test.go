package cluster

import (
	"encoding/json"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	require.ErrorContains(t, admit(3, 3), "run a newer version")
	require.ErrorContains(t, admit(8, 9), "run a newer version")
	require.ErrorContains(t, vet(8, 9), "run a newer version")
	require.ErrorContains(t, admit(5, 6), "run a newer version")
	require.NoError(t, vet(5, 6), "a program that was left behind must not stop the others' starts")
	require.NoError(t, vet(6, 7))
	require.NoError(t, vet(7, 8))
}

// The fifth release can follow a raise to 6, so it has a version in common with this program even while it writes 5.
func TestAMemberThatStillWritesVersion5IsRefused(t *testing.T) {
	c, theirs := &Cluster{id: 1, boot: "mine", cfg: Config{Versions: version.Program()}}, version.Range{Oldest: 5, Newest: 6}
	c.publish(&layout{Cluster: "c", Active: 6})
	require.ErrorContains(t, directory{c}.Admit(t.Context(), peer.Header{Cluster: "c", To: 1, Versions: theirs}), "stop all nodes")
	require.ErrorContains(t, c.checkProgram(&layout{Active: 5, Required: 6}), "stop all nodes")
	greetings := []greeting{{hello: hello{ID: 2, Cluster: "c", Format: 5, Newest: 6}, at: "other:1"}}
	c.file.Format = 5
	require.ErrorContains(t, c.vet(greetings), "stop all nodes")
	c.file.Format = 6
	require.NoError(t, c.vet(greetings), "once this node is raised, it is for the other to stop")
}

// The fifth release summed a file of version 5 as the fourth would.
func TestTheNodeFileOfARecoveryAtVersion5IsRead(t *testing.T) {
	l, disk := newLayout("c", 2, 1, []member{{ID: 1}, {ID: 2}}), vfs.NewMem()
	l.Active = version.PacksInColumns
	(&recovery{At: 9, Lost: []NodeID{2}, Forks: []Fork{{Shard: 1, Node: 1, HasCopy: true}}, Witnesses: []int{1}}).apply(l)
	require.NoError(t, (&nodeFile{Node: 1, Layout: l}).write(disk, "/"))
	file, err := readNodeFile(disk, "/")
	require.NoError(t, err)
	r := file.Layout.Recovered[1]
	require.True(t, r.Witness)
	file.Layout.Recovered[1] = Recovered{At: r.At, Date: r.Date, Count: r.Count, Closed: r.Closed, Refilling: r.Refilling, Lacks: r.Lacks}
	text, err := json.Marshal(nodeFile{Node: file.Node, Layout: file.Layout})
	require.NoError(t, err)
	require.Equal(t, crc32.ChecksumIEEE(text), *file.Sum)
}
