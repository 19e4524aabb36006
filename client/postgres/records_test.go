package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

func TestJSONBReplacesOnlyRealNULs(t *testing.T) {
	for in, want := range map[string]string{
		`{"a\u0000":"\u0000\u0000"}`: `{"a\ufffd":"\ufffd\ufffd"}`,
		`{"a":"\\u0000"}`:            `{"a":"\\u0000"}`,
		`{"a":"\\\u0000"}`:           `{"a":"\\\ufffd"}`,
		`{"a":"\u0001"}`:             `{"a":"\u0001"}`,
	} {
		got, changed := JSONB([]byte(in))
		require.Equal(t, want, string(got))
		require.Equal(t, in != want, changed)
	}
}

func TestNetWritesKeepTheFirstStateAndTheLast(t *testing.T) {
	changes := []client.Change{
		{DID: "a", Ops: []client.Op{{Action: "create", Path: "c/1"}, {Action: "delete", Path: "c/2"}}},
		{DID: "b", Ops: []client.Op{{Action: "update", Path: "c/1"}}},
		{DID: "a", Ops: []client.Op{{Action: "delete", Path: "c/1"}, {Action: "create", Path: "c/2"}}},
	}
	writes, replaced := netWrites(changes)
	require.Equal(t, []write{{&changes[2], false, &changes[2].Ops[0]}, {&changes[2], true, &changes[2].Ops[1]}, {&changes[1], true, &changes[1].Ops[0]}}, writes)
	require.Empty(t, replaced)
}

func TestAReplacementVoidsTheWritesBeforeIt(t *testing.T) {
	changes := []client.Change{
		{DID: "b", Kind: "replace", Continues: true, Ops: []client.Op{{Action: "create", Path: "c/1"}}},
		{DID: "a", Ops: []client.Op{{Action: "update", Path: "c/1"}, {Action: "create", Path: "c/2"}}},
		{DID: "a", Kind: "replace", More: true, Ops: []client.Op{{Action: "create", Path: "c/1"}}},
		{DID: "a", Kind: "replace", Continues: true, Ops: []client.Op{{Action: "create", Path: "c/3"}}},
	}
	writes, replaced := netWrites(changes)
	require.Equal(t, []write{{&changes[0], false, &changes[0].Ops[0]}, {&changes[2], false, &changes[2].Ops[0]}, {&changes[3], false, &changes[3].Ops[0]}}, writes)
	require.Equal(t, [][]any{{"a"}}, replaced)
}
