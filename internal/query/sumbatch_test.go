package query

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A request that gives up returns while its batch goes on, and its caller may then use the keys' memory again.
func TestABatchOfSumsKeepsItsOwnKeys(t *testing.T) {
	b, key := new(sumBatch), []byte("likes")
	require.Zero(t, b.add([][]byte{key}))
	copy(key, "posts")
	require.Equal(t, 1, b.add([][]byte{key, {}}))
	require.Equal(t, [][]byte{[]byte("likes"), []byte("posts"), {}}, b.Arg)
}

// A call that is too large for the other node would fail all the requests in it.
func TestABatchOfSumsIsBoundedInBytes(t *testing.T) {
	b, long := new(sumBatch), countRequest{Arg: [][]byte{make([]byte, batchKeyBytes*2/3)}}
	require.True(t, b.takes(long))
	b.add(long.Arg)
	require.False(t, b.takes(long))
	require.True(t, b.takes(countRequest{Arg: [][]byte{[]byte("likes")}}))
}
