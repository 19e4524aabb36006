package sink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

func TestNetWritesKeepTheFirstStateAndTheLast(t *testing.T) {
	changes := []client.Change{
		{DID: "a", Ops: []client.Op{{Action: "create", Path: "c/1"}, {Action: "delete", Path: "c/2"}}},
		{DID: "b", Ops: []client.Op{{Action: "update", Path: "c/1"}}},
		{DID: "a", Ops: []client.Op{{Action: "delete", Path: "c/1"}, {Action: "create", Path: "c/2"}}},
	}
	writes := NetWrites(changes)
	require.Equal(t, []Write{
		{&changes[2], &changes[0].Ops[0], &changes[2].Ops[0]}, {&changes[2], &changes[0].Ops[1], &changes[2].Ops[1]}, only(&changes[1]),
	}, writes)
	require.Empty(t, emptied(changes))
}

func TestAReplacementVoidsTheWritesBeforeIt(t *testing.T) {
	changes := []client.Change{
		{DID: "b", Kind: "replace", Continues: true, Ops: []client.Op{{Action: "create", Path: "c/1"}}},
		{DID: "a", Ops: []client.Op{{Action: "update", Path: "c/1"}, {Action: "create", Path: "c/2"}}},
		{DID: "a", Kind: "replace", More: true, Ops: []client.Op{{Action: "create", Path: "c/1"}}},
		{DID: "a", Kind: "replace", Continues: true, Ops: []client.Op{{Action: "create", Path: "c/3"}}},
	}
	writes := NetWrites(changes)
	require.Equal(t, []Write{only(&changes[0]), only(&changes[2]), only(&changes[3])}, writes)
	require.Equal(t, []string{"a"}, emptied(changes))
}

func TestAPurgesDeletesAreLeftToTheEmptying(t *testing.T) {
	for _, continues := range []bool{false, true} {
		changes := []client.Change{
			{DID: "a", Kind: "purge", Continues: continues, Ops: []client.Op{{Action: "delete", Path: "c/1"}, {Action: "delete", Path: "c/2"}}},
			{DID: "a", Kind: "snapshot", Ops: []client.Op{{Action: "create", Path: "c/1"}}},
		}
		require.Equal(t, []Write{only(&changes[1])}, NetWrites(changes))
	}
}

func only(c *client.Change) Write { return Write{c, &c.Ops[0], &c.Ops[0]} }

func emptied(changes []client.Change) (dids []string) {
	for _, r := range NetRepos(changes) {
		if r.Emptied {
			dids = append(dids, r.Last.DID)
		}
	}
	return dids
}
