package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLookupQueueIsBoundedAndKeepsEachDIDOnce(t *testing.T) {
	var q lookupQueue
	add := func(did string) [2]bool {
		placed, start := q.add(did, 2, 1)
		return [2]bool{placed, start}
	}
	require.Equal(t, [][2]bool{{true, true}, {true, false}, {true, false}, {false, false}}, [][2]bool{add("a"), add("a"), add("b"), add("c")})
	var order []string
	for did, ok := q.next(); ok; did, ok = q.next() {
		order = append(order, did)
	}
	require.Equal(t, []string{"a", "b"}, order)
	require.Equal(t, [2]bool{true, true}, add("a"), "the worker has ended, so another must start")
}
